package traffic

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// Requests are slow from these times on, plus what the distance between regions adds. A write has to reach every member's disk.
	slowRead, slowWrite = 10 * time.Millisecond, 25 * time.Millisecond

	// These are Redis's.
	slowEntriesKept, slowWordsKept, slowBytesKept = 128, 32, 128
)

// SlowEntry is a request that took long.
type SlowEntry struct {
	ID     int64
	At     time.Time
	Took   time.Duration
	Words  []string // and after them its ID, its user and where its time went
	Client *Client
}

// SlowLog keeps a node's latest slow requests, in memory.
type SlowLog struct {
	mu      sync.Mutex
	entries []SlowEntry // oldest first
	nextID  int64
}

func (l *SlowLog) add(client *Client, words [][]byte, request slowRequest, took time.Duration) {
	entry := SlowEntry{At: time.Now(), Took: took, Words: append(wordsToKeep(words, request.key), request.String()), Client: client}
	l.mu.Lock()
	defer l.mu.Unlock()
	entry.ID = l.nextID
	l.nextID++
	l.entries = append(l.entries[max(0, len(l.entries)+1-slowEntriesKept):], entry)
}

// wordsToKeep gives a request that names a hash tag only its command, its arguments' sizes and its first key's slot.
// The tag may be erased, and a node that merely forwarded the request would never hear of that.
func wordsToKeep(words [][]byte, key []byte) []string {
	if !slices.ContainsFunc(words, func(word []byte) bool { return view.TagOf(word) != nil }) {
		return shorten(words)
	}
	sizes := slices.Clone(words)
	for i := 1; i < min(len(words), slowWordsKept); i++ {
		if key != nil && bytes.Equal(words[i], key) {
			sizes[i] = fmt.Appendf(nil, "(key in slot %d)", view.SlotOf(key))
		} else {
			sizes[i] = fmt.Appendf(nil, "(%d bytes)", len(words[i]))
		}
	}
	return shorten(sizes)
}

func shorten(words [][]byte) (kept []string) {
	for i, word := range words {
		switch {
		case i == slowWordsKept-1 && len(words) > slowWordsKept:
			return append(kept, fmt.Sprintf("... (%d more arguments)", len(words)-i))
		case bytes.HasPrefix(word, []byte("#!")): // An FCALL carries its library, whose code the caller may not see.
			line, code, _ := bytes.Cut(word, []byte("\n"))
			kept = append(kept, fmt.Sprintf("%.*s... (%d more bytes)", slowBytesKept, line, len(code)))
		case len(word) > slowBytesKept:
			kept = append(kept, fmt.Sprintf("%s... (%d more bytes)", word[:slowBytesKept], len(word)-slowBytesKept))
		default:
			kept = append(kept, string(word))
		}
	}
	return kept
}

// Entries returns those of some clients, newest first.
func (l *SlowLog) Entries(of func(*Client) bool) []SlowEntry {
	l.mu.Lock()
	entries := slices.Clone(l.entries)
	l.mu.Unlock()
	slices.Reverse(entries)
	return slices.DeleteFunc(entries, func(e SlowEntry) bool { return !of(e.Client) })
}

// Reset removes the entries of some clients.
func (l *SlowLog) Reset(of func(*Client) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = slices.DeleteFunc(l.entries, func(e SlowEntry) bool { return of(e.Client) })
}
