package jsonline

import (
	"bytes"
	"encoding/json"
	"io"
)

// An export's first and last lines end with marks, so that one which was cut short can be told from a whole one.
// They are white space, so every line is still only a command to any other program. No JSON string has a raw tab.
const (
	openingMark = "\t \t"
	closingMark = "\t\t "
)

// Writer writes the lines of one export.
type Writer struct {
	Out   io.Writer
	lines int64
	// first waits for its mark, without which it would pass for a whole export.
	first []byte
}

// Write adds a command. Its line is ended by the next call, which knows whether it was the last.
func (w *Writer) Write(words []Word) error {
	line, err := json.Marshal(words)
	if err != nil {
		return err
	}
	before := []byte("\n")
	switch w.lines++; w.lines {
	case 1:
		w.first = line
		return nil
	case 2:
		before, w.first = append(w.first, openingMark+"\n"...), nil
	}
	_, err = w.Out.Write(append(before, line...))
	return err
}

// Finish says that the export is whole.
func (w *Writer) Finish() (err error) {
	if w.lines == 1 {
		_, err = w.Out.Write(append(w.first, '\n'))
	} else if w.lines > 1 {
		_, err = io.WriteString(w.Out, closingMark+"\n")
	}
	return err
}

// Marks counts the exports that begin and end in the UTF-8 that is written to it.
type Marks struct {
	open int
	tail []byte // which may begin a mark
}

// Write implements io.Writer.
func (m *Marks) Write(more []byte) (int, error) {
	text := append(m.tail, more...)
	m.open += bytes.Count(text, []byte("]"+openingMark)) - bytes.Count(text, []byte("]"+closingMark))
	m.tail = append(text[:0], text[max(len(text)-len(openingMark), 0):]...)
	return len(more), nil
}

// IsCutShort reports whether an export lacks its first line or its last.
func (m *Marks) IsCutShort() bool { return m.open != 0 }
