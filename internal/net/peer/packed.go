package peer

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// The messages that gather for one peer share a frame, and so one checksum:
//
//	body:    packedTag, messages and signals (signals.go)
//	message: kind (1), flags (1), chain (2), which words follow (4), entries (4), from, to, view (8 each), words (8 each), entries
//	entry:   view, seq, previous view, time (8 each), size of the effects (4), effects
//
// The words are the message's other numbers, less those that are zero. A reader skips words and flags that it does
// not know. A message that carries a view is rare, and has a frame of its own.
const (
	packedTag       = 0 // No protobuf message starts with it.
	packedHeaderLen = 36
	packedEntryLen  = 36
)

// These are the places of a message's words and flags. They are part of the wire format.
const (
	wordLastView = iota
	wordLastSeq
	wordMark
	wordCommit
	wordID
	wordAsked
	wordLease
	wordReads
	wordStill
	wordTimeOfDay
	wordTrustedTime
	wordDoubtFor
	wordMatchedView
	wordMatchedSeq
	wordMaxBytes
	wordTerm
	knownWords
)

const (
	flagPromised = 1 << iota
	flagSlowDisk
	flagNearlyFull
	flagExhausted
	flagCold
	flagTooFar
)

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// appendPacked adds a message that has no NewView to b.
func appendPacked(b []byte, m *chain.Message) []byte {
	le, start := binary.LittleEndian, len(b)
	b = slices.Grow(b, packedHeaderLen+8*knownWords)[:start+packedHeaderLen]
	words := [knownWords]uint64{
		wordLastView: uint64(m.Last.View), wordLastSeq: uint64(m.Last.Seq), wordMark: uint64(m.Mark), wordCommit: uint64(m.Commit),
		wordID: m.ID, wordAsked: uint64(m.Asked), wordLease: uint64(m.Lease), wordReads: uint64(m.Reads), wordStill: uint64(m.Still),
		wordTimeOfDay: uint64(m.TimeOfDay), wordTrustedTime: uint64(m.TrustedTime), wordDoubtFor: uint64(m.DoubtFor),
		wordMatchedView: uint64(m.Matched.View), wordMatchedSeq: uint64(m.Matched.Seq), wordMaxBytes: uint64(m.MaxBytes),
		wordTerm: m.Term,
	}
	var present uint32
	for place, word := range &words {
		if word != 0 {
			present |= 1 << place
			b = le.AppendUint64(b, word)
		}
	}
	header := (*[packedHeaderLen]byte)(b[start:])
	header[0] = byte(m.Kind)
	header[1] = flagIf(m.Promised, flagPromised) | flagIf(m.SlowDisk, flagSlowDisk) | flagIf(m.NearlyFull, flagNearlyFull) |
		flagIf(m.Exhausted, flagExhausted) | flagIf(m.Cold, flagCold) | flagIf(m.TooFar, flagTooFar)
	le.PutUint16(header[2:], uint16(m.Chain))
	le.PutUint32(header[4:], present)
	le.PutUint32(header[8:], uint32(len(m.Entries)))
	le.PutUint64(header[12:], uint64(m.From))
	le.PutUint64(header[20:], uint64(m.To))
	le.PutUint64(header[28:], uint64(m.View))
	return appendEntries(b, m.Entries)
}

func appendEntries(b []byte, entries []kv.Entry) []byte {
	le := binary.LittleEndian
	for i := range entries {
		e := &entries[i]
		b = le.AppendUint64(le.AppendUint64(b, uint64(e.View)), uint64(e.Seq))
		b = le.AppendUint64(le.AppendUint64(b, uint64(e.PrevView)), uint64(e.Time))
		b = append(le.AppendUint32(b, uint32(len(e.Effects))), e.Effects...)
	}
	return b
}

// unpack reads the message that b starts with, and returns what follows it. It reuses m.Entries, and keeps no reference to b.
func unpack(b []byte, m *chain.Message) (rest []byte, err error) {
	if len(b) < packedHeaderLen {
		return nil, errMalformed
	}
	le, header, rest := binary.LittleEndian, (*[packedHeaderLen]byte)(b), b[packedHeaderLen:]
	present := le.Uint32(header[4:])
	if len(rest) < 8*bits.OnesCount32(present) {
		return nil, errMalformed
	}
	var w [knownWords]uint64
	for ; present != 0; present, rest = present&(present-1), rest[8:] {
		if place := bits.TrailingZeros32(present); place < knownWords {
			w[place] = le.Uint64(rest)
		}
	}
	clear(m.Entries)
	entries, flags := m.Entries[:0], header[1]
	*m = chain.Message{}
	m.Kind, m.Chain, m.View = chain.Kind(header[0]), view.ChainID(le.Uint16(header[2:])), view.Number(le.Uint64(header[28:]))
	m.From, m.To = view.Incarnation(le.Uint64(header[12:])), view.Incarnation(le.Uint64(header[20:]))
	m.Last, m.Mark, m.Commit = position(w[wordLastView], w[wordLastSeq]), view.Seq(w[wordMark]), view.Seq(w[wordCommit])
	m.ID, m.Asked, m.Lease = w[wordID], chain.Time(w[wordAsked]), chain.Time(w[wordLease])
	m.Reads, m.Still = uint32(w[wordReads]), chain.Time(w[wordStill])
	m.TimeOfDay, m.TrustedTime, m.DoubtFor = time.Duration(w[wordTimeOfDay]), time.Duration(w[wordTrustedTime]), time.Duration(w[wordDoubtFor])
	m.Matched, m.MaxBytes = position(w[wordMatchedView], w[wordMatchedSeq]), int(uint32(w[wordMaxBytes]))
	m.Term = w[wordTerm]
	m.Promised, m.SlowDisk, m.NearlyFull = flags&flagPromised != 0, flags&flagSlowDisk != 0, flags&flagNearlyFull != 0
	m.Exhausted, m.Cold, m.TooFar = flags&flagExhausted != 0, flags&flagCold != 0, flags&flagTooFar != 0
	m.Entries = entries
	for range le.Uint32(header[8:]) {
		var e kv.Entry
		if e, rest, err = unpackEntry(rest, m.Entries); err != nil {
			return nil, err
		}
		e.Effects = bytes.Clone(e.Effects)
		m.Entries = append(m.Entries, e)
	}
	return rest, nil
}

// unpackEntry reads the entry that b starts with, which must continue those before it. Its effects are a part of b.
func unpackEntry(b []byte, before []kv.Entry) (e kv.Entry, rest []byte, err error) {
	le := binary.LittleEndian
	if len(b) < packedEntryLen || uint64(len(b)-packedEntryLen) < uint64(le.Uint32(b[32:])) {
		return e, nil, errMalformed
	}
	e = kv.Entry{Position: position(le.Uint64(b), le.Uint64(b[8:])), PrevView: view.Number(le.Uint64(b[16:])), Time: kv.Timestamp(le.Uint64(b[24:]))}
	end := packedEntryLen + int(le.Uint32(b[32:]))
	if end > packedEntryLen {
		e.Effects = b[packedEntryLen:end]
	}
	return e, b[end:], checkEntry(&e, before)
}
