package disk

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Some small files say what only this node knows, so no peer can mend them. Such a file has its
// contents twice, on separate pages: checksum (4), size (4), JSON, zeros to the end of the page.
const pageSize, copyHeaderLen = 4096, 8

// WriteTwice is WriteJSON for such a file.
func WriteTwice(disk vfs.FS, path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	one := make([]byte, (copyHeaderLen+len(text)+pageSize-1)/pageSize*pageSize)
	binary.BigEndian.PutUint32(one, crc32.ChecksumIEEE(text))
	binary.BigEndian.PutUint32(one[4:], uint32(len(text)))
	copy(one[copyHeaderLen:], text)
	return ReplaceFile(disk, path, slices.Repeat(one, 2))
}

// ReadEither reads a good copy of what WriteTwice wrote. It returns ErrDamaged if there is none.
func ReadEither(disk vfs.FS, path string, value any) error {
	data, err := ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return Damaged("%s is missing", path)
	} else if err != nil {
		return err
	}
	for _, one := range [][]byte{data, data[len(data)/2:]} {
		if len(one) < copyHeaderLen {
			continue
		}
		size, text := int(binary.BigEndian.Uint32(one[4:])), one[copyHeaderLen:]
		if size > 0 && size <= len(text) && crc32.ChecksumIEEE(text[:size]) == binary.BigEndian.Uint32(one) {
			return json.Unmarshal(text[:size], value)
		}
	}
	return Damaged("both copies in %s are bad", path)
}
