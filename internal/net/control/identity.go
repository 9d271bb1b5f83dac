package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/net/dial"
)

// clusterHeader names, in a call, the cluster that is meant, and in an answer the manager's own (I3).
const clusterHeader = "Picket-Cluster"

// ClusterOf returns the cluster that a group of managers runs. A rebuild makes a new group, and keeps the cluster (M5).
func ClusterOf(group string) string {
	cluster, _, _ := strings.Cut(group, "-")
	return cluster
}

// ForCluster turns away the calls that are meant for another cluster. ours returns "" while the manager knows of none.
func ForCluster(ours func() string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cluster, meant := ours(), r.Header.Get(clusterHeader)
		w.Header().Set(clusterHeader, cluster)
		switch {
		case meant == "" || meant == cluster:
			next.ServeHTTP(w, r)
		default: // The caller asks the other managers too.
			writeError(w, ErrNotLeader)
		}
	})
}

// strayAddress reports whether addr, at which a manager has answered, looks left over in a list that means other managers:
// that manager has it among the addresses of its group, spelled alike, and yet most of the list is not of that group.
func strayAddress(addr string, list, group []string) bool {
	return slices.Contains(group, addr) && mostlyForeign(list, group)
}

func mostlyForeign(list, group []string) bool {
	foreign := slices.DeleteFunc(slices.Clone(list), func(a string) bool { return slices.Contains(group, a) })
	return len(foreign) > len(list)/2
}

// respelled adds to a group's addresses those of the list that lead to the same hosts and ports, and reports whether every name led somewhere.
func respelled(ctx context.Context, group, list []string) (_ []string, all bool) {
	all = true
	resolve := func(addr string) (addrs []string) {
		host, port, _ := net.SplitHostPort(addr)
		hosts, _ := dial.System.Lookup(ctx, host)
		all = all && len(hosts) > 0
		for _, host := range hosts {
			addrs = append(addrs, net.JoinHostPort(host, port))
		}
		return addrs
	}
	var resolved []string
	for _, addr := range group {
		resolved = append(resolved, resolve(addr)...)
	}
	for _, addr := range list {
		if slices.ContainsFunc(resolve(addr), func(a string) bool { return slices.Contains(resolved, a) }) {
			group = append(group, addr)
		}
	}
	return group, all
}

// joinPatience is how long a new node gives all its managers to name their cluster, before it goes by those that have.
const joinPatience = 1500 * time.Millisecond

var errUndecided = errors.New("the other managers have yet to say which cluster they run")

// mayJoin says why a node with no cluster does not take this manager's, which would be for good (I1). The caller holds the lock.
func (l *link) mayJoin(intro intro) error {
	s := l.session
	agreeing, other := 0, ""
	for _, o := range s.links {
		if !o.learned && o.runs == intro.Cluster {
			agreeing++
		} else if !o.learned {
			other = cmp.Or(other, o.runs)
		}
	}
	switch {
	case agreeing > len(s.options.Managers)/2:
	case other != "":
		return fmt.Errorf("it runs cluster %s, and another of --managers runs %s, so this new node does not join it", intro.Cluster, other)
	case strayAddress(l.addr, s.options.Managers, slices.Concat(intro.Peers, intro.Moved)):
		return fmt.Errorf("it is one of the managers %v, and most of --managers are not, so this new node does not join it", intro.Peers)
	case time.Since(s.began) < joinPatience && (!l.intro.Blank || intro.foreign): // One that was blank a moment ago has had `picket init`.
		return errUndecided
	case intro.foreign:
		return fmt.Errorf("it is one of the managers %v, which cannot be told to be those of --managers, so this new node waits for most of them", intro.Peers)
	}
	return nil
}

// compare looks names up, so it runs without the lock. Only a node with no cluster needs it.
func (l *link) compare(ctx context.Context, intro *intro) {
	s := l.session
	s.mu.Lock()
	needed := s.cluster() == "" && intro.Cluster != "" && len(intro.Peers) > 0
	s.mu.Unlock()
	if list, group := s.options.Managers, slices.Concat(intro.Peers, intro.Moved); needed && mostlyForeign(list, group) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		group, _ = respelled(ctx, group, list)
		intro.foreign = mostlyForeign(list, group)
	}
}

// cluster returns the node's, or "" if it has none yet. The caller holds the lock.
func (s *Session) cluster() string {
	if s.latest != nil {
		return s.latest.Settings.Cluster
	}
	return s.hello.Cluster
}

// Marks returns what tells this node's managers from copies of them that run elsewhere: their processes
// and their addresses, as last heard (I5). It is empty if they are of a release that does not say.
func (s *Session) Marks() (marks []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.links {
		if len(l.intro.Peers) > 0 && l.intro.Cluster == s.cluster() {
			marks = append(marks, l.intro.marks()...)
		}
	}
	slices.Sort(marks)
	return slices.Compact(marks)
}

// Marks returns this manager's share of Session.Marks.
func (h *Hub) Marks() []string { return h.intro.marks() }

func (i *intro) marks() []string {
	return append(slices.DeleteFunc(slices.Clone(i.Peers), func(addr string) bool { return !Particular(addr) }), strconv.FormatUint(i.Process, 36))
}

// copied reports whether a manager has nothing in common with the node's flags or its leader but the address at which it
// answers, while that leader does agree with the flags (I5). The caller holds the lock.
func (l *link) copied(intro intro) bool {
	s := l.session
	overlap := func(peers, addrs []string, but string) bool {
		return slices.ContainsFunc(peers, func(addr string) bool { return addr != but && slices.Contains(addrs, addr) })
	}
	return s.leader != nil && s.leader != l && len(intro.Peers) > 0 && overlap(s.leader.intro.Peers, s.options.Managers, s.leader.addr) &&
		!overlap(intro.Peers, slices.Concat(s.options.Managers, s.leader.intro.Peers, s.leader.intro.Moved), l.addr)
}

// Particular reports whether an address names a host. One such as 0.0.0.0:6900 is the same in every cluster.
func Particular(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host != "" && !net.ParseIP(host).IsUnspecified()
}

// Sender says which manager process has sent a note or a bar. It is zero from a release that does not say.
type Sender struct {
	Process uint64 `json:"process,omitempty"`
	Addr    string `json:"addr,omitempty"`
}

// Heeds reports whether the sender is one of this node's managers: a process that it has reached, or one at
// an address that it has for them, unless it hears another process there. A copy of one is neither (I5).
func (s *Session) Heeds(sender Sender) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	anyLink := func(match func(*link) bool) bool { return slices.ContainsFunc(s.links, match) }
	switch {
	case sender.Process == 0 || anyLink(func(l *link) bool { return l.intro.Process == sender.Process }):
		return true
	case anyLink(func(l *link) bool { return l.met && l.addr == sender.Addr && l.intro.Cluster == s.cluster() }):
		return false
	}
	return slices.Contains(s.options.Managers, sender.Addr) ||
		anyLink(func(l *link) bool { return l.addr == sender.Addr || slices.Contains(l.intro.Peers, sender.Addr) })
}

// TakesNote reports whether the node may answer as a witness of that manager (I2, I5).
func (s *Session) TakesNote(request NoteRequest) bool {
	s.mu.Lock()
	err := checkCluster("", s.cluster(), ClusterOf(request.Group))
	s.mu.Unlock()
	return err == nil && (request.OnlyReads() || s.Heeds(request.Sender))
}

func (s *Status) managerAddrs() (addrs []string) {
	for _, manager := range s.Managers {
		addrs = append(addrs, manager.Addr)
	}
	return addrs
}

// checkMinority says why the cluster that no majority of the list has named may not be the one that is meant (I3).
// The error is a WrongCluster if the list is to blame, and otherwise more answers may settle it.
func (s survey) checkMinority(ctx context.Context, list []string, agreeing int) error {
	few := 2*agreeing < len(list)
	var doubt error
	vouched := false
	heard := slices.DeleteFunc(slices.Clone(s.answers), answer[Status].silent)
	for _, a := range heard {
		if a.cluster != s.cluster {
			continue
		}
		if a.err != nil { // It has not named its peers. Beside empty managers it may wait for this very command (M3).
			if 2*len(heard) < len(list) {
				doubt = cmp.Or(doubt, a.err)
			}
			continue
		}
		group := a.reply.managerAddrs()
		if !mostlyForeign(list, group) {
			vouched = true
			continue
		}
		known, resolved := respelled(ctx, group, list)
		// Names that do not resolve may be those of its peers, which are down.
		stray := slices.Contains(group, a.addr) || resolved && slices.Contains(known, a.addr)
		what := fmt.Sprintf("%s is one of the managers %s of cluster %s, and most of --managers are not, so another cluster may be meant; "+
			"nothing was changed; correct --managers", a.addr, strings.Join(group, ","), s.cluster)
		switch {
		case !mostlyForeign(list, known):
			vouched = true
		case stray, few && a.reply.Leader != "": // With a majority of these managers up, most of the list would answer.
			return Errorf(WrongCluster, "%s", what)
		default: // It may be the last of ours, behind a proxy.
			doubt = Errorf(Unavailable, "%s, or give only %s if that cluster is the one", what, a.addr)
		}
	}
	if vouched || !few {
		return nil
	}
	return doubt
}
