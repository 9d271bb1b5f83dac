package peer

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// A message is a protocol buffer with these fields. A reader skips fields that
// it does not know, so a later release can add some and still run beside this one.
const (
	fieldKind protowire.Number = iota + 1
	fieldChain
	fieldFrom
	fieldTo
	fieldView
	fieldID
	fieldAsked
	fieldLastView
	fieldLastSeq
	fieldMark
	fieldCommit
	fieldEntry // repeated; view, sequence and previous view as varints, then the effects
	fieldPromised
	fieldSlowDisk
	fieldTooFar
	fieldMatchedView
	fieldMatchedSeq
	fieldMember // repeated, for NewView; incarnation and since as varints, then the node's name
	fieldProvisional
)

// maxMembers keeps a view within what chain can hold.
const maxMembers = 32

var errMalformed = errors.New("malformed message")

func appendMessage(b []byte, m *chain.Message) []byte {
	b = appendNumber(b, fieldKind, uint64(m.Kind))
	b = appendNumber(b, fieldChain, uint64(m.Chain))
	b = protowire.AppendFixed64(protowire.AppendTag(b, fieldFrom, protowire.Fixed64Type), uint64(m.From))
	b = protowire.AppendFixed64(protowire.AppendTag(b, fieldTo, protowire.Fixed64Type), uint64(m.To))
	b = appendNumber(b, fieldView, uint64(m.View))
	b = appendNumber(b, fieldID, m.ID)
	b = appendNumber(b, fieldAsked, uint64(m.Asked))
	b = appendNumber(b, fieldLastView, uint64(m.Last.View))
	b = appendNumber(b, fieldLastSeq, uint64(m.Last.Seq))
	b = appendNumber(b, fieldMark, uint64(m.Mark))
	b = appendNumber(b, fieldCommit, uint64(m.Commit))
	b = appendNumber(b, fieldPromised, protowire.EncodeBool(m.Promised))
	b = appendNumber(b, fieldSlowDisk, protowire.EncodeBool(m.SlowDisk))
	b = appendNumber(b, fieldTooFar, protowire.EncodeBool(m.TooFar))
	b = appendNumber(b, fieldMatchedView, uint64(m.Matched.View))
	b = appendNumber(b, fieldMatchedSeq, uint64(m.Matched.Seq))
	for _, e := range m.Entries {
		b = appendRecord(b, fieldEntry, e.Effects, uint64(e.View), uint64(e.Seq), uint64(e.PrevView))
	}
	if m.NewView != nil {
		for _, member := range m.NewView.Members {
			b = appendRecord(b, fieldMember, []byte(member.Node), uint64(member.Incarnation), uint64(member.Since))
		}
		b = appendNumber(b, fieldProvisional, protowire.EncodeBool(m.NewView.Provisional))
	}
	return b
}

// appendRecord appends a field that holds some numbers, and then a body.
func appendRecord(b []byte, field protowire.Number, body []byte, numbers ...uint64) []byte {
	header := make([]byte, 0, 32)
	for _, n := range numbers {
		header = protowire.AppendVarint(header, n)
	}
	b = protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(len(header)+len(body)))
	return append(append(b, header...), body...)
}

// splitRecord fills in a record's numbers, and returns its body.
func splitRecord(b []byte, numbers []uint64) (body []byte, ok bool) {
	for i := range numbers {
		n, size := protowire.ConsumeVarint(b)
		if size < 0 {
			return nil, false
		}
		numbers[i], b = n, b[size:]
	}
	return b, true
}

func appendNumber(b []byte, field protowire.Number, n uint64) []byte {
	if n == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), n)
}

// decodeMessage reuses m.Entries, and keeps no reference to b.
func decodeMessage(b []byte, m *chain.Message) error {
	clear(m.Entries)
	*m = chain.Message{Entries: m.Entries[:0]}
	for len(b) > 0 {
		field, kind, size := protowire.ConsumeTag(b)
		if size < 0 {
			return errMalformed
		}
		b = b[size:]
		var number uint64
		switch kind {
		case protowire.VarintType:
			number, size = protowire.ConsumeVarint(b)
			setNumber(m, field, number)
		case protowire.Fixed64Type:
			number, size = protowire.ConsumeFixed64(b)
			setNumber(m, field, number)
		case protowire.BytesType:
			var value []byte
			if value, size = protowire.ConsumeBytes(b); size >= 0 && !setBytes(m, field, value) {
				return errMalformed
			}
		default:
			size = protowire.ConsumeFieldValue(field, kind, b)
		}
		if size < 0 {
			return errMalformed
		}
		b = b[size:]
	}
	if v := m.NewView; v != nil {
		if v.Chain, v.Number = m.Chain, m.View; len(v.Members) == 0 {
			return errMalformed
		}
	}
	return nil
}

func setNumber(m *chain.Message, field protowire.Number, n uint64) {
	switch field {
	case fieldKind:
		m.Kind = chain.Kind(n)
	case fieldChain:
		m.Chain = view.ChainID(n)
	case fieldFrom:
		m.From = view.Incarnation(n)
	case fieldTo:
		m.To = view.Incarnation(n)
	case fieldView:
		m.View = view.Number(n)
	case fieldID:
		m.ID = n
	case fieldAsked:
		m.Asked = chain.Time(n)
	case fieldLastView:
		m.Last.View = view.Number(n)
	case fieldLastSeq:
		m.Last.Seq = view.Seq(n)
	case fieldMark:
		m.Mark = view.Seq(n)
	case fieldCommit:
		m.Commit = view.Seq(n)
	case fieldPromised:
		m.Promised = n != 0
	case fieldSlowDisk:
		m.SlowDisk = n != 0
	case fieldTooFar:
		m.TooFar = n != 0
	case fieldMatchedView:
		m.Matched.View = view.Number(n)
	case fieldMatchedSeq:
		m.Matched.Seq = view.Seq(n)
	case fieldProvisional:
		newViewOf(m).Provisional = n != 0
	}
}

func newViewOf(m *chain.Message) *view.View {
	if m.NewView == nil {
		m.NewView = new(view.View)
	}
	return m.NewView
}

func setBytes(m *chain.Message, field protowire.Number, b []byte) bool {
	switch field {
	case fieldMember:
		return addMember(newViewOf(m), b)
	case fieldEntry:
		e, ok := decodeEntry(b)
		if n := len(m.Entries); !ok || n > 0 && e.Prev() != m.Entries[n-1].Position {
			return false
		}
		m.Entries = append(m.Entries, e)
	}
	return true
}

func decodeEntry(b []byte) (kv.Entry, bool) {
	var header [3]uint64
	b, ok := splitRecord(b, header[:])
	e := kv.Entry{Position: view.Position{View: view.Number(header[0]), Seq: view.Seq(header[1])}, PrevView: view.Number(header[2])}
	if len(b) > 0 {
		e.Effects = bytes.Clone(b)
	}
	return e, ok && e.Seq > 0 && e.Effects.Valid()
}

// addMember refuses a second member on one node.
func addMember(v *view.View, b []byte) bool {
	var header [2]uint64
	name, ok := splitRecord(b, header[:])
	node := string(name)
	if !ok || v.Names(node) || len(v.Members) == maxMembers {
		return false
	}
	v.Members = append(v.Members, view.Member{Node: node, Incarnation: view.Incarnation(header[0]), Since: view.Number(header[1])})
	return true
}
