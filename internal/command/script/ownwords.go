package script

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// An error that is stored where no erasure reaches it must quote no data. So with Invocation.OwnWordsOnly it keeps
// what is written in the code, or else a command's refusal, and ends in dots where anything else begins.

// maxPieces is how many of the code's strings an error may be joined from. Many short ones could spell anything.
const maxPieces = 3

// errorStart is what the machine puts before a script's words.
var errorStart = regexp.MustCompile(`^(ERR )?(` + chunkName + `:\d+: )?`)

// ownWords takes the text with which a run has failed.
func (m *machine) ownWords(text string) string {
	if !m.in.OwnWordsOnly {
		return text
	}
	kept := len(errorStart.FindString(text))
	if m.refusal != "" && strings.HasPrefix(text, m.refusal) {
		kept = len(m.refusal)
	} else {
		kept = max(kept+joinedLength(m.program.proto, text[kept:]), joinedLength(m.program.proto, text))
	}
	switch kept {
	case len(text):
		return text
	case 0:
		return "ERR ..."
	}
	return text[:kept] + "..."
}

// joinedLength returns how much of the text's start is made of the code's strings.
func joinedLength(code *lua.FunctionProto, text string) (length int) {
	for range maxPieces {
		length += longestString(code, text[length:])
	}
	return length
}

// longestString returns the length of the longest of the code's strings that starts the text. A format counts up to its first verb.
func longestString(code *lua.FunctionProto, text string) (length int) {
	for _, constant := range code.Constants {
		written, _ := constant.(lua.LString)
		piece := string(written[:min(len(written), maxErrorText)])
		if !strings.HasPrefix(text, piece) {
			piece, _, _ = strings.Cut(piece, "%")
		}
		if strings.HasPrefix(text, piece) {
			length = max(length, len(piece))
		}
	}
	for _, inner := range code.FunctionPrototypes {
		length = max(length, longestString(inner, text))
	}
	return length
}

// noteRefusal takes the error reply to m.words, and keeps it up to the first word that may quote one of them.
func (m *machine) noteRefusal(reply []byte) {
	text := bytes.TrimSuffix(reply[1:], []byte("\r\n"))
	if bytes.HasPrefix(text, []byte("ERR ACL failure in script: ")) { // It names only the user and its rights.
		m.refusal = string(text)
		return
	}
	m.refusal = ""
	for word := range bytes.SplitAfterSeq(text, []byte(" ")) {
		m.step(2 * len(m.words))
		if m.refusal != "" && m.mayQuote(word) {
			return
		}
		m.refusal += string(word)
	}
}

// mayQuote allows for errors that clip an argument, put it in quotes, or have spaces for its line breaks.
func (m *machine) mayQuote(word []byte) bool {
	const blanks, clippedAt, compared = " \r\n", 128, 8
	start := func(text []byte) []byte {
		text = bytes.TrimLeft(text[:min(len(text), clippedAt)], blanks+"'")
		text = text[:min(len(text), compared)]
		if end := bytes.IndexAny(text, blanks+"'"); end >= 0 {
			return text[:end]
		}
		return text
	}
	word = start(word)
	return len(word) > 0 && slices.ContainsFunc(m.words, func(argument []byte) bool { return bytes.Equal(start(argument), word) })
}
