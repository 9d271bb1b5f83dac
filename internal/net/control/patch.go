package control

import (
	"encoding/binary"
	"errors"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A patch has the changed parts of some chains' entries. For each chain it gives the ID, which parts follow, and those parts.
// A number is a varint, and a text follows its length. Many chains have the same terms and orders, so each of those is
// spelled out once, after a 0, and from then on is named by its place among the spelled ones, counting from 1.

// parts is a set of the parts of a view.Packed.
type parts uint64

const (
	viewPart    parts = 1 << iota // Number, Members and Terms
	outlinePart                   // Outline
	ordersPart                    // Learners and Orders
)

type patchWriter struct {
	bytes   []byte
	spelled map[string]uint64
}

func (w *patchWriter) add(id view.ChainID, changed parts, p view.Packed) {
	w.number(uint64(id))
	w.number(uint64(changed))
	if changed&viewPart != 0 {
		w.number(uint64(p.Number))
		w.text(p.Members)
		w.sharedText(p.Terms)
	}
	if changed&outlinePart != 0 {
		w.text(p.Outline)
	}
	if changed&ordersPart != 0 {
		w.text(p.Learners)
		w.sharedText(p.Orders)
	}
}

func (w *patchWriter) number(n uint64) { w.bytes = binary.AppendUvarint(w.bytes, n) }

func (w *patchWriter) text(text string) {
	w.number(uint64(len(text)))
	w.bytes = append(w.bytes, text...)
}

func (w *patchWriter) sharedText(text string) {
	place := w.spelled[text]
	w.number(place)
	if place > 0 {
		return
	}
	w.text(text)
	if w.spelled == nil {
		w.spelled = map[string]uint64{}
	}
	w.spelled[text] = uint64(len(w.spelled) + 1)
}

var errBadPatch = errors.New("its update of the map is malformed")

// applyPatch replaces the entries that a patch changes. They keep none of its memory.
func applyPatch(chains []*view.Entry, patch []byte) (err error) {
	for r := (patchReader{rest: patch}); len(r.rest) > 0; {
		id, changed := r.number(), parts(r.number())
		if id >= uint64(len(chains)) {
			return errBadPatch
		}
		p := view.Packed{Chain: view.ChainID(id)}
		if chains[id] != nil {
			p = chains[id].Pack()
		}
		if changed&viewPart != 0 {
			p.Number, p.Members, p.Terms = view.Number(r.number()), r.text(), r.sharedText()
		}
		if changed&outlinePart != 0 {
			p.Outline = r.text()
		}
		if changed&ordersPart != 0 {
			p.Learners, p.Orders = r.text(), r.sharedText()
		}
		if r.malformed {
			return errBadPatch
		}
		if chains[id], err = p.Entry(chains[id]); err != nil {
			return err
		}
	}
	return nil
}

type patchReader struct {
	rest      []byte
	spelled   []string
	malformed bool
}

func (r *patchReader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.malformed = true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *patchReader) text() (text string) {
	size := r.number()
	if size > uint64(len(r.rest)) {
		r.malformed = true
		return ""
	}
	text, r.rest = string(r.rest[:size]), r.rest[size:]
	return text
}

func (r *patchReader) sharedText() string {
	place := r.number()
	if place == 0 {
		r.spelled = append(r.spelled, r.text())
		place = uint64(len(r.spelled))
	}
	if place > uint64(len(r.spelled)) {
		r.malformed = true
		return ""
	}
	return r.spelled[place-1]
}
