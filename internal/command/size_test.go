package command

import (
	"bytes"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// countLost is a state whose count of keys damage has taken.
type countLost struct {
	kv.Reader
	met bool
}

func (c *countLost) Lost(key []byte) bool { return bytes.Equal(key, sizeKey) }

func (c *countLost) Get(key, field []byte) ([]byte, bool) {
	c.met = c.met || c.Lost(key)
	return c.Reader.Get(key, field)
}

func TestKeysAreCountedElsewhereWhileTheCountIsLost(t *testing.T) {
	d := newDB(t)
	d.do("MSET", "{p}a", "1", "{p}b", "2")
	for _, words := range [][]string{{"MSET", "{p}c", "3", "{p}d", "4"}, {"DEL", "{p}a"}} {
		state := &countLost{Reader: d.state}
		if err := d.request.Parse(toArgs(words...)); err != nil {
			t.Fatal(err)
		}
		effects, _ := d.request.Execute(state, kv.Turn{Time: d.now}, RESP2, nil)
		if d.state.Apply(effects); state.met {
			t.Errorf("%s has read the count", words[0])
		}
	}
	d.do("SET", "{p}e", "5")
	d.checkCounts()
}
