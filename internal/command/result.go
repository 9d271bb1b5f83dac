package command

import "encoding/binary"

// result is a reply before it is encoded for a protocol, so a receipt can keep it for either.
// Every write has such a reply, and so has every read that REQUIRE accepts.
type result struct {
	kind   resultKind
	number int64
	text   []byte // in an array, a set or a map, the packed items
}

// resultKind's values are part of the disk format, in receipts.
type resultKind byte

const (
	resultNull resultKind = iota
	resultOK
	resultInt
	resultBulk
	resultStatus
	resultError
	resultArray
	resultSet
	// No receipt from before format 9 has these. Each but the first two has its RESP3 text.
	resultMap
	resultNullArray
	resultDouble
	resultBool
	resultBigNumber
	resultVerbatim

	resultPairs // an array of names and scores in turn, which RESP3 nests
)

var (
	null      = result{kind: resultNull}
	okay      = result{kind: resultOK}
	nullArray = result{kind: resultNullArray}
)

func integer[N int | int64](n N) result { return result{kind: resultInt, number: int64(n)} }

func boolean(b bool) result {
	if b {
		return integer(1)
	}
	return integer(0)
}

func bulk(text []byte) result { return result{kind: resultBulk, text: text} }

func bulkOrNull(text []byte, found bool) result {
	if !found {
		return null
	}
	return bulk(text)
}

func arrayOf(items ...result) result {
	array := result{kind: resultArray}
	for _, item := range items {
		array.add(item)
	}
	return array
}

// add appends an item to an array or a set.
func (r *result) add(item result) { r.text = item.pack(r.text) }

// encode appends the result as a client sees it.
func (r result) encode(out []byte, p Protocol) []byte {
	switch r.kind {
	case resultNull:
		return AppendNull(out, p)
	case resultOK:
		return append(out, "+OK\r\n"...)
	case resultInt:
		return AppendInt(out, r.number)
	case resultBulk:
		return AppendBulk(out, r.text)
	case resultStatus:
		return appendLine(out, '+', r.text)
	case resultError:
		return AppendError(out, string(r.text))
	case resultNullArray:
		return AppendNullArray(out, p)
	case resultArray, resultSet, resultMap:
		return r.encodeItems(out, p)
	case resultPairs:
		return r.encodePairs(out, p)
	default:
		return r.encodeScalar(out, p)
	}
}

// encodeScalar is for the kinds that RESP2 lacks.
func (r result) encodeScalar(out []byte, p Protocol) []byte {
	switch {
	case p == RESP2 && r.kind == resultBool:
		return boolean(r.text[0] == 't').encode(out, p)
	case p == RESP2 && r.kind == resultVerbatim:
		return AppendBulk(out, r.text[len("txt:"):])
	case p == RESP2:
		return AppendBulk(out, r.text)
	case r.kind == resultVerbatim:
		return append(append(appendNumber(out, '=', int64(len(r.text))), r.text...), "\r\n"...)
	case r.kind == resultBool:
		return appendLine(out, '#', r.text)
	case r.kind == resultDouble:
		return appendLine(out, ',', r.text)
	}
	return appendLine(out, '(', r.text)
}

func (r result) hasItems() bool {
	return r.kind == resultArray || r.kind == resultSet || r.kind == resultMap
}

func (r result) encodeHeader(out []byte, p Protocol) []byte {
	count := 0
	for rest := r.text; len(rest) > 0; count++ {
		_, rest = unpack(rest)
	}
	switch r.kind {
	case resultSet:
		return AppendSet(out, p, count)
	case resultMap:
		return AppendMap(out, p, count/2)
	}
	return AppendArray(out, count)
}

func (r result) encodeItems(out []byte, p Protocol) []byte {
	out = r.encodeHeader(out, p)
	for rest := r.text; len(rest) > 0; {
		var item result
		item, rest = unpack(rest)
		out = item.encode(out, p)
	}
	return out
}

func (r result) encodePairs(out []byte, p Protocol) []byte {
	if p == RESP2 {
		return r.encodeItems(out, p)
	}
	pairs := arrayOf()
	for rest := r.text; len(rest) > 0; {
		var name, score result
		name, rest = unpack(rest)
		score, rest = unpack(rest)
		pairs.add(arrayOf(name, score))
	}
	return pairs.encodeItems(out, p)
}

// pack appends the result as a receipt holds it.
func (r result) pack(out []byte) []byte {
	out = append(out, byte(r.kind))
	switch r.kind {
	case resultNull, resultOK:
		return out
	case resultInt:
		return binary.AppendVarint(out, r.number)
	default:
		return append(binary.AppendUvarint(out, uint64(len(r.text))), r.text...)
	}
}

// unpack undoes one pack.
func unpack(packed []byte) (r result, rest []byte) {
	r.kind, rest = resultKind(packed[0]), packed[1:]
	switch r.kind {
	case resultNull, resultOK:
		return r, rest
	case resultInt:
		number, n := binary.Varint(rest)
		return integer(number), rest[n:]
	default:
		size, n := binary.Uvarint(rest)
		r.text = rest[n:][:size]
		return r, rest[n:][size:]
	}
}
