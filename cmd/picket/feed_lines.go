package main

import (
	"bufio"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/glob"
	"github.com/tallow-arcade/picket/internal/tools/backup"
	"github.com/tallow-arcade/picket/internal/tools/jsonline"
)

// feedLine is one line of the output. One from an archive has a cut in place of a cursor and a time.
type feedLine struct {
	Chain    int           `json:"chain"`
	Cursor   client.Cursor `json:"cursor,omitempty"`
	Time     string        `json:"time,omitempty"`
	Cut      string        `json:"cut,omitempty"`
	User     word          `json:"user,omitempty"`
	Requests []feedRequest `json:"requests"`
	Changes  [][]word      `json:"changes"`
}

type feedRequest struct {
	ID      word   `json:"id"`
	Tag     word   `json:"tag,omitempty"`
	Outcome string `json:"outcome"`
}

type word = jsonline.Word

func wordsOf(change client.Change) []word {
	words := []word{word(change.Command), word(change.Key)}
	for _, arg := range change.Args {
		words = append(words, word(arg))
	}
	return words
}

func feedTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// feedPrinter prints what matches a pattern. The empty one matches all.
type feedPrinter struct {
	out     *bufio.Writer
	pattern string
	lines   int64
}

func (p *feedPrinter) printPage(page client.Page) error {
	for _, e := range page.Entries {
		line := feedLine{Chain: page.Chain, Cursor: e.Cursor, Time: feedTime(e.Time), User: word(e.User), Requests: []feedRequest{}, Changes: [][]word{}}
		for _, r := range e.Requests {
			line.Requests = append(line.Requests, feedRequest{word(r.ID), word(r.Tag), r.Outcome})
		}
		for _, change := range e.Changes {
			line.Changes = append(line.Changes, wordsOf(change))
		}
		if err := p.print(line); err != nil {
			return err
		}
	}
	return p.out.Flush()
}

func (p *feedPrinter) printArchived(e backup.ArchivedEntry) error {
	line := feedLine{Chain: int(e.Chain), Cut: feedTime(e.Cut), User: word(e.User), Requests: []feedRequest{}, Changes: [][]word{}}
	for _, r := range e.Requests {
		line.Requests = append(line.Requests, feedRequest{word(r.ID), word(r.Tag), r.Outcome})
	}
	for _, change := range e.Changes {
		line.Changes = append(line.Changes, wordsOf(client.Change{Command: change[0], Key: change[1], Args: change[2:]}))
	}
	return p.print(line)
}

// print writes only whole lines, since a pipe takes a write of up to the buffer's size whole or not at all.
func (p *feedPrinter) print(line feedLine) error {
	if p.pattern != "" {
		line.Changes = slices.DeleteFunc(line.Changes, func(change []word) bool { return !p.wants(change) })
		if len(line.Changes) == 0 && !slices.ContainsFunc(line.Requests, func(r feedRequest) bool { return p.matches(r.Tag) }) {
			return nil
		}
	}
	text, err := json.Marshal(line)
	if err != nil {
		return err
	}
	if len(text) >= p.out.Available() {
		p.out.Flush() // An error stays, for the next Write.
	}
	p.lines++
	_, err = p.out.Write(append(text, '\n'))
	return err
}

// wants keeps every erasure, of which the reader may have keys, unless the pattern starts with another tag.
func (p *feedPrinter) wants(change []word) bool {
	if change[0] != "TAGERASE" {
		return p.matches(change[1])
	}
	tag := "{" + string(view.TagOf([]byte(p.pattern))) + "}"
	return tag == string(change[1]) || !strings.HasPrefix(p.pattern, tag) || strings.ContainsAny(tag, `*?[\`)
}

func (p *feedPrinter) matches(name word) bool {
	matched, _ := glob.Match([]byte(p.pattern), []byte(name))
	return matched
}
