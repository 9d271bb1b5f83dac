// Package jsonline is how the words of a command are written in JSON, by the feed and the exports, and read by the import.
package jsonline

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"unicode/utf8"
)

// Word is any bytes. JSON has it as a string if it is UTF-8, and otherwise as {"base64": "..."}.
type Word string

// MarshalJSON implements json.Marshaler.
func (w Word) MarshalJSON() ([]byte, error) {
	if utf8.ValidString(string(w)) {
		return json.Marshal(string(w))
	}
	return json.Marshal(map[string][]byte{"base64": []byte(w)})
}

// ErrNoWord is the error for any other JSON value.
var ErrNoWord = errors.New(`a word must be a string, a number or {"base64": "..."}`)

// UnmarshalJSON also takes a number, as it is spelled.
func (w *Word) UnmarshalJSON(data []byte) error {
	var encoded map[string][]byte
	switch first := data[0]; {
	case first == '"':
		return w.unmarshalText(data)
	case first == '-' || '0' <= first && first <= '9':
		*w = Word(data)
	case json.Unmarshal(data, &encoded) == nil && len(encoded) == 1 && encoded["base64"] != nil:
		*w = Word(encoded["base64"])
	default:
		return ErrNoWord
	}
	return nil
}

// unmarshalText refuses what package json would silently turn into U+FFFD.
func (w *Word) unmarshalText(data []byte) error {
	if err := json.Unmarshal(data, (*string)(w)); err != nil {
		return err
	}
	const mark = string(utf8.RuneError)
	marks := strings.Count(string(*w), mark)
	if marks > 0 && marks > bytes.Count(data, []byte(mark))+bytes.Count(bytes.ToLower(data), []byte(`\ufffd`)) {
		return errors.New(`a string is not valid Unicode; save the file as UTF-8, and write other bytes as {"base64": "..."}`)
	}
	return nil
}
