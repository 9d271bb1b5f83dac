package peer

import (
	"bytes"
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// A chain.Signal is a record of fixed size among a frame's packed messages, and its first byte tells it from those:
//
//	signal: signalBit and the kind (1), chain (2), view, from, to, seq (8 each), entries as in packed.go
//
// In an Append, seq is how many entries follow.
const (
	signalBit = 0x80
	signalLen = 35
)

func isSignal(packed []byte) bool { return packed[0]&signalBit != 0 }

func appendSignal(b []byte, s *chain.Signal) []byte {
	le, start, seq := binary.LittleEndian, len(b), uint64(s.Seq)
	if s.Kind == chain.Append {
		seq = uint64(len(s.Entries))
	}
	b = append(b, make([]byte, signalLen)...)
	record := (*[signalLen]byte)(b[start:])
	record[0] = signalBit | byte(s.Kind)
	le.PutUint16(record[1:], uint16(s.Chain))
	le.PutUint64(record[3:], uint64(s.View))
	le.PutUint64(record[11:], uint64(s.From))
	le.PutUint64(record[19:], uint64(s.To))
	le.PutUint64(record[27:], seq)
	return appendEntries(b, s.Entries)
}

// signals is a group that has been decoded, and not yet delivered.
type signals struct {
	list    []chain.Signal
	entries []kv.Entry // of them all
}

// unpack adds the signal that b starts with, and returns what follows it. It keeps no reference to b.
func (g *signals) unpack(b []byte) (rest []byte, err error) {
	if len(b) < signalLen {
		return nil, errMalformed
	}
	le, record, rest := binary.LittleEndian, (*[signalLen]byte)(b), b[signalLen:]
	s := chain.Signal{
		Kind: chain.Kind(record[0] &^ signalBit), Chain: view.ChainID(le.Uint16(record[1:])), View: view.Number(le.Uint64(record[3:])),
		From: view.Incarnation(le.Uint64(record[11:])), To: view.Incarnation(le.Uint64(record[19:])), Seq: view.Seq(le.Uint64(record[27:])),
	}
	switch {
	case s.Kind == chain.Append && s.Seq > 0:
		first := len(g.entries)
		for range s.Seq {
			var e kv.Entry
			if e, rest, err = unpackEntry(rest, g.entries[first:]); err != nil {
				return nil, err
			}
			e.Effects = bytes.Clone(e.Effects)
			g.entries = append(g.entries, e)
		}
		s.Entries, s.Seq = g.entries[first:], g.entries[len(g.entries)-1].Seq
	case s.Kind != chain.Mark && s.Kind != chain.Commit:
		return nil, errMalformed
	}
	g.list = append(g.list, s)
	return rest, nil
}

// reset lets go of the entries, so that an idle link keeps no large value alive.
func (g *signals) reset() {
	clear(g.list)
	clear(g.entries)
	g.list, g.entries = g.list[:0], g.entries[:0]
}
