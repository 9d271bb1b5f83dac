package command

import "github.com/tallow-arcade/picket/internal/model/kv"

// inReplayOrder shows an entry's Ops in an order in which no hash, set or sorted set is ever empty, unless it really was.
//
// An entry leaves out the Ops that it overwrote, so the member that kept a key alive may be added only after
// the others' removal. A reader would drop the key in between, and its deadline with it.
func inReplayOrder(effects kv.Batch, show func(kv.Op)) {
	var timed []*removals
	byKey := map[string]*removals{}
	for op := range effects.Ops() {
		if op.Kind == kv.Put && op.Key[0] == kv.SpaceData && len(op.Field) == 0 && op.Value[0]&timedBit != 0 && byKey[string(op.Key)] == nil {
			timed = append(timed, &removals{places: map[string]int{}})
			byKey[string(op.Key)] = timed[len(timed)-1]
		}
	}
	for op := range effects.Ops() {
		if held := byKey[string(op.Key)]; held != nil {
			held.take(op, show)
		} else {
			show(op)
		}
	}
	for _, held := range timed {
		held.release(show)
	}
}

// removals are the Ops that take members from one key, and have been held back.
type removals struct {
	of     keyType
	ops    []kv.Op
	places map[string]int // in ops, by field, of those that are still to be shown
}

// take shows the key's next Op after the removals that must come first, or holds it back too.
func (r *removals) take(op kv.Op, show func(kv.Op)) {
	is := typeNone // what the Op shows the key to be
	switch {
	case len(op.Field) > 0 && (op.Field[0] <= fieldDeadline || isIndex(op.Field)):
		show(op)
		return
	case len(op.Field) > 0:
		is = keyType(op.Field[0])
	case op.Kind == kv.Put:
		is = parseKind(op.Value[0], true).keyType
	}
	if is != r.of {
		r.release(show)
		r.of = is
	}
	if place, held := r.places[string(op.Field)]; held { // A restore joins entries, so a member may come back.
		show(r.ops[place])
		delete(r.places, string(op.Field))
	}
	if op.Kind == kv.Delete && is.hasNamedMembers() {
		r.places[string(op.Field)], r.ops = len(r.ops), append(r.ops, op)
	} else {
		show(op)
	}
}

func (r *removals) release(show func(kv.Op)) {
	for i, op := range r.ops {
		if place, held := r.places[string(op.Field)]; held && place == i {
			show(op)
			delete(r.places, string(op.Field))
		}
	}
	r.ops = r.ops[:0]
}
