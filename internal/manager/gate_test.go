package manager

import (
	"testing"
	"testing/synctest"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/protocol/notes"
)

func TestARequestTravelsBesideItsNoteAndItsAnswerWaits(t *testing.T) { // M3
	known := notes.Note{Term: 1, Log: notes.LogPosition{Term: 1, Index: 1}}
	newTerm, newEntry := notes.Note{Term: 2}, notes.Note{Log: notes.LogPosition{Term: 1, Index: 2}}
	for name, c := range map[string]struct {
		request any
		unnoted notes.Note
		leaves  bool
	}{
		"an entry":                          {&raft.AppendEntriesRequest{PrevLogEntry: 1}, newEntry, true},
		"an entry in an unnoted term":       {&raft.AppendEntriesRequest{PrevLogEntry: 1}, newTerm, false},
		"a candidacy":                       {&raft.RequestVoteRequest{}, newTerm, true},
		"a candidacy with an unnoted entry": {&raft.RequestVoteRequest{}, newEntry, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := &noteReplicator{keeper: notes.NewKeeper([]string{"m2"}, 0, notes.Panel{}), news: make(chan struct{})}
				hold := func(note notes.Note) {
					n.update(func() {
						n.keeper.Record(notes.Acceptor{Name: "m2", Manager: true}, &note)
						n.announce()
					})
				}
				hold(known)
				n.stored(c.unnoted)
				g := &gate{ctx: t.Context(), manager: &manager{noteReplicator: n}}
				left, answered := make(chan bool, 1), make(chan error, 1)
				go func() { answered <- g.exchange(c.request, func() error { left <- true; return nil }) }()
				synctest.Wait()
				if (len(left) > 0) != c.leaves || len(answered) > 0 {
					t.Errorf("before the note was held, %d requests left and %d answers counted", len(left), len(answered))
				}
				hold(n.note())
				if err := <-answered; err != nil {
					t.Error(err)
				}
			})
		})
	}
}
