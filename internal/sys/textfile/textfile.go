// Package textfile reads the files that people save with an editor: users, keys and certificates.
package textfile

import (
	"io"
	"os"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decoded returns text as UTF-8, going by its byte order mark if it has one.
func Decoded(text io.Reader) io.Reader {
	return transform.NewReader(text, unicode.BOMOverride(transform.Nop))
}

var (
	lineEnd = regexp.MustCompile(`\r\n?`)
	margin  = regexp.MustCompile(`(?m)^[\t\p{Zs}\x{FEFF}]+|[\t\p{Zs}]+$`) // Files that were joined have a mark at the start of each.
)

// Read returns a file as UTF-8, with plain line ends, and no spaces around its lines.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(Decoded(file))
	return margin.ReplaceAll(lineEnd.ReplaceAll(text, []byte("\n")), nil), err
}
