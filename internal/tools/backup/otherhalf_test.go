package backup_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func TestAPlayersListTellsOfEarlierRestores(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	ann, neighbour, bob := s.on(0, 0, "coins"), s.on(0, 1, "coins"), s.on(1, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	s.commit(client.NewTxn().Set(bob, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	give := func(id, from, to string) { must(t, s.store.Transfer(ctx, gift(id, from, to, 1))) }
	restore := func(player, want string) {
		t.Helper()
		mended, err := backup.RestoreTag(ctx, s.options(), dir, player)
		must(t, err)
		must(t, mended.Unlisted)
		var lines []string
		for _, c := range mended.Crossings {
			lines = append(lines, c.ID+map[bool]string{true: "+same"}[c.SameRestored]+map[bool]string{true: "+other"}[c.OtherRestored])
		}
		if got := strings.Join(lines, " "); got != want {
			t.Errorf("the restore of %s lists %q, want %q", player, got, want)
		}
	}
	give("sent", ann, bob)
	give("got", bob, ann)
	give("near", ann, neighbour)
	restore(ann, "sent got near")
	give("sent-later", ann, bob)
	give("got-later", bob, ann)
	restore(neighbour, "near+other")
	restore(bob, "sent+other got+other sent-later got-later")
	restore(ann, "sent+same+other got+same+other near+same+other sent-later+other got-later+other")
	s.expectOutput([]string{`"near": LOOK AGAIN`, "run it again with --to"}, "restore", dir, "--tag", neighbour)

	// The list comes first, since a run that is interrupted may take effect, and the next may find a newer cut.
	give("last", ann, bob)
	interrupted, interrupt := context.WithCancel(ctx)
	defer interrupt()
	options, listed := s.options(), ""
	options.Listed = func(m *backup.Mended) {
		s.expectNumber(ann, 99)
		listed = fmt.Sprint(m.Crossings)
		interrupt()
	}
	_, err = backup.RestoreTag(interrupted, options, dir, ann)
	expectError(t, err, "again with --to")
	if !strings.Contains(listed, "last") {
		t.Errorf("before it began, it listed %q", listed)
	}
}

func TestMissingRecentChangesMayHideAnErasure(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	a := s.startRounds(s.options(), dir)
	s.awaitRounds(dir, 2)
	a.stop()
	for _, missing := range []bool{false, true} {
		var unlisted error
		m, err := backup.Check(ctx, backup.Options{}, dir)
		must(t, err)
		if missing {
			must(t, os.RemoveAll(dir+"/recent"))
		}
		for _, to := range []time.Time{m.CutAt, m.CutAt.Add(time.Hour)} {
			_, err := backup.Check(ctx, backup.Options{To: to, Revived: func(_ []string, err error) { unlisted = err }}, dir)
			if must(t, err); (unlisted != nil) != missing {
				t.Errorf("with recent/ missing: %t, the list's fault is %v", missing, unlisted)
			}
		}
	}
}

func TestALostChainsListTellsOfRestoredPlayers(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob, cat := s.on(lost, 0, "coins"), s.on(other, 0, "coins"), s.on(other, 1, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	give := func(id, from, to string) { must(t, s.store.Transfer(ctx, gift(id, from, to, 1))) }
	give("sent", ann, bob)
	give("got", bob, ann)
	give("another", ann, cat)
	_, err = backup.RestoreTag(ctx, s.options(), dir, bob)
	must(t, err)
	give("sent-later", ann, bob)
	give("got-later", bob, ann)
	s.loseChain()

	mended, err := backup.RestoreChain(ctx, s.options(), dir, lost, nil)
	must(t, err)
	var lines []string
	for _, c := range mended.Crossings {
		lines = append(lines, c.ID+map[bool]string{true: "+other"}[c.OtherRestored])
	}
	if got := strings.Join(lines, " "); got != "sent+other got+other another sent-later got-later" {
		t.Errorf("it lists %q", got)
	}
}

// The lost chain had the only record of its own player's restore.
func TestALostChainsListTellsOfItsOwnRestoredPlayers(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, cat, bob := s.on(lost, 0, "coins"), s.on(lost, 1, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	s.commit(client.NewTxn().Set(cat, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	give := func(id, from, to string) { must(t, s.store.Transfer(ctx, gift(id, from, to, 1))) }
	give("sent", ann, bob)
	give("got", bob, ann)
	give("another", cat, bob)
	check := s.options()
	check.DryRun = true
	_, err = backup.RestoreTag(ctx, check, dir, cat)
	must(t, err)
	_, err = backup.RestoreTag(ctx, s.options(), dir, ann)
	must(t, err)
	give("sent-later", ann, bob)
	s.loseChain()

	mended, err := backup.RestoreChain(ctx, s.options(), dir, lost, nil)
	must(t, err)
	var lines []string
	for _, c := range mended.Crossings {
		lines = append(lines, c.ID+map[bool]string{true: "+same"}[c.SameRestored])
	}
	if got := strings.Join(lines, " "); got != "sent+same got+same another sent-later" {
		t.Errorf("it lists %q", got)
	}
}

func TestALostChainSpendsAnIDAgainForEachTagOfASlot(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	bob, mates := s.on(other, 0, "coins"), []string{s.on(lost, 0, "coins")}
	for n := 0; len(mates) < 4; n++ {
		if key := fmt.Sprintf("{mate:%d}:coins", n); view.SlotOf([]byte(key)) == view.SlotOf([]byte(mates[0])) {
			mates = append(mates, key)
		}
	}
	for _, mate := range mates {
		s.commit(client.NewTxn().Set(mate, "100"))
	}
	give := func(senders ...string) {
		for _, from := range senders {
			must(t, s.store.Transfer(ctx, gift("shared", from, bob, 1)))
		}
	}
	give(mates[0])
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	give(mates[1:3]...)
	s.loseChain()
	_, err = backup.RestoreChain(ctx, s.options(), dir, lost, nil)
	must(t, err)

	give(mates...)
	s.expectNumber(bob, 4)
}
