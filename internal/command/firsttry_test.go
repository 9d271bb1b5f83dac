package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// hurried is the sink of a read's first try.
type hurried struct{}

func (hurried) Spill([]byte) bool { return false }
func (hurried) IsFar() bool       { return false }
func (hurried) MayTakeLong() bool { return false }

// keysMet counts the keys that are listed or read.
type keysMet struct {
	kv.Reader
	listed, read int
}

func (m *keysMet) Get(key, field []byte) ([]byte, bool) {
	m.read++
	return m.Reader.Get(key, field)
}

func (m *keysMet) Keys(from []byte, yield func([]byte) bool) {
	m.Reader.Keys(from, func(key []byte) bool {
		m.listed++
		return yield(key)
	})
}

func TestAnExportsFirstTryStopsOnceItHasOutgrownItsRoom(t *testing.T) {
	for keys, size := range map[int]int{50: 100_000, 20_000: 1} {
		d := newDB(t)
		for i := 0; i < keys; {
			words := []string{"MSET"}
			for range keys / 5 {
				words, i = append(words, fmt.Sprint("{t}", i), strings.Repeat("v", size)), i+1
			}
			d.do(words...)
		}
		var r Request
		if err := r.Parse(toArgs("TAGEXPORT", "{t}")); err != nil {
			t.Fatal(err)
		}
		r.SpillTo(hurried{})
		met := &keysMet{Reader: d.state}
		if r.Read(met, nil, RESP2, nil); met.read > 2 || met.listed > 10_000 {
			t.Errorf("of %d keys of %d bytes, it listed %d and read %d", keys, size, met.listed, met.read)
		}
	}
}
