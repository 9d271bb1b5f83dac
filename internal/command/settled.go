package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A home chain that is restored from an old backup asks again about transfers that are long below the floor. So an inbox
// remembers how those ended, as runs (T7). A sold-out drop makes just one run.
//
// Serials would not do for that. One between two others may be of a transfer that either chain has lost, and that never ran here.
// Labels have no gaps, so a run stands for just the transfers that it has had.

// keepRuns is far longer than anyone would go back to restore one chain among others.
const keepRuns = 366 * 24 * time.Hour

var (
	errWasDone    = errors.New("ERR this transfer was settled as done")
	errWasRefused = errors.New("ERR this transfer was settled as refused")

	outcomeWasRefused = failure(errors.New("REFUSED at its other tag, for a reason that is forgotten"))
)

// A label is a transfer's count among those from its home to one chain, and the view of the head that took it. A chain that
// loses writes counts again from an older number, but in a later view. Before format 8 there are none, which is the zero label.
type label struct{ view, count uint64 }

func (l label) pack() []byte {
	if l == (label{}) {
		return nil
	}
	return binary.AppendUvarint(binary.AppendUvarint(nil, l.view), l.count)
}

// cutLabel returns the zero label unless the bytes start with one.
func cutLabel(b []byte) (_ label, rest []byte) {
	view, n := binary.Uvarint(b)
	if n <= 0 {
		return label{}, nil
	}
	count, m := binary.Uvarint(b[n:])
	if m <= 0 {
		return label{}, nil
	}
	return label{view, count}, b[n+m:]
}

func labelIn(state kv.Reader, key, field []byte) label {
	stored, _ := state.Get(key, field)
	l, _ := cutLabel(stored)
	return l
}

// seriesBits is how much of a label's count is left for counting, below the number of its series.
const seriesBits = 47

// giveLabel is for a transfer that enters the outbox. Each chain in a district has a series of its own, or none would get two labels in a row.
func (x *execution) giveLabel(number Serial, t *transfer) {
	if x.turn.Chains == 0 {
		return
	}
	district := DistrictOf(t.away.slot, x.turn.Chains)
	series, start := binary.BigEndian.AppendUint16(nil, uint16(district)), uint64(0)
	if t.chainOf != nil && District(t.chainOf(t.away.slot)) != district {
		away := t.chainOf(t.away.slot)
		series, start = binary.BigEndian.AppendUint16(series, uint16(away)), (uint64(away)+1)<<seriesBits
	}
	next := label{uint64(x.turn.Position.View), max(start, labelIn(x.state, labelsKey, series).count) + 1}.pack()
	x.draft.add(kv.Op{Kind: kv.Put, Key: labelsKey, Field: series, Value: next})
	x.draft.add(kv.Op{Kind: kv.Put, Key: labelsKey, Field: number.field(), Value: next})
}

// Aim tells a TRANSFER which chains have its other slots. A wrong answer costs that chain's inbox only a run.
func (r *Request) Aim(chainOf func(view.Slot) view.ChainID) {
	if t := r.asTransfer(); t != nil {
		t.chainOf = chainOf
	}
}

// takeLabel removes one, and returns it.
func (x *execution) takeLabel(key, field []byte) label {
	l := labelIn(x.state, key, field)
	if l != (label{}) {
		x.draft.add(kv.Op{Kind: kv.Delete, Key: key, Field: field})
	}
	return l
}

// A run is of transfers with consecutive labels, which all ended alike.
type run struct {
	end         Serial // that of the last
	first, last label
	done        bool
}

func (r run) pack() []byte {
	if r == (run{}) {
		return nil
	}
	return slices.Concat(r.end.field(), r.first.pack(), r.last.pack(), []byte{byte(boolean(r.done).number)})
}

func unpackRun(b []byte) (r run) {
	if len(b) <= serialSize {
		return run{}
	}
	r.end = serialIn(b)
	r.first, b = cutLabel(b[serialSize:])
	if r.last, b = cutLabel(b); len(b) != 1 {
		return run{}
	}
	r.done = b[0] == 1
	return r
}

func (r run) has(number Serial, l label) bool {
	return number <= r.end && l.view == r.last.view && r.first.count <= l.count && l.count <= r.last.count
}

// inboxHeader is an inbox's own row.
type inboxHeader struct {
	floor Serial
	// newest is the run that may yet grow.
	newest run
}

func inboxHeaderOf(state kv.Reader, of Route) inboxHeader {
	stored, found := state.Get(of.key(partOutcomes), nil)
	if !found {
		return inboxHeader{}
	}
	return parseInboxHeader(stored)
}

func parseInboxHeader(stored []byte) inboxHeader {
	return inboxHeader{serialIn(stored), unpackRun(stored[serialSize:])}
}

func (h inboxHeader) pack() []byte { return append(h.floor.field(), h.newest.pack()...) }

// noteForgotten takes each outcome that leaves an inbox, in order.
func (x *execution) noteForgotten(h *inboxHeader, of Route, id []byte, done bool) {
	l, r := x.takeLabel(of.key(partLabels), id), &h.newest
	switch {
	case l == label{}:
		return
	case done == r.done && l == label{r.last.view, r.last.count + 1} && *r != run{}:
		r.end, r.last = serialIn(id), l
		return
	case *r != run{}:
		x.storeRun(of, *r)
	}
	*r = run{serialIn(id), l, l, done}
}

func (x *execution) storeRun(of Route, r run) {
	x.forgetRuns(of, r.end)
	x.draft.add(kv.Op{Kind: kv.Put, Key: of.key(partRuns), Field: r.end.field(), Value: r.pack()[serialSize:]})
}

// forgetRuns comes before each new one, and takes two, so it keeps up. The key's own row says where to look, past all that it has deleted.
func (x *execution) forgetRuns(of Route, newest Serial) {
	var old [][]byte
	since, _ := x.state.Get(of.key(partRuns), nil)
	x.state.Fields(of.key(partRuns), (serialIn(since) + 1).field(), func(end, _ []byte) bool {
		if int64(newest.Taken()-serialIn(end).Taken()) <= keepRuns.Milliseconds() {
			return false
		}
		old = append(old, bytes.Clone(end))
		return len(old) < 2
	})
	for _, end := range old {
		x.draft.add(kv.Op{Kind: kv.Delete, Key: of.key(partRuns), Field: end})
		x.draft.add(kv.Op{Kind: kv.Put, Key: of.key(partRuns), Value: end})
	}
}

// settledAs says how a transfer below the floor ended, or errForgotten.
func settledAs(state kv.Reader, of Route, t *transfer) error {
	// The first run that ends late enough is the one, unless a merge has put another chain's between.
	r, left := inboxHeaderOf(state, of).newest, 10_000
	state.Fields(of.key(partRuns), t.number.field(), func(end, rest []byte) bool {
		if stored := unpackRun(slices.Concat(end, rest)); stored.has(t.number, t.label) {
			r = stored
		}
		left--
		return left > 0 && !r.has(t.number, t.label)
	})
	switch {
	case t.label == label{} || !r.has(t.number, t.label):
		return errForgotten
	case r.done:
		return errWasDone
	}
	return errWasRefused
}

// outcomeSaid returns the outcome that the text of an error from settledAs stands for.
func outcomeSaid(text string) (_ result, known bool) {
	switch text {
	case errWasDone.Error():
		return outcomeDone, true
	case errWasRefused.Error():
		return outcomeWasRefused, true
	}
	return null, false
}
