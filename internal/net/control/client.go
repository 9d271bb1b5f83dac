package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	callTimeout = 2 * time.Second
	// stragglerWait is how long Status waits for other managers once it has an answer.
	stragglerWait = 400 * time.Millisecond
	// shortestLease leaves room for the gaps between reports and between plans.
	shortestLease = 50 * time.Millisecond
	// longestNewLease guards against a slip, since restarts wait out the longest lease for good (L7).
	longestNewLease = 10 * time.Second
	retryDelay      = 50 * time.Millisecond
)

// Client makes admin calls. It is safe for concurrent use.
type Client struct {
	managers []string
	network  transport.Network
	cluster  atomic.Pointer[string] // see Mean

	mu    sync.Mutex
	lines map[string]*line // by address
}

// InitRequest creates a cluster once so many nodes report.
type InitRequest struct {
	Nodes int `json:"nodes"`
	// Settings need no Cluster or Created: the manager fills them in.
	Settings view.Settings `json:"settings"`
}

// Check refuses what need not wait for any node to be found wrong.
func (r InitRequest) Check() error {
	if r.Nodes < r.Settings.Replicas {
		return Errorf(Invalid, "%d nodes cannot hold %d replicas of a chain; raise --nodes or lower --replicas", r.Nodes, r.Settings.Replicas)
	}
	return checkTimes(r.Settings)
}

func checkTimes(s view.Settings) error {
	switch {
	case s.Lease < shortestLease:
		return Errorf(Invalid, "--lease must be at least %v, not %v", shortestLease, s.Lease)
	case s.NodeWait < 0:
		return Errorf(Invalid, "--node-wait must not be negative")
	case s.RequestRetention <= 0:
		return Errorf(Invalid, "--request-retention must be more than %v", s.RequestRetention)
	}
	return nil
}

// SettingsRequest changes those of the settings that it has.
type SettingsRequest struct {
	Chains           *int           `json:"chains,omitempty"`
	Replicas         *int           `json:"replicas,omitempty"`
	MinReplicas      *int           `json:"min_replicas,omitempty"`
	Lease            *time.Duration `json:"lease,omitempty"`
	RequestRetention *time.Duration `json:"request_retention,omitempty"`
	NodeWait         *time.Duration `json:"node_wait,omitempty"`
	ShortChainWrites *bool          `json:"short_chain_writes,omitempty"`
	RestartFromMost  *bool          `json:"restart_from_most,omitempty"`
	HomeRegion       *string        `json:"home_region,omitempty"`
}

// Apply returns the settings as they would then be.
func (r SettingsRequest) Apply(s view.Settings) (view.Settings, error) {
	if longest := max(longestNewLease, s.LongestLease()); r.Lease != nil && *r.Lease > longest {
		return s, Errorf(Invalid, "--lease can be raised to %v at most, not %v", longest, *r.Lease)
	}
	s.Chains = *cmp.Or(r.Chains, &s.Chains)
	s.Replicas = *cmp.Or(r.Replicas, &s.Replicas)
	s.MinReplicas = *cmp.Or(r.MinReplicas, &s.MinReplicas)
	s.Lease = *cmp.Or(r.Lease, &s.Lease)
	s.RequestRetention = *cmp.Or(r.RequestRetention, &s.RequestRetention)
	s.NodeWait = *cmp.Or(r.NodeWait, &s.NodeWait)
	s.ShortChainWrites = *cmp.Or(r.ShortChainWrites, &s.ShortChainWrites)
	s.RestartFromMost = *cmp.Or(r.RestartFromMost, &s.RestartFromMost)
	s.HomeRegion = *cmp.Or(r.HomeRegion, &s.HomeRegion)
	return s, checkTimes(s)
}

// SplitRequest has a chain give its slots from At onward to a new chain.
type SplitRequest struct {
	Chain view.ChainID `json:"chain"`
	At    view.Slot    `json:"at"`
}

// ForgetRequest names a lost node that is to leave the cluster's records.
type ForgetRequest struct {
	Node string `json:"node"`
}

// LostRequest names nodes that are powered off or wiped.
type LostRequest struct {
	Nodes []string `json:"nodes"`
}

// MovedRequest names nodes that no longer run on the machines that they have left. With none, it speaks for every node.
type MovedRequest struct {
	Nodes []string `json:"nodes,omitempty"`
}

// DrainRequest names a node to drain.
type DrainRequest struct {
	Node string `json:"node"`
	// Undo takes a drain back.
	Undo bool `json:"undo,omitempty"`
}

// ReplaceRequest gives a manager's name to a new process at another address.
type ReplaceRequest struct {
	Manager string `json:"manager"`
	Addr    string `json:"addr"`
}

// UpgradeRequest takes the cluster to a format (U2).
type UpgradeRequest struct {
	Format format.Level `json:"format"`
}

// RebuildRequest has managers that know nothing take a cluster over from its nodes.
type RebuildRequest struct {
	// ID tells a repeat, whose first answer was lost, from a rebuild that is not needed. The client draws it.
	ID string `json:"id"`
	// Lost lists the nodes that are powered off or wiped. All others must report.
	Lost []string `json:"lost,omitempty"`
	// AcceptLoss must list every chain that may lose acknowledged writes.
	AcceptLoss view.Chains `json:"accept_loss,omitempty"`
}

// NewClient returns a client of the managers at these addresses.
func NewClient(managers []string, network transport.Network) *Client {
	return &Client{managers: managers, network: network, lines: map[string]*line{}}
}

// Init waits for the nodes, and creates the cluster unless it exists with these
// settings. If waiting is not nil, it hears each new reason for the wait.
// The chains open soon after: see Await.
func (c *Client) Init(ctx context.Context, request InitRequest, waiting func(reason string)) error {
	if err := request.Check(); err != nil {
		return err
	}
	return c.command(ctx, InitPath, request, waiting)
}

// Lost declares that nodes are powered off or wiped (C3). Managers that wait for them as witnesses go on (M3).
func (c *Client) Lost(ctx context.Context, nodes ...string) error {
	return c.command(ctx, LostPath, LostRequest{Nodes: nodes}, nil)
}

// Moved declares that nodes have stopped on the machines that they have left (I9).
func (c *Client) Moved(ctx context.Context, nodes ...string) error {
	return c.command(ctx, MovedPath, MovedRequest{Nodes: nodes}, nil)
}

// Forget waits until nothing names a lost node, and removes it (M8). waiting is as for Init.
func (c *Client) Forget(ctx context.Context, node string, waiting func(reason string)) error {
	return c.command(ctx, ForgetPath, ForgetRequest{Node: node}, waiting)
}

// Configure changes settings. Each process follows as it hears of them.
func (c *Client) Configure(ctx context.Context, request SettingsRequest) error {
	return c.command(ctx, SettingsPath, request, nil)
}

// Split orders a split, and does not wait for it. A repeat changes nothing.
func (c *Client) Split(ctx context.Context, request SplitRequest) error {
	return c.command(ctx, SplitPath, request, nil)
}

// Drain starts to move every replica off a node.
func (c *Client) Drain(ctx context.Context, node string) error {
	return c.command(ctx, DrainPath, DrainRequest{Node: node}, nil)
}

// Undrain lets a drained node take replicas again.
func (c *Client) Undrain(ctx context.Context, node string) error {
	return c.command(ctx, DrainPath, DrainRequest{Node: node, Undo: true}, nil)
}

// Replace moves a manager that is gone for good to a new address.
func (c *Client) Replace(ctx context.Context, request ReplaceRequest) error {
	return c.command(ctx, ReplacePath, request, nil)
}

// Upgrade returns once the cluster uses the format. waiting is as for Init.
func (c *Client) Upgrade(ctx context.Context, level format.Level, waiting func(reason string)) error {
	return c.command(ctx, UpgradePath, UpgradeRequest{Format: level}, waiting)
}

// Rebuild waits for every node, and then starts the recovery of every chain.
// waiting is as for Init.
func (c *Client) Rebuild(ctx context.Context, request RebuildRequest, waiting func(reason string)) error {
	request.ID = rand.Text()[:8]
	return c.command(ctx, RebuildPath, request, waiting)
}

// Await polls until the status satisfies done, such as (*Status).Writable.
func (c *Client) Await(ctx context.Context, done func(*Status) bool) (*Status, error) {
	for {
		status, err := c.Status(ctx)
		if err == nil && done(status) {
			return status, nil
		}
		if err != nil && !passes(err) {
			return nil, err
		}
		if !wait.Sleep(ctx, status.Pause()) {
			if err == nil && len(status.Problems) > 0 {
				err = errors.New(status.Problems[0].What)
			}
			return status, errors.Join(ctx.Err(), err)
		}
	}
}

// Status asks every manager, and returns the leader's answer or else the newest.
// It fails if none answers, or if it is not clear which cluster is meant (I3).
func (c *Client) Status(ctx context.Context) (*Status, error) {
	found, err := c.survey(ctx)
	if err != nil {
		return nil, err
	}
	status, err := found.status()
	if err == nil && found.doubt != nil {
		return nil, found.doubt
	}
	return status, err
}

// Glance is Status for a person to read. It also returns that of a lone manager which may be
// another cluster's, with that as the first problem: it may be all that there is to see in an outage.
func (c *Client) Glance(ctx context.Context) (*Status, error) {
	found, err := c.survey(ctx)
	if err != nil {
		return nil, err
	}
	status, err := found.status()
	if err == nil && found.doubt != nil {
		status.Problems = slices.Insert(status.Problems, 0, Problem{
			What: fmt.Sprintf("This may be the status of another cluster. Most of --managers are silent, and are not the managers of cluster %s, which has answered.", found.cluster),
			Fix:  "Check the addresses below. If this is the cluster that you mean, give other commands only the address that answers."})
	}
	return status, err
}

// survey is what the managers have said of themselves.
type survey struct {
	answers []answer[Status]
	cluster string // or "" if none that answered has one
	// doubt says why that cluster may not be the one that is meant. It passes when more managers answer.
	doubt error
}

func (s survey) status() (*Status, error) {
	answers, cluster := s.answers, s.cluster
	var best *Status
	var failures []error
	selves := map[string]ManagerStatus{}
	for _, answer := range answers {
		if answer.err != nil {
			failures = append(failures, answer.err)
			continue
		}
		if answer.cluster != cluster {
			continue // It has none, and its lead says nothing about ours.
		}
		status := &answer.reply
		if best == nil || status.outranks(best) {
			best = status
		}
		if i := slices.IndexFunc(status.Managers, func(m ManagerStatus) bool { return m.Name == status.From }); i >= 0 {
			selves[status.From] = status.Managers[i]
		}
	}
	if best == nil {
		for _, failure := range failures {
			if refusal, ok := errors.AsType[*Error](failure); ok && refusal.Code == Waiting {
				return nil, fmt.Errorf("the managers have no majority yet; whole chains serve without them:\n%w", errors.Join(failures...))
			}
		}
		return nil, fmt.Errorf("no manager answers, so the cluster's state is unknown; whole chains serve without the managers; "+
			"check --managers, and that they run:\n%w", errors.Join(failures...))
	}
	var full []string
	for i, manager := range best.Managers {
		if self, ok := selves[manager.Name]; ok {
			if best.Managers[i] = self; self.DiskFull {
				full = append(full, self.Name)
			}
		}
	}
	if len(full) > 0 {
		best.Problems = slices.Insert(best.Problems, 0, Problem{
			What: fmt.Sprintf("The disk is full on %s. Such a manager runs, but can store nothing, and may show below as down.", strings.Join(full, ", ")),
			Fix:  "Make room on each disk, but delete nothing in a manager's folder. It then goes on by itself."})
	}
	// Only the manager that waits knows what for, and that may be all that stands in the way of a majority.
	for _, answer := range answers {
		if refusal, ok := errors.AsType[*Error](answer.err); ok && refusal.Code == Waiting && best.Leader == "" {
			what, fix, _ := strings.Cut(refusal.Message, ". ")
			best.Problems = append(best.Problems, Problem{What: strings.TrimSuffix(what, ".") + ".", Fix: cmp.Or(fix, "Wait for it.")})
		}
	}
	return best, nil
}

// survey asks every manager for its status. The first cluster that is found
// beyond doubt is the client's for good, and an answer from any other is then a failure.
func (c *Client) survey(ctx context.Context) (survey, error) {
	found, err := c.surveyWith(ctx, StatusRequest{AsksLeader: true})
	abridged := slices.ContainsFunc(found.answers, func(a answer[Status]) bool { return a.reply.Abridged })
	led := slices.ContainsFunc(found.answers, func(a answer[Status]) bool { return a.err == nil && a.cluster == found.cluster && a.reply.Leader != "" })
	if abridged && !led {
		return c.surveyWith(ctx, StatusRequest{})
	}
	return found, err
}

func (c *Client) surveyWith(ctx context.Context, request StatusRequest) (survey, error) {
	var answers []answer[Status]
	var cluster string
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	meant, hurried := c.meant(), false
	runs := map[string][]string{} // addresses by cluster
	arriving := askAll[Status](asking, c, c.managers, "", StatusPath, request)
	for range c.managers {
		a := <-arriving
		a.cluster = cmp.Or(a.reply.Settings.Cluster, a.cluster)
		if meant != "" && a.cluster != "" && a.cluster != meant {
			a.err = fmt.Errorf("%s: it runs cluster %s, not %s", a.addr, a.cluster, meant)
		} else if a.cluster != "" {
			cluster, runs[a.cluster] = a.cluster, append(runs[a.cluster], a.addr)
		}
		// An answer that might be refused below has to wait for the others.
		suspect := meant == "" && a.cluster != "" && len(runs[a.cluster]) <= len(c.managers)/2 && mostlyForeign(c.managers, a.reply.managerAddrs())
		if !hurried && a.err == nil && !suspect && !a.reply.Abridged {
			hurried = true
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		}
		answers = append(answers, a)
	}
	if meant != "" || cluster == "" {
		return survey{answers: answers, cluster: cluster}, nil
	}
	if len(runs) > 1 {
		var list []string
		for _, id := range slices.Sorted(maps.Keys(runs)) {
			list = append(list, id+" at "+strings.Join(slices.Sorted(slices.Values(runs[id])), ","))
		}
		return survey{}, Errorf(WrongCluster, "these managers run different clusters: %s; nothing was changed; correct --managers", strings.Join(list, ", and "))
	}
	found := survey{answers: answers, cluster: cluster}
	if len(runs[cluster]) <= len(c.managers)/2 {
		found.doubt = found.checkMinority(ctx, c.managers, len(runs[cluster]))
	}
	if CodeOf(found.doubt) == WrongCluster {
		return survey{}, found.doubt
	}
	if found.doubt == nil {
		c.Mean(cluster)
	}
	return found, nil
}

// Mean binds the client to a cluster, unless it is bound already or that is "".
func (c *Client) Mean(cluster string) {
	if cluster != "" {
		c.cluster.CompareAndSwap(nil, &cluster)
	}
}

func (c *Client) meant() string { return *cmp.Or(c.cluster.Load(), new("")) }

// audience is whom a command goes to, and the cluster that it names.
type audience struct {
	addrs   []string
	cluster string
}

// findAudience leaves out the managers that have shown themselves to be strangers, since those of an earlier release would obey.
func (c *Client) findAudience(ctx context.Context) (to audience, err error) {
	found, err := c.survey(ctx)
	if err = cmp.Or(err, found.doubt); err != nil {
		return to, err
	}
	cluster := found.cluster
	for _, a := range found.answers {
		// With no cluster to name, a command is safe only with those that have just answered.
		if !a.silent() && a.cluster == cluster || cluster != "" && a.cluster == "" && a.err != nil {
			to.addrs = append(to.addrs, a.addr)
		}
	}
	to.cluster = cluster
	return to, nil
}

// command repeats an idempotent call until the leader carries it out or refuses it.
func (c *Client) command(ctx context.Context, path string, request any, waiting func(string)) error {
	var told string
	var to audience
	for surveyed := time.Now(); ; {
		var err error
		if to.cluster == "" || time.Since(surveyed) > callTimeout {
			to, err = c.findAudience(ctx)
			surveyed = time.Now()
		}
		if err == nil {
			err = c.askLeader(ctx, to, path, request)
		}
		if err == nil || !passes(err) {
			return err
		}
		if ctx.Err() == nil && err.Error() != told {
			if told = err.Error(); waiting != nil {
				waiting(told)
			}
		}
		if !wait.Sleep(ctx, retryDelay) {
			return fmt.Errorf("%w: %s", ctx.Err(), told)
		}
	}
}

// ErrNotLeader is a manager's answer to a command that only the leader carries out.
var ErrNotLeader = Errorf(Unavailable, "none of these managers leads a majority")

// askLeader asks every manager at once, so that a paused one delays nothing.
func (c *Client) askLeader(ctx context.Context, to audience, path string, request any) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var waiting []string
	failure := errors.New("no manager answers")
	answers := askAll[struct{}](ctx, c, to.addrs, to.cluster, path, request)
	for range to.addrs {
		answer := <-answers
		refusal, refused := errors.AsType[*Error](answer.err)
		switch {
		case answer.err == nil:
			return nil
		case refused && *refusal == *ErrNotLeader:
			failure = fmt.Errorf("%w; list every manager in --managers, and see `picket status`", ErrNotLeader)
		case refused && refusal.Code == Waiting:
			waiting = append(waiting, refusal.Message) // Another manager may lead all the same.
		case refused:
			return refusal
		}
	}
	if len(waiting) > 0 {
		return Errorf(Waiting, "%s", slices.Min(waiting)) // The same one at each try.
	}
	return failure
}

type answer[Reply any] struct {
	addr    string
	cluster string // that the manager runs, if it said
	reply   Reply
	err     error
}

func (a answer[Reply]) silent() bool {
	_, refused := errors.AsType[*Error](a.err)
	return a.err != nil && !refused
}

func askAll[Reply any](ctx context.Context, c *Client, addrs []string, cluster, path string, request any) <-chan answer[Reply] {
	answers := make(chan answer[Reply], len(addrs))
	for _, addr := range addrs {
		go func() {
			a := answer[Reply]{addr: addr}
			if a.cluster, a.err = c.call(ctx, addr, cluster, path, request, &a.reply); a.err != nil {
				a.err = fmt.Errorf("%s: %w", addr, a.err)
			}
			answers <- a
		}()
	}
	return answers
}

// Call makes one call to one manager. It is the other side of Handle.
func (c *Client) Call(ctx context.Context, addr, path string, request, reply any) error {
	_, err := c.call(ctx, addr, "", path, request, reply)
	return err
}

// call is meant for a cluster unless that is "", and returns the one that the manager says it runs.
func (c *Client) call(ctx context.Context, addr, meant, path string, request, reply any) (cluster string, err error) {
	if err := transport.AwaitName(ctx, c.network, addr); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	post, err := newRequest(ctx, addr, path, bytes.NewReader(encodeLine(request)))
	if err != nil {
		return "", err
	}
	post.Header.Set(clusterHeader, meant)
	// Every call is idempotent, so net/http may repeat one that met a stale connection.
	post.Header["Idempotency-Key"] = nil
	line := c.lineTo(addr)
	response, err := line.http.RoundTrip(post)
	if err != nil {
		return "", err
	}
	defer func() {
		response.Body.Close()
		// Any manager at all can give a refusal, or its status.
		if (err != nil || path == StatusPath) && line.renewal.due() {
			line.http.CloseIdleConnections()
		}
	}()
	cluster = response.Header.Get(clusterHeader)
	if response.StatusCode != http.StatusOK {
		return cluster, readError(response)
	}
	return cluster, json.NewDecoder(response.Body).Decode(reply)
}
