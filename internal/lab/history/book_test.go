package history

import (
	"strings"
	"testing"
)

func TestCheckBook(t *testing.T) {
	add := func(b *Book, line Line) { b.Copies[0].Lines = append(b.Copies[0].Lines, line); b.Copies[0].Count++ }
	for _, test := range []struct {
		name   string
		breaks string // part of the one claim that must fail
		tell   func(b *Book)
	}{
		{"nothing amiss", "", func(*Book) {}},
		{"an EXEC in doubt was applied", "", func(b *Book) { add(b, Line{"10-1", "doubt", 2}) }},
		{"a lost update", "watched", func(b *Book) { add(b, Line{"10-1", "doubt", 1}) }},
		{"an aborted EXEC was applied", "aborted", func(b *Book) { add(b, Line{"10-1", "aborted", 2}) }},
		{"UNAVAILABLE was applied", "aborted", func(b *Book) { add(b, Line{"10-1", "refused", 2}) }},
		{"an EXEC was applied twice", "once", func(b *Book) { add(b, Line{"10-1", "doubt", 2}); add(b, Line{"10-2", "doubt", 3}) }},
		{"half an EXEC", "whole", func(b *Book) { b.Copies[0].Count++ }},
		{"a lost line", "acknowledged", func(b *Book) { b.Copies[0].Lines, b.Copies[0].Count = b.Copies[0].Lines[:1], 1 }},
		{"another ID", "acknowledged", func(b *Book) { b.Copies[0].Lines[1].ID = "11-0" }},
		{"an ID goes back", "rise", func(b *Book) { add(b, Line{"9-5", "doubt", 2}) }},
		{"a stale length", "stale", func(b *Book) { b.Postings[2].Known = 2 }},
		{"a strange reply", "documentation", func(b *Book) { b.Postings[2].Outcome = Unexpected }},
	} {
		t.Run(test.name, func(t *testing.T) {
			b := &Book{
				Postings: []Posting{
					{Name: "a", Outcome: OK, ID: "9-0"}, {Name: "b", Known: 1, Seen: 1, Outcome: OK, ID: "10-0"},
					{Name: "aborted", Seen: 1, Outcome: Refused}, {Name: "refused", Seen: 2, Outcome: TryAgain}, {Name: "doubt", Seen: 2, Outcome: InDoubt},
				},
				Copies: []Copy{{Lines: []Line{{"9-0", "a", 0}, {"10-0", "b", 1}}, Count: 2}},
			}
			test.tell(b)
			s := newStory()
			s.Books = []*Book{b}
			s.audit()
			got := broken(s.Record)
			if test.breaks == "" && len(got) > 0 || test.breaks != "" && (len(got) != 1 || !strings.Contains(got[0], test.breaks)) {
				t.Fatalf("broken: %q; want %q", got, test.breaks)
			}
		})
	}
}
