package view

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// Packed is an Assignment in the parts that change apart from each other. The parts that differ for each
// chain are binary. Those that many chains share are JSON, so a field that is added needs no code here.
type Packed struct {
	Chain    ChainID
	Number   Number
	Members  string
	Terms    string // the rest of the View
	Learners string
	Outline  string // empty if it has nothing
	Orders   string // the rest of the Assignment
}

// placeholder is packed as the one member of a chain that has gone, if a copy may yet return with another history (C9).
// A node of the first release of format 9 drops any copy of a gone chain that has no member. This release never unpacks it.
var placeholder = string(appendMembers(nil, Member{Node: "(gone)", Since: 1}))

func appendMembers(fields []byte, members ...Member) []byte {
	for _, m := range members {
		fields = binary.LittleEndian.AppendUint64(appendText(fields, m.Node), uint64(m.Incarnation))
		fields = binary.AppendUvarint(fields, uint64(m.Since))
	}
	return fields
}

func (e *Entry) packedMembers() fieldReader {
	if e.packed.Members == placeholder {
		return fieldReader{}
	}
	return fieldReader{rest: e.packed.Members}
}

// Pack returns the entry's parts.
func (e *Entry) Pack() Packed {
	if e.packed.Terms != "" {
		return e.packed
	}
	a := *e.Assignment()
	p := Packed{Chain: a.View.Chain, Number: a.View.Number}
	fields := appendMembers(make([]byte, 0, 256), a.View.Members...)
	p.Members, fields = string(fields), fields[:0]
	if a.Gone && p.Members == "" && (a.MayBeMissed() || slices.ContainsFunc(a.Gaps, func(g Gap) bool { return !g.GivenUp })) {
		p.Members = placeholder
	}
	for _, l := range a.Learners {
		fields = appendText(appendText(fields, l.Node), l.Source)
	}
	p.Learners = string(fields)
	if e.outline != plainOutline {
		p.Outline = asJSON(e.outline)
	}
	a.View.Chain, a.View.Number, a.View.Members = 0, 0, nil
	a.Learners, a.Holding, a.Recovering, a.Gaps = nil, Holding{}, false, nil
	p.Terms, p.Orders = asJSON(&a.View), asJSON(viewless{Assignment: &a})
	return p
}

// viewless hides an Assignment's View from JSON.
type viewless struct {
	*Assignment
	View struct{} `json:"view,omitzero"`
}

func asJSON(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // Our bug: an Assignment is plain data.
	}
	return string(text)
}

// Entry checks the binary parts, and returns an entry that holds them all.
// It is the chain's entry before, which may be nil, if that has the same.
func (p Packed) Entry(before *Entry) (*Entry, error) {
	if before != nil && before.packed == p {
		return before, nil
	}
	members, learners := fieldReader{rest: p.Members}, fieldReader{rest: p.Learners}
	checked := before != nil && before.packed.Members == p.Members
	for !checked && members.more() {
		members.member()
	}
	for learners.more() {
		learners.learner()
	}
	if members.cut || learners.cut || p.Terms == "" || p.Orders == "" {
		return nil, fmt.Errorf("chain %d of the map is incomplete", p.Chain)
	}
	e := &Entry{packed: p, outline: plainOutline}
	switch {
	case p.Outline == "":
	case before != nil && before.packed.Outline == p.Outline:
		e.outline = before.outline
	default:
		e.outline = new(Outline)
		return e, json.Unmarshal([]byte(p.Outline), e.outline)
	}
	return e, nil
}

func (e *Entry) unpack() *Assignment {
	p, a := &e.packed, &Assignment{Holding: e.outline.Holding, Recovering: e.outline.Recovering, Gaps: e.outline.Gaps}
	if err := errors.Join(json.Unmarshal([]byte(p.Orders), a), json.Unmarshal([]byte(p.Terms), &a.View)); err != nil {
		// To go on would be to act on another view than the one that was issued.
		panic(fmt.Sprintf("view: chain %d of the map is damaged: %v", p.Chain, err))
	}
	a.View.Chain, a.View.Number = p.Chain, p.Number
	for r := e.packedMembers(); r.more(); {
		a.View.Members = append(a.View.Members, r.member())
	}
	for r := (fieldReader{rest: p.Learners}); r.more(); {
		a.Learners = append(a.Learners, r.learner())
	}
	return a
}

func appendText(fields []byte, text string) []byte {
	return append(binary.AppendUvarint(fields, uint64(len(text))), text...)
}

// fieldReader reads a binary part. The texts that it returns share the part's memory.
type fieldReader struct {
	rest string
	cut  bool // the part ended inside a field
}

func (r *fieldReader) more() bool { return r.rest != "" }

func (r *fieldReader) member() Member {
	node := r.take(r.number())
	var incarnation [8]byte
	copy(incarnation[:], r.take(8))
	return Member{node, Incarnation(binary.LittleEndian.Uint64(incarnation[:])), Number(r.number())}
}

func (r *fieldReader) learner() Learner { return Learner{r.take(r.number()), r.take(r.number())} }

func (r *fieldReader) number() uint64 {
	if rest := r.rest; rest != "" && rest[0] < 0x80 { // Every node reads ten of these for each chain of a map.
		r.rest = rest[1:]
		return uint64(rest[0])
	}
	value, size := binary.Uvarint([]byte(r.rest[:min(len(r.rest), binary.MaxVarintLen64)]))
	if size <= 0 {
		r.rest, r.cut = "", true
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *fieldReader) take(size uint64) (field string) {
	if size > uint64(len(r.rest)) {
		r.rest, r.cut = "", true
		return ""
	}
	field, r.rest = r.rest[:size], r.rest[size:]
	return field
}
