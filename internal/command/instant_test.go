package command

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// overtaken is a state as weak as a kv.Reading may be: a write is applied just before it lists keys.
type overtaken struct {
	before, after kv.Reader
	listed        bool
	met           map[string]kv.Reader
}

func (o *overtaken) source(key []byte) kv.Reader {
	if o.met[string(key)] == nil {
		if o.met[string(key)] = o.before; o.listed {
			o.met[string(key)] = o.after
		}
	}
	return o.met[string(key)]
}

func (o *overtaken) Get(key, field []byte) ([]byte, bool) { return o.source(key).Get(key, field) }

func (o *overtaken) FirstByte(key, field []byte) (byte, bool) {
	return o.source(key).FirstByte(key, field)
}

func (o *overtaken) Fields(key, from []byte, yield func(field, value []byte) bool) {
	o.source(key).Fields(key, from, yield)
}

func (o *overtaken) Keys(from []byte, yield func(key []byte) bool) {
	o.listed = true
	o.after.Keys(from, yield)
}

func TestAnExportIsOfOneInstantThoughAWriteOvertakesIt(t *testing.T) {
	before, after := newDB(t), newDB(t)
	before.say("MSET {t}name old {t}alias old")
	after.say("MSET {t}name new {t}alias new")
	var r Request
	if err := r.Parse(toArgs("TAGEXPORT", "{t}name")); err != nil {
		t.Fatal(err)
	}
	clock := doubtingClock{now: after.now}
	want := string(r.Read(after.state, clock, RESP2, nil))
	state := &overtaken{before: before.state, after: after.state, met: map[string]kv.Reader{}}
	if got := string(r.Read(state, clock, RESP2, nil)); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// MeetTogether lets the write overtake the reading just afterwards.
func (o *overtaken) MeetTogether(keys [][]byte) {
	for _, key := range keys {
		o.source(key)
	}
	o.listed = true
}

func TestACountHasNoOverdueKeyThoughAWriteOvertakesIt(t *testing.T) {
	with, without := newDB(t), newDB(t)
	with.say("SET due 1 PX 100")
	for name, state := range map[string]*overtaken{
		"its deletion":      {before: with.state, after: without.state},
		"its late creation": {before: without.state, after: with.state},
	} {
		state.met = map[string]kv.Reader{}
		size, err := UnexpiredSize(state, doubtingClock{now: with.now + 200}, view.Range{Last: view.SlotCount - 1})
		if !state.listed || size != 0 && err != ErrOverdue {
			t.Errorf("amid %s: %d, %v", name, size, err)
		}
	}
}
