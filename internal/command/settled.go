package command

import (
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// A home chain that is restored from an old backup asks again about transfers that are long below the floor. So an inbox
// remembers which of those it refused, as runs of serials, and the rest were done (T7). A sold-out drop makes just one run.

// keepRuns is far longer than anyone would go back to restore one chain among others.
const keepRuns = 366 * 24 * time.Hour

var (
	errWasDone    = errors.New("ERR this transfer was settled as done")
	errWasRefused = errors.New("ERR this transfer was settled as refused")

	outcomeWasRefused = failure(errors.New("REFUSED at its other tag, for a reason that is forgotten"))
)

// inboxHeader is an inbox's own row.
type inboxHeader struct {
	floor Serial
	// The runs tell of every transfer from since up to the floor. An earlier release stores only the floor, and so starts them anew.
	since Serial
	// refusing is the start of the run that reaches the floor, or 0.
	refusing Serial
}

func inboxHeaderOf(state kv.Reader, origin view.ChainID) inboxHeader {
	stored, _ := state.Get(inboxKey(origin), nil)
	if floor := serialIn(stored); len(stored) <= serialSize {
		return inboxHeader{floor: floor, since: floor}
	}
	return inboxHeader{serialIn(stored), serialIn(stored[serialSize:]), serialIn(stored[2*serialSize:])}
}

func (h inboxHeader) pack() []byte {
	return slices.Concat(h.floor.field(), h.since.field(), h.refusing.field())
}

func runsKey(origin view.ChainID) []byte {
	return append([]byte{kv.SpaceChain, 'f'}, inboxKey(origin)[2:]...)
}

// noteForgotten takes each outcome that leaves an inbox, in order.
func (x *execution) noteForgotten(h *inboxHeader, origin view.ChainID, number Serial, done bool) {
	switch {
	case !done && h.refusing == 0:
		h.refusing = number
	case done && h.refusing != 0:
		x.forgetRuns(h, origin, number)
		x.draft.add(kv.Op{Kind: kv.Put, Key: runsKey(origin), Field: number.field(), Value: h.refusing.field()})
		h.refusing = 0
	}
}

// forgetRuns comes before each new one, and takes two, so it keeps up.
func (x *execution) forgetRuns(h *inboxHeader, origin view.ChainID, newest Serial) {
	var old []Serial
	x.state.Fields(runsKey(origin), (h.since + 1).field(), func(end, _ []byte) bool {
		if int64(newest.Taken()-serialIn(end).Taken()) <= keepRuns.Milliseconds() {
			return false
		}
		old = append(old, serialIn(end))
		return len(old) < 2
	})
	for _, end := range old {
		x.draft.add(kv.Op{Kind: kv.Delete, Key: runsKey(origin), Field: end.field()})
		h.since = end
	}
}

// settledAs says how a transfer below the floor ended, or errForgotten.
func settledAs(state kv.Reader, origin view.ChainID, number Serial) error {
	h := inboxHeaderOf(state, origin)
	if _, unsure := lossOf(state); number < h.since || number <= unsure {
		return errForgotten
	}
	refused := h.refusing != 0 && h.refusing <= number
	state.Fields(runsKey(origin), (number + 1).field(), func(_, start []byte) bool {
		refused = refused || serialIn(start) <= number
		return false
	})
	if refused {
		return errWasRefused
	}
	return errWasDone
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

// NoteLoss returns the effects that say that a chain has been restored without its last writes.
func NoteLoss(state kv.Reader, now time.Time) (effects kv.Batch) {
	const skew = time.Hour // Serials go by the other chains' clocks.
	_, unsure := lossOf(state)
	unsure = max(unsure, Serial(max(now.Add(skew).UnixMilli(), 0))<<serialCounterBits)
	effects.Add(kv.Op{Kind: kv.Put, Key: lossKey, Value: slices.Concat(LastSerial(state).field(), unsure.field())})
	return effects
}

// lossOf returns the chain's newest transfer when it was last restored so, and
// the serial up to which it may have had deliveries that it knows nothing of.
func lossOf(state kv.Reader) (restored, unsure Serial) {
	stored, _ := state.Get(lossKey, nil)
	if len(stored) < 2*serialSize {
		return 0, 0
	}
	return serialIn(stored), serialIn(stored[serialSize:])
}
