package peer

import (
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer/peerpb"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// maxMembers keeps a view within what chain can hold.
const maxMembers = 32

var errMalformed = errors.New("malformed message")

// encoder writes messages as peerpb/peer.proto describes. It reuses its memory, so that the
// usual message allocates nothing.
type encoder struct {
	wire    peerpb.Message
	entries []*peerpb.Entry
}

// append adds the encoded message to b.
func (e *encoder) append(b []byte, m *chain.Message) []byte {
	for len(e.entries) < len(m.Entries) {
		e.entries = append(e.entries, new(peerpb.Entry))
	}
	for i, entry := range m.Entries {
		*e.entries[i] = peerpb.Entry{View: uint64(entry.View), Seq: uint64(entry.Seq), PrevView: uint64(entry.PrevView), Time: int64(entry.Time), Effects: entry.Effects}
	}
	e.wire = peerpb.Message{
		Kind: uint32(m.Kind), Chain: uint32(m.Chain), From: uint64(m.From), To: uint64(m.To),
		View: uint64(m.View), NewView: encodeView(m.NewView),
		Id: m.ID, Asked: int64(m.Asked), Lease: int64(m.Lease), TimeOfDay: int64(m.TimeOfDay), Reads: m.Reads, Still: int64(m.Still),
		Entries:  e.entries[:len(m.Entries)],
		LastView: uint64(m.Last.View), LastSeq: uint64(m.Last.Seq),
		MatchedView: uint64(m.Matched.View), MatchedSeq: uint64(m.Matched.Seq),
		Mark: uint64(m.Mark), Commit: uint64(m.Commit), MaxBytes: uint32(m.MaxBytes),
		TrustedTime: int64(m.TrustedTime), DoubtFor: int64(m.DoubtFor), Term: m.Term,
		Promised: m.Promised, SlowDisk: m.SlowDisk, NearlyFull: m.NearlyFull, Exhausted: m.Exhausted, Cold: m.Cold, TooFar: m.TooFar,
	}
	start, size := len(b), e.wire.SizeVT()
	b = slices.Grow(b, size)[:start+size]
	_, _ = e.wire.MarshalToSizedBufferVT(b[start:]) // The generated code has no way to fail.
	for _, entry := range e.wire.Entries {
		entry.Effects = nil // so that an idle link keeps no large value alive
	}
	return b
}

func encodeView(v *view.View) *peerpb.View {
	if v == nil {
		return nil
	}
	wire := &peerpb.View{Star: v.Star, Provisional: v.Provisional, Witnesses: v.Arbiters.Witnesses, Managers: v.Arbiters.Managers, LongestLease: int64(v.LongestLease),
		Replicas: uint32(v.Sizes.Replicas), MinReplicas: uint32(v.Sizes.MinReplicas), WitnessesAlone: uint32(v.Arbiters.Alone),
		RestartEpoch: uint64(v.Restart.Epoch), SureFirst: uint32(v.Restart.Sure.First), SureLast: uint32(v.Restart.Sure.Last)}
	for _, m := range v.Members {
		wire.Members = append(wire.Members, &peerpb.Member{Node: m.Node, Incarnation: uint64(m.Incarnation), Since: uint64(m.Since)})
	}
	return wire
}

// decoder reads what an encoder wrote, and refuses what package chain could not safely take.
type decoder struct{ wire peerpb.Message }

// decode reuses m.Entries, and keeps no reference to b.
func (d *decoder) decode(b []byte, m *chain.Message) error {
	w := &d.wire
	w.ResetVT()
	if err := w.UnmarshalVT(b); err != nil {
		return err
	}
	clear(m.Entries)
	*m = chain.Message{
		Kind: chain.Kind(w.Kind), Chain: view.ChainID(w.Chain), From: view.Incarnation(w.From), To: view.Incarnation(w.To),
		View: view.Number(w.View),
		ID:   w.Id, Asked: chain.Time(w.Asked), Lease: chain.Time(w.Lease), TimeOfDay: time.Duration(w.TimeOfDay), Reads: w.Reads, Still: chain.Time(w.Still),
		Entries: m.Entries[:0],
		Last:    position(w.LastView, w.LastSeq), Matched: position(w.MatchedView, w.MatchedSeq),
		Mark: view.Seq(w.Mark), Commit: view.Seq(w.Commit), MaxBytes: int(w.MaxBytes),
		TrustedTime: time.Duration(w.TrustedTime), DoubtFor: time.Duration(w.DoubtFor), Term: w.Term,
		Promised: w.Promised, SlowDisk: w.SlowDisk, NearlyFull: w.NearlyFull, Exhausted: w.Exhausted, Cold: w.Cold, TooFar: w.TooFar,
	}
	for _, wire := range w.Entries {
		e := kv.Entry{Position: position(wire.View, wire.Seq), PrevView: view.Number(wire.PrevView), Time: kv.Timestamp(wire.Time)}
		if len(wire.Effects) > 0 {
			e.Effects, wire.Effects = wire.Effects, nil // The entry outlives this message, so it takes the memory.
		}
		if err := checkEntry(&e, m.Entries); err != nil {
			return err
		}
		m.Entries = append(m.Entries, e)
	}
	var err error
	if w.NewView != nil {
		m.NewView, err = decodeView(w.NewView, m.Chain, m.View)
	}
	return err
}

// checkEntry refuses an entry that is malformed, or does not continue those before it.
func checkEntry(e *kv.Entry, before []kv.Entry) error {
	if e.Seq == 0 || !e.Effects.Valid() || len(before) > 0 && e.Prev() != before[len(before)-1].Position {
		return errMalformed
	}
	return nil
}

func position(number, seq uint64) view.Position {
	return view.Position{View: view.Number(number), Seq: view.Seq(seq)}
}

// decodeView refuses a view with no members, with too many, or with two on one node.
func decodeView(wire *peerpb.View, id view.ChainID, number view.Number) (*view.View, error) {
	if len(wire.Members) == 0 || len(wire.Members) > maxMembers {
		return nil, errMalformed
	}
	v := &view.View{Chain: id, Number: number, Star: wire.Star, Provisional: wire.Provisional, LongestLease: time.Duration(wire.LongestLease)}
	v.Restart = view.Restart{Epoch: view.Epoch(wire.RestartEpoch), Sure: view.Range{First: view.Slot(wire.SureFirst), Last: view.Slot(wire.SureLast)}}
	v.Sizes = view.Sizes{Replicas: int(wire.Replicas), MinReplicas: int(wire.MinReplicas)}
	v.Arbiters = view.Arbiters{Witnesses: slices.Clone(wire.Witnesses), Managers: slices.Clone(wire.Managers), Alone: int(wire.WitnessesAlone)}
	for _, m := range wire.Members {
		if v.Names(m.Node) {
			return nil, errMalformed
		}
		v.Members = append(v.Members, view.Member{Node: m.Node, Incarnation: view.Incarnation(m.Incarnation), Since: view.Number(m.Since)})
	}
	return v, nil
}
