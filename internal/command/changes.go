package command

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// changeList shows Ops to a client, as the Redis commands that would have the same effect.
// Each says what a value ends up as, so INCRBY shows as SET. The feed and TAGEXPORT both use it.
type changeList struct {
	out   []byte
	count int
	// deadlines come last, since a command can give one only to what exists.
	// Only the newest of each counts, and none from before its key was cleared: a restore joins many entries into one.
	deadlines kv.Batch
	newest    map[string]map[string]int // which of them that is, from 1, by key and field
	held      int
	trimmed   map[string]bool         // streams
	wholeKeys bool                    // the Ops are all of each key, rather than a change to it
	afterEach func(out []byte) []byte // may take the finished commands away

	// The last command has no header yet, since it may get more members.
	name        string
	key         []byte
	start, args int
}

// maxMergedBytes keeps a command short enough to be sent back as a request.
const maxMergedBytes = 64 << 10

// add shows an Op, unless it is only the store's own bookkeeping.
func (l *changeList) add(op kv.Op) {
	if op.Key[0] == kv.SpaceIDList && op.Kind == kv.Clear {
		l.command("TAGERASE", inBraces(op.Key[1:]))
	}
	if op.Key[0] != kv.SpaceData {
		return
	}
	switch key := op.Key[keyPrefixLen:]; {
	case op.Kind == kv.Clear:
		l.command("DEL", key)
		delete(l.newest, string(op.Key))
	case len(op.Field) > 0 && op.Field[0] == fieldDeadline:
		l.holdDeadline(op)
	case len(op.Field) > 0:
		l.addMember(key, op)
	case op.Kind == kv.Put:
		l.addHeader(key, parseHeader(op.Value, true))
	}
}

func (l *changeList) addHeader(key []byte, h header) {
	switch {
	case h.keyType == typeString && h.timed && !l.wholeKeys:
		l.command("SET", key, h.body, []byte("KEEPTTL"))
	case h.keyType == typeString:
		l.command("SET", key, h.body)
	case h.keyType != typeStream:
	case l.trimmed[string(key)]:
		l.command("XTRIM", key, []byte("MAXLEN"), strconv.AppendInt(nil, int64(h.count()), 10))
	case h.count() == 0 && l.wholeKeys: // Only a stream can exist and be empty.
		last := streamIDOf(h.body[len(h.body)-streamIDLen:])
		l.command("XADD", key, []byte("MAXLEN"), []byte("0"), last.text(), nil, nil)
	}
}

func (l *changeList) addMember(key []byte, op kv.Op) {
	switch t, put := keyType(op.Field[0]), op.Kind == kv.Put; {
	case t.hasNamedMembers() && put:
		l.members(t.info().put, key, t.info().putArgs(op.Field[memberPrefixLen:], op.Value)...)
	case t.hasNamedMembers():
		l.members(t.info().remove, key, op.Field[memberPrefixLen:])
	case t == typeStream && put:
		entry := streamEntry(op.Value)
		l.command("XADD", key, entry.id().text())
		for packed := entry.words().text; len(packed) > 0; {
			var word result
			word, packed = unpack(packed)
			l.words(word.text)
		}
	case t == typeStream: // The header follows, with the length that is left.
		if l.trimmed == nil {
			l.trimmed = map[string]bool{}
		}
		l.trimmed[string(key)] = true
	}
}

func (l *changeList) holdDeadline(op kv.Op) {
	if l.held++; !l.wholeKeys {
		if l.newest == nil {
			l.newest = map[string]map[string]int{}
		}
		if l.newest[string(op.Key)] == nil {
			l.newest[string(op.Key)] = map[string]int{}
		}
		l.newest[string(op.Key)][string(op.Field)] = l.held
	}
	l.deadlines.Add(op)
}

func (l *changeList) addDeadline(op kv.Op) {
	name, args := "PERSIST", [][]byte(nil)
	if op.Kind == kv.Put {
		name, args = "PEXPIREAT", [][]byte{strconv.AppendInt(nil, int64(parseTime(op.Value)), 10)}
	}
	if member := op.Field[1:]; len(member) > 0 {
		name, args = "H"+name, append(args, []byte("FIELDS"), []byte("1"), member[memberPrefixLen:])
	}
	l.command(name, op.Key[keyPrefixLen:], args...)
}

func (l *changeList) command(name string, key []byte, args ...[]byte) {
	l.endCommand()
	l.name, l.key, l.start = name, append(l.key[:0], key...), len(l.out)
	l.words([]byte(name), key)
	l.words(args...)
}

// members adds to the last command if that does the same to the same key, and otherwise starts one.
func (l *changeList) members(name string, key []byte, args ...[]byte) {
	if name != l.name || !bytes.Equal(key, l.key) || len(l.out)-l.start > maxMergedBytes {
		l.command(name, key)
	}
	l.words(args...)
}

func (l *changeList) words(words ...[]byte) {
	for _, word := range words {
		l.out, l.args = AppendBulk(l.out, word), l.args+1
	}
}

func (l *changeList) endCommand() {
	if l.args > 0 {
		l.out = slices.Insert(l.out, l.start, AppendArray(nil, l.args)...)
		if l.count, l.args = l.count+1, 0; l.afterEach != nil {
			l.out = l.afterEach(l.out)
		}
	}
}

// finish makes an array of the commands, the first of which is at start.
func (l *changeList) finish(start int) []byte {
	n := 0
	for op := range l.deadlines.Ops() {
		if n++; l.wholeKeys || l.newest[string(op.Key)][string(op.Field)] == n {
			l.addDeadline(op)
		}
	}
	l.endCommand()
	return slices.Insert(l.out, start, AppendArray(nil, l.count)...)
}
