package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/view"
)

// Pebble's keys start with the chain, so that one span holds all of a chain
// and can be replaced in one step:
//
//	chain 'c'                      the checkpoint
//	chain 'r' key 0x00 0x01 field  a row of the state
//
// A zero byte in a key is written 0x00 0xff, which keeps the order of keys.
const (
	tagStart      = 0x00
	tagCheckpoint = 'c'
	tagRow        = 'r'
	tagEnd        = 0xff

	prefixLen = 3
)

var keyTerminator = []byte{0x00, 0x01}

func appendPrefix(dst []byte, chain view.ChainID, tag byte) []byte {
	return append(dst, byte(chain>>8), byte(chain), tag)
}

func prefix(chain view.ChainID, tag byte) []byte { return appendPrefix(nil, chain, tag) }

// appendRow appends the Pebble key of a field. With no field, it is the lowest of the key's rows.
func appendRow(dst []byte, chain view.ChainID, key, field []byte) []byte {
	dst = appendPrefix(dst, chain, tagRow)
	for {
		zero := bytes.IndexByte(key, 0)
		if zero < 0 {
			return append(append(append(dst, key...), keyTerminator...), field...)
		}
		dst, key = append(append(dst, key[:zero+1]...), 0xff), key[zero+1:]
	}
}

// appendKeyEnd appends a bound above all the key's rows, and below the next key's.
func appendKeyEnd(dst []byte, chain view.ChainID, key []byte) []byte {
	dst = appendRow(dst, chain, key, nil)
	dst[len(dst)-1]++
	return dst
}

func spaceStart(chain view.ChainID, space byte) []byte { return append(prefix(chain, tagRow), space) }

// comparer orders keys bytewise, and tells Pebble where a row's key ends. Its
// bloom filters then hold keys rather than rows, and serve a scan of one key too.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "picket.rows"
	c.Split = func(row []byte) int {
		if len(row) > prefixLen {
			if i := bytes.Index(row[prefixLen:], keyTerminator); i >= 0 {
				return prefixLen + i + len(keyTerminator)
			}
		}
		return len(row)
	}
	return &c
}()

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

const positionLen = 16

func appendPosition(dst []byte, p view.Position) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(p.View)), uint64(p.Seq))
}

func parsePosition(b []byte) view.Position {
	return view.Position{View: view.Number(binary.BigEndian.Uint64(b)), Seq: view.Seq(binary.BigEndian.Uint64(b[8:]))}
}
