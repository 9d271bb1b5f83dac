package command

import (
	"bytes"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func rename(x *execution, c call) result {
	x.move(c.keys[0], c.keys[1], true)
	return okay
}

func renamenx(x *execution, c call) result { return boolean(x.move(c.keys[0], c.keys[1], false)) }

func (x *execution) move(from, to []byte, replace bool) bool {
	source := x.header(from)
	if !source.exists() {
		x.fail(errNoSuchKey)
	}
	moved := !bytes.Equal(from, to) && x.copyKey(from, to, replace)
	if moved {
		x.remove(from, source)
	}
	return moved
}

func copyCommand(x *execution, c call) result {
	replace, db := false, int64(0)
	for options := c.args[2:]; len(options) > 0; options = options[1:] {
		switch {
		case Is(options[0], "replace"):
			replace = true
		case Is(options[0], "db") && len(options) > 1:
			options = options[1:]
			db = x.integer(options[0], errNotInteger)
		default:
			x.fail(errSyntax)
		}
	}
	if db != 0 {
		x.fail(errCopyToDatabase)
	} else if bytes.Equal(c.keys[0], c.keys[1]) {
		x.fail(errSameObject)
	}
	return boolean(x.copyKey(c.keys[0], c.keys[1], replace))
}

// copyKey reports whether it did. A key's name is part of its kv key, so every member and deadline is written again.
func (x *execution) copyKey(from, to []byte, replace bool) bool {
	source, old := x.header(from), x.kind(to)
	if !source.exists() || old.exists() && !replace {
		return false
	}
	if old.exists() {
		x.remove(to, old)
	}
	if source.keyType == typeStream && source.count() == 0 {
		x.streamOf(from, source).noteEmptyCopy(to)
	}
	x.putHeader(to, header{}, header{keyType: source.keyType, body: source.body})
	var fields kv.Batch // They cannot be written while they are being read.
	x.state.Fields(from, []byte{fieldDeadline}, func(field, value []byte) bool {
		x.countRead(len(field) + len(value))
		if fields.Add(kv.Op{Kind: kv.Put, Key: to, Field: field, Value: value}); len(fields) > maxEffects+maxSpared {
			x.fail(errWritesTooMuch)
		}
		return x.err == nil
	})
	members := 0
	for op := range fields.Ops() {
		if op.Field[0] != fieldDeadline {
			x.spare(rankingBytes(op))
			x.change(kv.Put, to, op.Field, op.Value)
			members++
		}
	}
	if source.keyType == typeHash && members != source.count() {
		x.recountAgain()
	}
	for op := range fields.Ops() {
		if member := op.Field[1:]; op.Field[0] == fieldDeadline && len(member) == 0 {
			x.setDeadline(to, nil, parseTime(op.Value))
		} else if op.Field[0] == fieldDeadline {
			x.setDeadline(to, member, parseTime(op.Value))
		}
	}
	return true
}

// rankingBytes is what a row takes for a sorted set's order. A copy is spared those, so that it holds as many members as a plain set's.
func rankingBytes(row kv.Op) int {
	if isIndex(row.Field) {
		return len(row.Key) + len(row.Field) + len(row.Value)
	} else if keyType(row.Field[0]) == typeSorted {
		return len(row.Value)
	}
	return 0
}

func moveCommand(x *execution, _ call) result {
	x.fail(errMove)
	return null
}

// object knows nothing of Redis's compact encodings, so it names the general one of each type.
func object(x *execution, c call) result {
	h, asked := x.header(c.key()), c.args[0]
	switch {
	case Is(asked, "idletime"), Is(asked, "freq"):
		x.fail(errNotTracked)
	case !Is(asked, "encoding") && !Is(asked, "refcount"):
		x.fail(UnknownSubcommand("object", asked))
	case !h.exists():
	case Is(asked, "refcount"):
		return integer(1)
	default:
		return bulk([]byte(h.keyType.info().encoding))
	}
	return null
}
