package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func TestAPlayersListHasWhatOtherRunsUndidBeforeItsCut(t *testing.T) {
	ctx, dir, older, s := clustertest.Context(t), t.TempDir(), t.TempDir(), start(t, cluster.Config{})
	ann, bob := s.on(0, 0, "coins"), s.on(1, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	s.commit(client.NewTxn().Set(bob, "100"))
	_, err := backup.Take(ctx, s.options(), older)
	must(t, err)
	a := s.startArchive(s.options(), dir)
	give := func(id, from, to string) { must(t, s.store.Transfer(ctx, gift(id, from, to, 1))) }
	names := func(u backup.Undone) (ids string) {
		for _, c := range u.Crossings {
			ids += c.ID + " "
		}
		return strings.TrimSpace(ids + map[bool]string{true: "?"}[u.Unknown])
	}
	restore := func(dir, player string, to time.Time, back, stillUndone string) {
		t.Helper()
		options := s.options()
		options.To = to
		m, err := backup.RestoreTag(ctx, options, dir, player)
		if must(t, err); names(m.Back) != back || names(m.StillUndone) != stillUndone {
			t.Errorf("%q are back, and %q still undone; want %q and %q", names(m.Back), names(m.StillUndone), back, stillUndone)
		}
	}
	zeroth := a.await(0)
	give("old", ann, bob)
	first := a.await(2)
	give("sent", ann, bob)
	give("got", bob, ann)
	second := a.await(2)
	give("late", ann, bob)
	restore(dir, ann, first, "", "")
	restore(dir, ann, first, "", "")
	give("whole", ann, bob)
	twin := ann
	for i := 0; twin == ann || view.SlotOf([]byte(twin)) != view.SlotOf([]byte(ann)); i++ {
		twin = fmt.Sprintf("{twin:%d}", i)
	}
	restore(dir, twin, zeroth, "", "")
	last := a.await(2)
	a.stop()
	restore(dir, ann, time.Time{}, "", "sent got late")
	restore(dir, ann, second, "sent got", "")
	restore(dir, ann, last, "whole", "sent got late")
	s.expectOutput([]string{"has its half BACK", "restored BEFORE this cut", `"late": that run undid`}, "restore", dir, "--tag", ann, "--check")
	restore(older, ann, time.Time{}, "?", "")
	restore(dir, ann, first, "?", "")
}
