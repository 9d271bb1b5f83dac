package history

import (
	"cmp"
	"fmt"
)

// Book is a stream that two clerks append to with WATCH, MULTI and EXEC. A clerk watches the book's flag,
// counts the lines, and adds one that says how many it saw. It sets the flag to the value that it had already,
// so only a WATCH that notices a change and change back keeps two clerks from writing the same number.
//
// A book belongs to one Probe, so checking it needs no clock.
type Book struct {
	Key      string    `json:"key"`
	Postings []Posting `json:"postings"`
	Copies   []Copy    `json:"copies"`
}

// Posting is one turn of a clerk that got as far as EXEC, or got a strange reply before.
type Posting struct {
	Name string `json:"name"`
	// Known is the greatest length that any reply had shown before this clerk counted.
	Known   int64   `json:"known"`
	Seen    int64   `json:"seen"`
	Outcome Outcome `json:"outcome"` // Refused if the WATCH aborted it
	ID      string  `json:"id,omitempty"`
	Error   string  `json:"error,omitempty"`
}

// Copy is a book as one replica showed it, after the last posting was answered.
type Copy struct {
	Node  string `json:"node"`
	Lines []Line `json:"lines"`
	Count int64  `json:"count"` // a counter that each EXEC increases
}

// Line is an entry of a book's stream.
type Line struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	Seen int64  `json:"seen"`
}

func (l Line) before(next Line) bool {
	var ms, seq [2]uint64
	fmt.Sscanf(l.ID+" "+next.ID, "%d-%d %d-%d", &ms[0], &seq[0], &ms[1], &seq[1])
	return cmp.Or(cmp.Compare(ms[0], ms[1]), cmp.Compare(seq[0], seq[1])) < 0
}

func checkBook(findings *Findings, b *Book) {
	var (
		kept     = findings.Claim(Durable, "each replica's stream has the line of every acknowledged EXEC, under the ID that was given")
		whole    = findings.Claim(Linearizable, "an EXEC applies whole and once, and one that was aborted or turned away not at all")
		guarded  = findings.Claim(Linearizable, "no EXEC applied after a write to the key that it watched")
		current  = findings.Claim(Linearizable, "a stream's IDs rise, and its length is never stale")
		expected = findings.Claim(Recovers, "every reply is one that the documentation allows")
	)
	findings.Claim(Tested, "every book was audited").Case(len(b.Copies) > 0, "%s was not", b.Key)
	postings := map[string]Posting{}
	for _, p := range b.Postings {
		postings[p.Name] = p
		expected.Case(p.Outcome != Unexpected, "%s: %+v", b.Key, p)
		findings.roomy().Case(p.Outcome != NoSpace, "%s: %+v", b.Key, p)
		current.Case(p.Seen >= p.Known || p.Outcome == Unexpected, "%s: %+v", b.Key, p)
	}
	for _, c := range b.Copies {
		ids := map[string]string{}
		for i, line := range c.Lines {
			p, sent := postings[line.Name]
			whole.Case(sent && ids[line.Name] == "" && p.Outcome != Refused && !p.Outcome.Void(), "%s at %s has %+v, of %+v", b.Key, c.Node, line, p)
			guarded.Case(line.Seen == int64(i), "%s at %s has %+v after %d lines", b.Key, c.Node, line, i)
			current.Case(i == 0 || c.Lines[i-1].before(line), "%s at %s has %+v out of order", b.Key, c.Node, line)
			ids[line.Name] = line.ID
		}
		whole.Case(c.Count == int64(len(c.Lines)), "%s at %s has %d lines, and counts %d", b.Key, c.Node, len(c.Lines), c.Count)
		for _, p := range b.Postings {
			if p.Outcome == OK {
				kept.Case(ids[p.Name] == p.ID, "%s at %s has %q for %+v", b.Key, c.Node, ids[p.Name], p)
			}
		}
	}
}
