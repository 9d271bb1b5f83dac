package control

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// coalescePerNode, times the number of nodes, is how long a change may wait
// before it goes to the nodes that it does not concern. It caps those messages
// at 4,000 a second, whatever the cluster's size.
const coalescePerNode = 250 * time.Microsecond

// reportWithin is how long a leader counts a node that opens streams and gets no report through. It is ample for a busy one.
const reportWithin = 8 * time.Second

// A follower is sent no reports, so it cannot see such a link mend. It counts the node again after forgiveAfter.
const forgiveAfter = 10 * time.Minute

// HubOptions connect a Hub to its manager.
type HubOptions struct {
	// OnReport is called when a report has changed. It must not block.
	OnReport func()
	// Confirm returns nil if this manager led a majority at some time after the call began.
	Confirm func(context.Context) error
	// Peers has the managers' addresses, as this one was given them.
	Peers  []string
	Region string
}

// Hub is a manager's side of every node's Session.
type Hub struct {
	options HubOptions

	publishing sync.Mutex // guards packer; taken before mu
	packer     packer

	mu                 sync.Mutex
	term               uint64 // the term in which this manager leads, or 0
	intro              intro
	feed               feed
	recalled           map[string]view.NodeInfo // see Recall
	updates            map[uint64][]byte        // encoded messages
	subscribers        map[string]*subscriber
	heard              map[string]Heard
	owesReport         map[string]time.Time // since when, for each node that has opened a stream in this manager's last term as leader and not reported since
	ledUntil           time.Time
	askedAt            time.Time // of the last nearbyQuestion
	flushDue           bool
	doubting, introDue bool
}

// Heard is the last word from a node.
type Heard struct {
	Report *view.NodeReport // shared; never changed
	// Term is the term in which the node took this manager to lead, or 0.
	Term uint64
	// At is when the node last said that the report still holds.
	At         time.Time
	Connected  bool
	CPUSeconds float64
	// These are nil until the node has sent them.
	Traffic    *Traffic
	MapSummary *view.MapSummary
	History    *view.History
}

// NewHub returns a hub that has no map and does not lead.
func NewHub(options HubOptions) *Hub {
	return &Hub{options: options, intro: intro{Process: rand.Uint64(), Blank: true, Patches: true, Knows: format.Known.Newest, Peers: options.Peers, Region: options.Region},
		updates: map[uint64][]byte{}, subscribers: map[string]*subscriber{}, heard: map[string]Heard{}, owesReport: map[string]time.Time{}}
}

// Lead tells the nodes that this manager leads in the term, or with 0 that it does not.
func (h *Hub) Lead(term uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if term != 0 || h.term != 0 && !h.missesReports() {
		clear(h.owesReport)
	} else if h.term != 0 {
		h.ledUntil = time.Now()
	}
	h.term = term
	clear(h.updates)
	for _, sub := range h.subscribers {
		sub.due.Wake()
	}
}

// Introduce tells the nodes the addresses of managers that have replaced others.
func (h *Hub) Introduce(moved []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Equal(moved, h.intro.Moved) {
		h.intro.Moved = moved
		h.reintroduce()
	}
}

// Process tells this run of the manager from every other.
func (h *Hub) Process() uint64 { return h.intro.Process }

// Recall gives the nodes that the manager's folder has, by name. They stand for those of the first map until that comes.
func (h *Hub) Recall(nodes map[string]view.NodeInfo) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.recalled = nodes
}

// Belong says which cluster the manager runs, as soon as it knows, and drops the nodes of others (I1).
func (h *Hub) Belong(cluster string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.belong(cluster)
}

func (h *Hub) belong(cluster string) {
	if cluster == "" || cluster == h.intro.Cluster {
		return
	}
	h.intro.Cluster = cluster
	for name, sub := range h.subscribers {
		if h.checkCluster(name, sub.Cluster) != nil {
			sub.stream.Close()
			delete(h.subscribers, name)
		}
	}
	maps.DeleteFunc(h.heard, func(name string, heard Heard) bool { return h.checkCluster(name, heard.Report.Cluster) != nil })
	h.reintroduce()
}

func (h *Hub) reintroduce() {
	for _, sub := range h.subscribers {
		sub.introduced = false
		sub.due.Wake()
	}
}

// Publish sends a committed map to the nodes: at once to those whose chains it changes.
func (h *Hub) Publish(m *view.Map) {
	h.publishing.Lock()
	defer h.publishing.Unlock()
	if last := h.packer.given; last != nil && m.Version <= last.Version {
		return
	}
	m = h.packer.pack(m)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.belong(m.Settings.Cluster)
	if h.doubting && h.feed.latest == nil {
		h.doubtAll(m)
	}
	if h.intro.Blank || h.intro.Alarm != m.Alarm {
		h.intro.Blank, h.intro.Alarm = false, m.Alarm
		h.reintroduce()
	}
	clear(h.updates)
	for name := range h.feed.advance(m) {
		if sub := h.subscribers[name]; sub != nil && sub.watch {
			sub.due.Wake()
		}
	}
	if !h.flushDue {
		h.flushDue = true
		time.AfterFunc(time.Duration(len(h.subscribers))*coalescePerNode, h.flush)
	}
}

func (h *Hub) flush() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.flushDue = false
	for _, sub := range h.subscribers {
		if h.behind(sub) {
			sub.due.Wake()
		}
	}
}

func (h *Hub) behind(sub *subscriber) bool {
	return sub.watch && h.feed.latest != nil && sub.version < h.feed.latest.Version
}

// Heard returns the last word from each node that has ever reported here.
func (h *Hub) Heard() []Heard {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := make([]Heard, 0, len(h.heard))
	for _, heard := range h.heard {
		all = append(all, heard)
	}
	return all
}

// Connected counts the nodes that have a stream open. Each keeps one to every manager, leading or not.
// A leader leaves out those whose reports do not arrive, since a stream opens even on a link that loses all large packets.
// It still does once it follows, or the lead would go round and round. But the links may have mended since,
// so a follower leaves out at most half of its nodes, or one, and a leader that has lost most of them gives way to it.
func (h *Hub) Connected() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.term == 0 && time.Since(h.ledUntil) > forgiveAfter {
		clear(h.owesReport)
	}
	count := 0
	for name := range h.subscribers {
		if since, owes := h.owesReport[name]; !owes || time.Since(since) < reportWithin {
			count++
		}
	}
	if streams := len(h.subscribers); h.term == 0 {
		return max(count, streams-max(streams/2, 1))
	}
	return count
}

func (h *Hub) missesReports() bool {
	for _, since := range h.owesReport {
		if time.Since(since) >= reportWithin {
			return true
		}
	}
	return false
}

// Locate returns the address that a node gave when it opened its stream, or "" if it has none open.
func (h *Hub) Locate(node string) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if sub := h.subscribers[node]; sub != nil {
		return sub.Node.Addr
	}
	return ""
}
