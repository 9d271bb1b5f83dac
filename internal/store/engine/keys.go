package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Pebble's keys start with a section and then the chain. No table holds two sections, so that
// loading the records reads nothing else, and compacting request IDs rewrites no records.
//
//	'c' chain                      the chain's checkpoint
//	'i' chain key 0x00 0x01 field  a field of a request ID
//	'i' chain 0xff ...             a bundle of request IDs: see bundles.go
//	'p' chain key                  a key's record, or a stub
//	'r' chain key 0x00 0x01 field  a field of a key whose record is a stub
//
// Before 0x00 0x01, a zero byte in a key is written 0x00 0xff, which keeps the order of keys.
const (
	sectionCheckpoints = 'c'
	sectionIDs         = 'i'
	sectionRecords     = 'p'
	sectionRows        = 'r'

	prefixLen = 3
)

var keyTerminator = []byte{0x00, 0x01}

// HasRecord reports whether a key is of a space that is read often, and so has a record.
// Request IDs are written once and seldom found, so they are only rows.
func HasRecord(key []byte) bool { return key[0] <= kv.SpaceData }

func appendPrefix(dst []byte, section byte, chain view.ChainID) []byte {
	return append(dst, section, byte(chain>>8), byte(chain))
}

func prefix(section byte, chain view.ChainID) []byte { return appendPrefix(nil, section, chain) }

// prefixEnd is above all of the chain's keys in the section. There are fewer chains than a ChainID can number.
func prefixEnd(section byte, chain view.ChainID) []byte { return prefix(section, chain+1) }

func appendRecordKey(dst []byte, chain view.ChainID, key []byte) []byte {
	return append(appendPrefix(dst, sectionRecords, chain), key...)
}

// appendRow appends the Pebble key of a field. With no field, it is the lowest of the key's rows.
func appendRow(dst []byte, chain view.ChainID, key, field []byte) []byte {
	if HasRecord(key) {
		dst = appendPrefix(dst, sectionRows, chain)
	} else {
		dst = appendPrefix(dst, sectionIDs, chain)
	}
	for {
		zero := bytes.IndexByte(key, 0)
		if zero < 0 {
			return append(append(append(dst, key...), keyTerminator...), field...)
		}
		dst, key = append(append(dst, key[:zero+1]...), 0xff), key[zero+1:]
	}
}

// appendRowsEnd appends a bound above all the key's rows, and below the next key's.
func appendRowsEnd(dst []byte, chain view.ChainID, key []byte) []byte {
	dst = appendRow(dst, chain, key, nil)
	dst[len(dst)-1]++
	return dst
}

// splitRow undoes appendRow. It appends the key to dst; the field points into row.
func splitRow(dst, row []byte) (key, field []byte) {
	for row = row[prefixLen:]; ; {
		zero := bytes.IndexByte(row, 0)
		if row[zero+1] == keyTerminator[1] {
			return append(dst, row[:zero]...), row[zero+2:]
		}
		dst, row = append(dst, row[:zero+1]...), row[zero+2:]
	}
}

// comparer orders keys bytewise, and tells Pebble where a row's key ends. Its
// bloom filters then hold keys rather than rows, and serve a scan of one key too.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "picket.sections"
	c.Split = func(row []byte) int {
		if len(row) > prefixLen && row[0] != sectionRecords {
			if i := bytes.Index(row[prefixLen:], keyTerminator); i >= 0 {
				return prefixLen + i + len(keyTerminator)
			}
		}
		return len(row)
	}
	return &c
}()
