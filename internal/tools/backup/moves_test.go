package backup_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// reshape calls meanwhile until the cluster has so many chains.
func (s *shop) reshape(chains int, meanwhile func()) (status *control.Status) {
	s.expectOutput(nil, "settings", "--chains", fmt.Sprint(chains))
	eventually(s.t, "the chains have been split or merged", func() bool {
		meanwhile()
		var err error
		status, err = s.Status(clustertest.Context(s.t))
		return err == nil && status.Settings.Chains == chains && status.Reshaped() && status.Whole()
	})
	return status
}

// B6
//
//ci:long
func TestBackupsAndAnArchiveGoThroughSplitsAndMerges(t *testing.T) {
	const each, traders = 1_000_000, 6
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	wallet := func(n int) string { return key(200+n%traders, "coins") }
	for n := range traders {
		s.commit(client.NewTxn().Set(wallet(n), fmt.Sprint(each)))
	}
	saves, expectKeepsakes := s.fill(), s.keepsakes()
	stop := s.trade(ctx, func(i, n int) *client.Transfer { return gift(fmt.Sprint(i, "-", n), wallet(i+n), wallet(i+n+1), 1) })
	defer stop()
	a := s.startArchive(s.options(), dir)
	a.await(0)
	var backups []string
	backUp := func() {
		backups = append(backups, t.TempDir())
		_, err := backup.Take(ctx, s.options(), backups[len(backups)-1])
		must(t, err)
	}
	s.reshape(5, backUp)
	wide := a.await(1)
	a.stop()
	a = s.startArchive(s.options(), dir)
	s.reshape(1, backUp)
	backUp()
	a.await(1)
	a.stop()
	stop()
	s.expectOutput([]string{"3 replicas of 1 chains"}, "verify")
	eventually(t, "a purge finds no rows that are yet to be dropped", func() bool {
		_, err := s.picket("purge")
		return err == nil
	})
	keys := keysIn(s.states())
	s.KillAll()

	amid, err := backup.CutAmidAMove(ctx, dir)
	must(t, err)
	for i, from := range []struct {
		dir string
		to  time.Time
	}{{dir, amid}, {dir, wide}, {dir: dir}, {dir: backups[len(backups)/2]}, {dir: backups[len(backups)-1]}} {
		fresh := start(t, withChains(1+i%3))
		options := fresh.options()
		options.To = from.to
		restored, err := backup.Restore(clustertest.Context(t), options, from.dir)
		must(t, err)
		if len(restored.Revived) > 0 || restored.Unlisted != nil {
			t.Errorf("restore %d takes moved players for erased: %v, %v", i, restored.Revived, restored.Unlisted)
		}
		expectKeepsakes(fresh)
		fresh.expectSaves(saves)
		got, coins := keysIn(fresh.awaitSettled()), int64(0)
		for n := range traders {
			has, err := fresh.store.GetInt(clustertest.Context(t), wallet(n))
			must(t, err)
			coins += has
		}
		if got != keys || coins != traders*each {
			t.Errorf("restore %d has %d keys of %d, and %d coins", i, got, keys, coins)
		}
		var lines strings.Builder
		exported, err := backup.Export(clustertest.Context(t), options, from.dir, "*", &lines)
		must(t, err)
		// The restore has finished the pending transfers. So each wallet has gained the gifts to it that were only taken.
		wallets, total := map[string]int64{}, int64(0)
		for line := range strings.Lines(lines.String()) {
			var words []any
			must(t, json.Unmarshal([]byte(line), &words))
			last := fmt.Sprint(words[len(words)-1])
			amount, _ := strconv.ParseInt(last, 10, 64)
			switch {
			case words[0] == "SET" && strings.HasSuffix(fmt.Sprint(words[1]), "coins"):
				wallets[fmt.Sprint(words[1])] += amount
				total += amount
			case words[0] != "PENDING":
			case words[4] == "INCRBY":
				total += amount
			case words[3] == "TAKEN":
				wallets[strings.Fields(last)[3]]++ // The steps are 4 GIVE FROM TO 1.
			}
		}
		for n := range traders {
			fresh.expectNumber(wallet(n), wallets[wallet(n)])
		}
		if total != traders*each || exported.Keys != int64(keys) {
			t.Errorf("export %d has %d keys of %d, and %d coins", i, exported.Keys, keys, total)
		}
		fresh.KillAll()
	}
}

//ci:long
func TestAPlayerIsRestoredInTheChainThatHasThemNow(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, withChains(1))
	const ann, bob = "{a}coins", "{b}coins" // She is in the last quarter of the slots, and he in the first.
	s.commit(client.NewTxn().Set(ann, "100"))
	a := s.startArchive(s.options(), dir)
	options := s.options()
	options.To = a.await(0)
	var want []string
	for i, chains := range []int{2, 1, 2} {
		must(t, s.store.Transfer(ctx, gift(fmt.Sprint("sent", i), ann, bob, 2)))
		if i == 2 { // The last move is only in the feeds.
			a.stop()
		}
		s.reshape(chains, func() {})
		must(t, s.store.Transfer(ctx, gift(fmt.Sprint("got", i), bob, ann, 1)))
		want = append(want, fmt.Sprint("sent", i, " home"), fmt.Sprint("got", i, " away"))
	}
	mended, err := backup.RestoreTag(ctx, options, dir, ann)
	must(t, err)
	var listed []string
	for _, c := range mended.Crossings {
		listed = append(listed, c.ID+" "+c.Undone)
	}
	if !slices.Equal(listed, want) || mended.Unlisted != nil {
		t.Errorf("it lists %v (%v), want %v", listed, mended.Unlisted, want)
	}
	must(t, s.store.Transfer(ctx, gift("sent0", ann, bob, 2)))
	s.expectNumber(ann, 100)
	s.expectNumber(bob, 3)
}

//ci:long
func TestAChainThatASplitMadeIsRestoredAfterItsLoss(t *testing.T) {
	config := withChains(1)
	config.Nodes = 6
	ctx, dir, early, s := clustertest.Context(t), t.TempDir(), t.TempDir(), start(t, config)
	const ann, bob = "{a}coins", "{b}coins"
	s.commit(client.NewTxn().Set(ann, "100"))
	before := gift("before", ann, bob, 20)
	must(t, s.store.Transfer(ctx, before))
	_, err := backup.Take(ctx, s.options(), early)
	must(t, err)
	a := s.startArchive(s.options(), dir)
	a.await(0)
	s.reshape(2, func() {})
	_, err = s.Await(ctx, func(s *control.Status) bool {
		return s.Whole() && !slices.ContainsFunc(s.Chains[0].Members, func(node string) bool { return slices.Contains(s.Chains[1].Members, node) })
	})
	must(t, err)
	a.await(1)
	a.stop()
	sent, got := gift("sent", ann, bob, 10), gift("got", bob, ann, 3)
	must(t, s.store.Transfer(ctx, sent))
	must(t, s.store.Transfer(ctx, got))
	s.lose(1)

	s.expectOutput([]string{"2 transfers cross"}, "restore", early, "--chain", "1", "--check")
	s.expectOutput([]string{"2 transfers cross", `"sent": its home half is undone`, `"got": its away half is undone`}, "restore", dir, "--chain", "1")
	for _, transfer := range []*client.Transfer{before, sent, got, gift("new", bob, ann, 1)} {
		must(t, s.store.Transfer(ctx, transfer))
	}
	s.reshape(1, func() {})
	s.expectNumber(ann, 100-20+1)
	s.expectNumber(bob, 20+10-3-1)
}

// B3
//
//ci:long
func TestAStuckRestoreClosesOnlyItsPlayer(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, withChains(1))
	const ann, bob = "{p:42}", "{p:14039}"
	if view.SlotOf([]byte(ann)) != view.SlotOf([]byte(bob)) {
		t.Fatal("the two do not share a slot")
	}
	written := s.leaveSealed(dir, ann)
	s.KillAll()
	must(t, s.StartAll())

	s.commit(client.NewTxn().IncrBy(bob+"coins", 5).Set(bob+"bonus", "1").Expire(bob+"bonus", time.Second))
	s.expectNumber(bob+"coins", 5)
	waiting := gift("waiting", bob+"coins", ann+"coins", 2)
	must(t, s.store.StartTransfer(ctx, waiting))
	eventually(t, "his bonus has run out", func() bool {
		keys, err := s.store.TagKeys(ctx, bob)
		return err == nil && len(keys) == 1
	})
	const peek = "return redis.pcall('EXISTS', ARGV[1])"
	for _, command := range [][]any{{"EXISTS", ann + "save0"}, {"SET", ann + "new", 1}, {"TAGEXPORT", ann}, {"TAGERASE", ann},
		{"MGET", bob + "coins", ann + "coins"}, {"EVAL", peek, 1, ann, ann + "save0"}, {"EVAL_RO", peek, 1, ann, ann + "save0"}} {
		eventually(t, fmt.Sprint(command, " is refused"), func() bool {
			reply, err := direct(t, s.headOf(0), command...)
			if err == nil {
				t.Fatalf("%v gets %.20v from half a player", command, reply)
			}
			return strings.Contains(err.Error(), "being restored")
		})
	}
	_, err := backup.RestoreTag(ctx, s.options(), dir, ann)
	must(t, err)
	s.expectSaves(written)
	must(t, s.store.Transfer(ctx, waiting))
	s.expectNumber(ann+"coins", 2)
}

//ci:long
func TestAnArchiveThatHasMissedAMergeGoesOnFromANewSnapshot(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Prepare: func(p *cluster.Process) {
		if strings.HasPrefix(p.Name, "n") {
			p.Argv = append(p.Argv, "--feed-retention=2s")
		}
	}})
	expectKeepsakes := s.keepsakes()
	first, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	saves := s.fill()
	s.reshape(1, func() {})
	_, err = s.Await(ctx, func(s *control.Status) bool { return len(s.Slotless) == 0 })
	must(t, err)
	eventually(t, "neither the feed nor the log goes back to the backup", func() bool {
		s.picket("purge") // It fails until the merge has been tidied up.
		return backup.FellOff(ctx, s.options(), 0, first)
	})
	a := s.startArchive(s.options(), dir)
	a.await(2)
	a.stop()
	s.KillAll()
	_, err = offline(t, "feed", dir)
	expectError(t, err, "does not cover that period")

	fresh := start(t, cluster.Config{})
	options := fresh.options()
	var unlisted error
	options.To, options.Revived = first.CutAt, func(_ []string, why error) { unlisted = why }
	_, err = backup.Check(ctx, options, dir)
	must(t, err)
	expectError(t, unlisted, "lacks some of chain 0's changes", "lacks some of chain 1's changes")
	fresh.expectOutput([]string{"1 chains"}, "restore", dir)
	expectKeepsakes(fresh)
	fresh.expectSaves(saves)
}
