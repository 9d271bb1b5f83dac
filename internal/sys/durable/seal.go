package durable

import (
	"bytes"
	"errors"
	"hash/crc32"
)

// ErrAltered says that a file no longer matches its checksum.
var ErrAltered = errors.New("it does not match its checksum")

const sealBytes = 32

// Seal appends a checksum to JSON, so that a flipped bit is not taken for another number. It is written as spaces
// and tabs: a release that knows no seals then reads the file as before, and leaves no stale seal when it rewrites it.
func Seal(json []byte) []byte {
	sum := crc32.ChecksumIEEE(json)
	for bit := range sealBytes {
		json = append(json, " \t"[sum>>bit&1])
	}
	return json
}

// CheckSeal passes JSON that has no seal.
func CheckSeal(file []byte) error {
	end := len(file) - sealBytes
	if end < 0 || len(bytes.Trim(file[end:], " \t")) > 0 || bytes.Equal(Seal(bytes.Clone(file[:end])), file) {
		return nil
	}
	return ErrAltered
}
