package history

import (
	"slices"
	"strings"
	"testing"
)

func (s *story) page(atEnd bool, fed ...Fed) {
	s.add(Op{Kind: Feed, Outcome: OK, Page: &Page{AtEnd: atEnd, Fed: fed}})
}

func (s *story) tenant(kind Kind, id string, outcome Outcome, names ...string) {
	s.add(Op{Kind: kind, Request: Request{ID: id}, Outcome: outcome, Names: names})
}

func TestCheckFeedAndErasing(t *testing.T) {
	a, b, c, dear := Fed{"a", true, 100}, Fed{"b", true, 110}, Fed{"c", true, 111}, Fed{ID: "dear"}
	for _, test := range []struct {
		name   string
		breaks string // part of a claim that must fail
		tell   func(s *story)
	}{
		{"nothing amiss", "", func(s *story) { s.page(false, a, b); s.page(true, c, dear) }},
		{"a repeat", "no request twice", func(s *story) { s.page(false, a, b, c, dear); s.page(true, dear) }},
		{"a gap", "had every acknowledged write", func(s *story) { s.page(true, a, b, c) }},
		{"a stale end", "had every acknowledged write", func(s *story) { s.page(true, a, b); s.page(true, c, dear) }},
		{"out of order", "follows from the one before", func(s *story) { s.page(true, a, c, b, dear) }},
		{"a refusal as applied", "what its client was told", func(s *story) { s.page(true, a, b, c, Fed{"dear", true, -389}) }},
		{"a reader that is stuck", "reached its end", func(s *story) { s.page(false, a) }},
		{"an erased reply comes back", "gets IDERASED", func(s *story) { s.tenant(Rename, "y", OK, "x") }},
		{"a later reply is erased too", "first reply again", func(s *story) { s.tenant(Rename, "z", Erased) }},
		{"an erased name is exported", "an export shows", func(s *story) { s.tenant(Export, "", OK, "y", "y") }},
		{"half a player is exported", "an export shows", func(s *story) { s.tenant(Export, "", OK, "z") }},
		{"an erased name is found", "a rename finds", func(s *story) { s.tenant(Erase, "again", OK); s.tenant(Rename, "w", OK, "z") }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory()
			s.tenant(Rename, "x", OK)
			s.tenant(Rename, "y", OK, "x")
			s.tenant(Erase, "erase", OK)
			s.tenant(Export, "", OK)
			s.tenant(Rename, "z", OK)
			s.tenant(Rename, "y", Erased)
			s.tenant(Rename, "z", OK)
			test.tell(s)
			s.audit()
			claims := broken(s.Record)
			found := slices.ContainsFunc(claims, func(claim string) bool { return strings.Contains(claim, test.breaks) })
			if found != (test.breaks != "") {
				t.Errorf("these claims failed: %q", claims)
			}
		})
	}
}
