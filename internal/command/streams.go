package command

import (
	"cmp"
	"encoding/binary"
	"math"
	"sort"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// stream is a stream's header. Entries lie under consecutive numbers rather than under their IDs, which
// works because they leave only from the front. So an append, a trim or a step backwards is a plain lookup,
// and never a scan over what was deleted. Finding an ID takes a binary search.
type stream struct {
	x      *execution
	key    []byte
	stored header
	count  int
	first  uint64   // the oldest entry's number
	last   streamID // the highest ID ever added
}

func (x *execution) stream(c call) *stream { return x.streamOf(c.key(), x.expect(c.key(), typeStream)) }

func (x *execution) streamOf(key []byte, stored header) *stream {
	s := &stream{x: x, key: key, stored: stored}
	if body := s.stored.body; s.stored.exists() {
		body = body[len(body)-8-streamIDLen:]
		s.count, s.first, s.last = s.stored.count(), binary.BigEndian.Uint64(body), streamIDOf(body[8:])
	}
	return s
}

func (s *stream) save() {
	body := binary.AppendUvarint(make([]byte, 0, 32), uint64(s.count))
	body = s.last.append(binary.BigEndian.AppendUint64(body, s.first))
	s.x.putHeader(s.key, s.stored, header{keyType: typeStream, body: body})
}

// field returns the kv field of the i'th oldest entry, which is valid until the next call.
func (s *stream) field(i int) []byte {
	s.x.field = binary.BigEndian.AppendUint64(append(s.x.field[:0], byte(typeStream)), s.first+uint64(i))
	return s.x.field
}

func addsToStream(op kv.Op) bool {
	return op.Kind == kv.Put && op.Key[0] == kv.SpaceData && len(op.Field) > 0 && keyType(op.Field[0]) == typeStream
}

// noteEmptyCopy comes before an empty stream is copied to a key. It adds and trims an entry there, by which the feed shows it.
func (s *stream) noteEmptyCopy(to []byte) {
	s.x.change(kv.Put, to, s.field(-1), bulk(nil).pack(bulk(nil).pack(s.last.append(nil))))
	s.x.change(kv.Delete, to, s.field(-1), nil)
}

// entry returns the i'th oldest. After a failure it returns one that is empty.
func (s *stream) entry(i int) streamEntry {
	stored, found := s.x.get(s.key, s.field(i))
	if !found {
		return make(streamEntry, streamIDLen)
	}
	return stored
}

// before counts the entries whose IDs are lower.
func (s *stream) before(id streamID) int {
	if s.last.compare(id) < 0 {
		return s.count
	} else if s.count == 0 || s.entry(0).id().compare(id) >= 0 {
		return 0
	}
	return sort.Search(s.count, func(i int) bool { return s.entry(i).id().compare(id) >= 0 })
}

// streamEntry is an ID, and then names and values as packed results.
type streamEntry []byte

func (e streamEntry) id() streamID { return streamIDOf(e) }

func (e streamEntry) words() result { return result{kind: resultArray, text: e[streamIDLen:]} }

type streamID struct{ ms, seq uint64 }

const streamIDLen = 16

var maxStreamID = streamID{math.MaxUint64, math.MaxUint64}

func streamIDOf(b []byte) streamID {
	return streamID{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}
}

func (id streamID) append(out []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, id.ms), id.seq)
}

func (id streamID) text() []byte {
	return strconv.AppendUint(append(strconv.AppendUint(make([]byte, 0, 24), id.ms, 10), '-'), id.seq, 10)
}

func (id streamID) compare(other streamID) int {
	return cmp.Or(cmp.Compare(id.ms, other.ms), cmp.Compare(id.seq, other.seq))
}

func (id streamID) next() streamID {
	if id.seq++; id.seq == 0 {
		id.ms++
	}
	return id
}

func (id streamID) previous() streamID {
	if id.seq--; id.seq == math.MaxUint64 {
		id.ms--
	}
	return id
}

// streamID parses "ms-seq", or "ms" alone, which stands for the given seq.
func (x *execution) streamID(text string, seq uint64) streamID {
	msText, seqText, hasSeq := strings.Cut(text, "-")
	ms, err := strconv.ParseUint(msText, 10, 64)
	if hasSeq && err == nil {
		seq, err = strconv.ParseUint(seqText, 10, 64)
	}
	if err != nil {
		x.fail(errStreamID)
	}
	return streamID{ms, seq}
}

func xlen(x *execution, c call) result { return integer(x.stream(c).count) }

func xadd(x *execution, c call) result {
	options, rest := x.parseTrimming(c.args[1:], true)
	if len(rest) == 0 {
		x.fail(WrongArity("xadd"))
		return null
	}
	// The chain's time may step back, in which case IDs go on from the last.
	id, chooseSeq, words := streamID{ms: uint64(max(0, x.now()))}, true, rest[1:]
	chooseTime := Is(rest[0], "*")
	if !chooseTime {
		var text string
		if text, chooseSeq = strings.CutSuffix(string(rest[0]), "-*"); chooseSeq {
			text += "-0"
		}
		id = x.streamID(text, 0)
	}
	if options.check(x); len(words) == 0 || len(words)%2 != 0 {
		x.fail(WrongArity("xadd"))
	} else if !chooseSeq && id == (streamID{}) {
		x.fail(errStreamIDZero)
	}

	s := x.stream(c)
	switch {
	case options.mustExist && !s.stored.exists():
		return null
	case s.last == maxStreamID:
		x.fail(errStreamExhausted)
	case id.compare(s.last) > 0:
	case chooseTime, chooseSeq && s.last.next().ms == id.ms && s.last.ms == id.ms:
		id = s.last.next()
	default:
		x.fail(errStreamIDTooLow)
	}
	entry := id.append(x.value[:0])
	for _, word := range words {
		entry = bulk(word).pack(entry)
	}
	if x.value = entry; len(entry) > MaxValue {
		x.fail(errEntryTooLong)
	}
	x.change(kv.Put, s.key, s.field(s.count), entry)
	s.count, s.last = s.count+1, id
	s.trim(options)
	s.save()
	return bulk(id.text())
}

func xtrim(x *execution, c call) result {
	options, _ := x.parseTrimming(c.args[1:], false)
	if !options.byLength && !options.byID && options.limit <= 0 {
		x.fail(errNoStrategy)
	}
	options.check(x)
	s := x.stream(c)
	removed := s.trim(options)
	if removed > 0 {
		s.save()
	}
	return integer(removed)
}

// trimming is the options of XADD and XTRIM.
type trimming struct {
	byLength, byID bool
	maxLength      int64
	minID          streamID
	roughly        bool
	limit          int64 // 0 for none, and -1 if it was not given
	mustExist      bool
}

// defaultTrimLimit is how many entries a rough trim removes at most, as in Redis.
const defaultTrimLimit = 10_000

// parseTrimming returns the words from XADD's ID on.
func (x *execution) parseTrimming(words [][]byte, adding bool) (t trimming, rest [][]byte) {
	for t.limit = -1; len(words) > 0; words = words[1:] {
		switch option := words[0]; {
		case len(words) > 1 && (Is(option, "maxlen") || Is(option, "minid")):
			if t.byLength || t.byID {
				x.fail(errTwoStrategies)
			}
			if words = words[1:]; len(words) > 1 && (Is(words[0], "~") || Is(words[0], "=")) {
				t.roughly, words = Is(words[0], "~"), words[1:]
			}
			if Is(option, "minid") {
				t.byID, t.minID = true, x.streamID(string(words[0]), 0)
			} else if t.byLength, t.maxLength = true, x.integer(words[0], errNotInteger); t.maxLength < 0 {
				x.fail(errNegativeMaxLength)
			}
		case len(words) > 1 && Is(option, "limit"):
			words = words[1:]
			if t.limit = x.integer(words[0], errNotInteger); t.limit < 0 {
				x.fail(errNegativeTrimLimit)
			}
		case adding && Is(option, "nomkstream"):
			t.mustExist = true
		case adding:
			return t, words
		default:
			x.fail(errSyntax)
		}
	}
	return t, nil
}

// trims reports whether an XADD may remove entries.
func trims(c call) bool {
	var x execution // The run will meet any error again.
	options, _ := x.parseTrimming(c.args[1:], true)
	return options.byLength || options.byID
}

// check comes after XADD has parsed its ID, to keep to the order of Redis's errors.
func (t trimming) check(x *execution) {
	if t.limit > 0 && !t.byLength && !t.byID {
		x.fail(errLimitAlone)
	} else if t.limit >= 0 && !t.roughly {
		x.fail(errLimitNotRough)
	}
}

// trim returns how many entries it has removed. The caller must save.
func (s *stream) trim(t trimming) (removed int) {
	if t.byLength {
		removed = int(max(0, int64(s.count)-t.maxLength))
	} else if t.byID {
		removed = s.before(t.minID)
	}
	if t.roughly && t.limit < 0 {
		removed = min(removed, defaultTrimLimit)
	} else if t.limit > 0 {
		removed = min(removed, int(t.limit))
	}
	for i := 0; i < removed && s.x.err == nil; i++ {
		s.x.change(kv.Delete, s.key, s.field(i), nil)
	}
	s.first, s.count = s.first+uint64(removed), s.count-removed
	return removed
}

func xrange(x *execution, c call, p Protocol, out []byte) []byte {
	return x.appendRange(out, p, c, c.args[1], c.args[2], false)
}

func xrevrange(x *execution, c call, p Protocol, out []byte) []byte {
	return x.appendRange(out, p, c, c.args[2], c.args[1], true)
}

func (x *execution) appendRange(out []byte, p Protocol, c call, low, high []byte, backwards bool) []byte {
	start, exclusive := x.rangeBound(low, 0)
	if exclusive && start == maxStreamID {
		x.fail(errRangeStart)
	} else if exclusive {
		start = start.next()
	}
	end, exclusive := x.rangeBound(high, math.MaxUint64)
	if exclusive && end == (streamID{}) {
		x.fail(errRangeEnd)
	} else if exclusive {
		end = end.previous()
	}
	most := int64(math.MaxInt64)
	for options := c.args[3:]; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !Is(options[0], "count") {
			x.fail(errSyntax)
			break
		}
		most = x.integer(options[1], errNotInteger)
	}

	s := x.stream(c)
	if s.stored.exists() && most <= 0 {
		return AppendNullArray(out, p)
	}
	from, to := s.before(start), s.count
	if end != maxStreamID {
		to = s.before(end.next())
	}
	n := max(0, min(to-from, int(most)))
	if backwards {
		return s.appendEntries(out, p, to-1, -1, n)
	}
	return s.appendEntries(out, p, from, 1, n)
}

// appendEntries appends an array of n entries, which lie step apart.
func (s *stream) appendEntries(out []byte, p Protocol, first, step, n int) []byte {
	out = AppendArray(out, n)
	for i := range n {
		entry := s.entry(first + i*step)
		if len(entry) == streamIDLen { // The read has failed, or its state has given up on it.
			break
		}
		out = s.x.spill(entry.words().encode(AppendBulk(AppendArray(out, 2), entry.id().text()), p))
	}
	return out
}

func (x *execution) rangeBound(word []byte, seq uint64) (id streamID, exclusive bool) {
	switch text, exclusive := strings.CutPrefix(string(word), "("); {
	case text == "-" && !exclusive:
		return streamID{}, false
	case text == "+" && !exclusive:
		return maxStreamID, false
	default:
		return x.streamID(text, seq), exclusive
	}
}
