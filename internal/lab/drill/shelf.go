package drill

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// The shelf is two keys on every chain that are written once, and so are clean in every outage.
// The probes read only small keys, at members. The shelf is read at every node, and in every other way.
// Nothing reads it between outages, so it is cold on a node that has restarted or copied its chain since.

const (
	shelfLarge  = resp.Small + 1024               // too large to be read in the event loop
	shelfStream = command.MaxValue/shelfLarge + 2 // so many of those make a streamed reply
)

type shelfKey struct{ name, value string }

func (r *run) shelfOf(id view.ChainID) (small, large shelfKey) {
	tag := "{" + r.keyOn(id) + "}"
	return shelfKey{tag + "small", tag}, shelfKey{tag + "large", strings.Repeat(tag, shelfLarge/len(tag)+1)}
}

func (r *run) stockShelf() {
	l, err := dialLine(r.nodes()[0])
	r.must(err)
	defer l.Close()
	for id := range view.ChainID(r.settings.Chains) {
		small, large := r.shelfOf(id)
		reply, err := l.insist(encode("MSET", small.name, small.value, large.name, large.value))
		if r.must(err); reply != "+OK\r\n" {
			r.must(fmt.Errorf("stocking the shelf: %s", reply))
		}
	}
}

// shelfRead is a request, and how its reply must start and end.
type shelfRead struct {
	kind, want, end string
	words           []string
}

func (read shelfRead) isMetBy(reply string) bool {
	return strings.HasPrefix(reply, read.want) && strings.HasSuffix(reply, read.end)
}

func (o *outage) shelfReads(c control.ChainStatus, inDoubt bool) (everywhere []shelfRead, streamed shelfRead) {
	small, large := o.shelfOf(c.ID)
	largeReply := string(command.AppendBulk(nil, large.value))
	everywhere = []shelfRead{
		{"small keys", string(command.AppendBulk(nil, small.value)), "", []string{"GET", small.name}},
		{"large keys", largeReply, "", []string{"GET", large.name}},
	}
	// A page may show any key, so it has to wait for a write that a silent tail has left in doubt (R2).
	if !inDoubt {
		scanFrom := func(slot view.Slot, options ...string) []string {
			return append([]string{"PICKET", "SCAN", strconv.FormatUint(command.CursorAt(slot), 10)}, options...)
		}
		scan := shelfRead{"scans", "*2\r\n", "", scanFrom(view.EvenSlots(c.ID, o.settings.Chains).First)}
		// A chain that cannot commit cannot delete a rental that falls due, and no page may list one (E3). It must still list a clean key.
		if o.failed.anyIn(c.Members) || len(c.Members) < o.settings.MinReplicas {
			scan.words = scanFrom(view.SlotOf([]byte(small.name)), "MATCH", small.name, "COUNT", "1000")
			scan.end = "*1\r\n" + string(command.AppendBulk(nil, small.name))
		}
		everywhere = append(everywhere, scan, shelfRead{"the feed", "*3\r\n", "", []string{"PICKET", "FEED", fmt.Sprint(c.ID), "NEWEST"}})
	}
	return everywhere, shelfRead{"streamed replies", string(command.AppendArray(nil, shelfStream)) + strings.Repeat(largeReply, shelfStream), "",
		append([]string{"MGET"}, slices.Repeat([]string{large.name}, shelfStream)...)}
}

// leftInDoubtByTail returns the chains whose tail is silent, and of which a live node has an entry that may or may not have committed.
func (o *outage) leftInDoubtByTail(live group, frozen *control.Status) map[view.ChainID]bool {
	tailless := chainsWhere(frozen, func(c control.ChainStatus) bool { return o.failed.anyIn(c.Members[max(len(c.Members)-1, 0):]) })
	inDoubt := o.withUncommitted(live, tailless)
	if len(tailless) > 0 {
		o.note("%d of the %d chains with a silent tail have an entry in doubt", len(inDoubt), len(tailless))
	}
	return inDoubt
}

// expectShelfServed reads every chain's shelf at every live node, member or not.
func (o *outage) expectShelfServed(live group, frozen *control.Status, inDoubt map[view.ChainID]bool) {
	var mu sync.Mutex
	record := func(read shelfRead, node *cluster.Process, err error) {
		mu.Lock()
		defer mu.Unlock()
		o.claim(history.Frozen, "every node serves %s of every chain within %v", read.kind, readsResume).
			Case(err == nil, "%s answers %.60q with %v", node.Name, strings.Join(read.words, " "), err)
	}
	live.each(func(node *cluster.Process) {
		l, err := dialLine(node)
		if err != nil {
			record(shelfRead{kind: "small keys"}, node, err)
			return
		}
		defer l.Close()
		for i, c := range frozen.Chains {
			reads, streamed := o.shelfReads(c, inDoubt[c.ID])
			if live[i%len(live)] == node {
				reads = append(reads, streamed)
			}
			for _, read := range reads {
				err := o.expectRead(l, read)
				if record(read, node, err); err != nil { // The rest might take seconds each.
					return
				}
			}
		}
	})
}

// expectRead repeats a read while it is refused, for as long as the promise allows.
func (r *run) expectRead(l *line, read shelfRead) error {
	for began := history.Now(); ; time.Sleep(retryPause) {
		reply, err := l.ask(encode(read.words...))
		switch took := history.Now().Sub(began); {
		case err != nil:
			return err
		case !r.inTime(began, took, readsResume) || !read.isMetBy(reply) && !retryable(reply):
			return fmt.Errorf("%.80q after %v", reply, took)
		case !retryable(reply):
			return nil
		}
	}
}
