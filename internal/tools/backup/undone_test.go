package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func expectSaved(t *testing.T, dir string, lines ...string) {
	t.Helper()
	paths, _ := filepath.Glob(dir + "/*")
	if len(paths) != 1 {
		t.Fatalf("the saved keys are in %q", paths)
	}
	saved, err := os.ReadFile(paths[0])
	must(t, err)
	for _, line := range lines {
		if !strings.Contains(string(saved), line) || len(strings.Fields(string(saved))) != len(lines) {
			t.Errorf("want %s among %d lines, and got\n%s", line, len(lines), saved)
		}
	}
}

func TestATagsRestoreNamesWhatItUndoesAndSavesTheKeys(t *testing.T) {
	ctx, dir, saves, s := clustertest.Context(t), t.TempDir(), t.TempDir(), start(t, withChains(1))
	s.commit(client.NewTxnWithID("before").Set("{ann}coins", "100"))
	s.expectOutput(nil, "backup", dir)
	s.commit(client.NewTxnWithID("paid").IncrBy("{ann}coins", 5000).Do("XADD", "{ann}ledger", "1-1", "coins", "5000"))
	s.commit(client.NewTxnWithID("bobs").Set("{bob}coins", "1"))
	if _, err := s.store.Commit(ctx, client.NewTxnWithID("refused").Set("{ann}hat", "1").Require(client.Missing("{ann}coins"))); !errors.Is(err, client.ErrRefused) {
		t.Fatal(err)
	}
	must(t, s.store.Transfer(ctx, gift("gift", "{ann}coins", "{bob}coins", 10)))
	for range 2 {
		_, err := direct(t, s.headOf(0), "INCR", "{ann}visits")
		must(t, err)
	}

	listed := []string{"1 TXNs since the cut", `"paid": it changed ["{ann}coins" "{ann}ledger"]` + "\n", ":\n" + `  2 of "{ann}visits"` + "\n1 transfers cross"}
	s.expectOutput(listed, "restore", dir, "--tag", "{ann}", "--save-to", saves, "--check")
	if out, err := s.picket("restore", dir, "--tag", "{ann}", "--save-to", saves+"/missing"); err == nil || !strings.Contains(out, "--save-to") {
		t.Errorf("with nowhere to save: %v\n%s", err, out)
	}
	s.expectNumber("{ann}coins", 5090)
	s.expectOutput(append(listed, "are saved in "+saves), "restore", dir, "--tag", "{ann}", "--save-to", saves)
	s.expectNumber("{ann}coins", 100)
	expectSaved(t, saves, `["SET","{ann}coins","5090"]`, `["XADD","{ann}ledger","1-1","coins","5000"]`, `["SET","{ann}visits","2"]`)
	s.expectOutput([]string{"1 TXNs since the cut", "do not put it right twice"}, "restore", dir, "--tag", "{ann}", "--no-save", "--save-to", saves+"/missing")
}

func TestTheSavedKeysAreEncryptedIfTheBackupIs(t *testing.T) {
	dir, saves, keyFile, s := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "key.txt"), start(t, withChains(1))
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	must(t, os.WriteFile(keyFile, []byte(identity.String()), 0o600))
	options := s.options()
	options.Recipients = []age.Recipient{identity.Recipient()}
	_, err = backup.Take(clustertest.Context(t), options, dir)
	must(t, err)
	s.commit(client.NewTxn().Set("{ann}mail", "secret"))
	s.expectOutput([]string{"age -d"}, "restore", dir, "--tag", "{ann}", "--save-to", saves, "--identity", keyFile)
	paths, _ := filepath.Glob(saves + "/*")
	if len(paths) != 1 {
		t.Fatalf("the saved keys are in %q", paths)
	}
	saved, err := os.ReadFile(paths[0])
	must(t, err)
	plain, err := age.Decrypt(bytes.NewReader(saved), identity)
	must(t, err)
	if lines, err := io.ReadAll(plain); err != nil || !bytes.Contains(lines, []byte(`["SET","{ann}mail","secret"]`)) {
		t.Errorf("got %s, and %v", lines, err)
	}
}

// The large tag is restored in many entries, under a seal.
//
//ci:long
func TestAWriteJustBeforeATagsRestoreIsNamedAndSaved(t *testing.T) {
	ctx, s := clustertest.Context(t), start(t, withChains(1))
	for tag, saves := range map[string]int{"{small}": 0, "{large}": 10} {
		dir, options, saved := t.TempDir(), s.options(), ""
		s.commit(client.NewTxn().Set(tag+"coins", "100"))
		for i := range saves {
			s.commit(client.NewTxn().Set(fmt.Sprint(tag, i), strings.Repeat("x", 1<<20)))
		}
		s.expectOutput(nil, "backup", dir)
		options.Listed = func(*backup.Mended) { s.commit(client.NewTxnWithID("late").IncrBy(tag+"coins", 1)) }
		options.SaveReplaced = func(lines []byte) error { saved = string(lines); return nil }
		mended, err := backup.RestoreTag(ctx, options, dir, tag)
		must(t, err)
		if txns := mended.Writes.Txns; len(txns) != 1 || txns[0].IDs[0] != "late" || len(mended.Writes.Plain) > 0 || mended.Unlisted != nil {
			t.Errorf("%s: it lists %v, and %v", tag, mended.Writes, mended.Unlisted)
		}
		if !strings.Contains(saved, `coins","101"]`) || len(strings.Fields(saved)) != 1+saves {
			t.Errorf("%s: it has saved %.200s", tag, saved)
		}
	}
}

// The tag's old chain drops its rows, which must not pass for clients' deletions.
//
//ci:long
func TestASplitJustBeforeATagsRestoreEmptiesNoSavedKey(t *testing.T) {
	const coins = "{p}coins" // Its slot is in the upper half.
	dir, s := t.TempDir(), start(t, withChains(1))
	s.commit(client.NewTxn().Set(coins, "100"))
	s.expectOutput(nil, "backup", dir)
	s.commit(client.NewTxnWithID("paid").IncrBy(coins, 5))
	options, saved := s.options(), ""
	options.SaveReplaced = func(lines []byte) error { saved = string(lines); return nil }
	options.Listed = func(*backup.Mended) {
		s.reshape(2, func() {})
		eventually(t, "the old chain has dropped the rows", func() bool { return keysIn(s.states()) == 1 })
		s.commit(client.NewTxnWithID("late").IncrBy(coins, 1))
	}
	mended, err := backup.RestoreTag(clustertest.Context(t), options, dir, coins)
	must(t, err)
	s.expectNumber(coins, 100)
	if !strings.Contains(saved, `coins","105"]`) || len(mended.Writes.Txns) != 2 || !strings.Contains(fmt.Sprint(mended.Unlisted), "may lack the last writes") {
		t.Errorf("it has saved %q, and lists %v, and %v", saved, mended.Writes, mended.Unlisted)
	}
}

func TestWithNoHistorySinceTheCutATagsRestoreWaitsForConsentAndStillSaves(t *testing.T) {
	dir, saves := t.TempDir(), t.TempDir()
	other, s := start(t, withChains(1)), start(t, withChains(1))
	other.commit(client.NewTxn().Set("{ann}coins", "100"))
	other.expectOutput(nil, "backup", dir)
	s.commit(client.NewTxnWithID("paid").Set("{ann}coins", "5100"))
	if out, err := s.picket("restore", dir, "--tag", "{ann}", "--save-to", saves); err == nil || !strings.Contains(out, "cannot all be named") {
		t.Errorf("got %v\n%s", err, out)
	}
	s.expectNumber("{ann}coins", 5100)
	if out, code := s.runFor(clustertest.Patience, "restore", dir, "--tag", "{ann}", "--save-to", saves, "--partial"); code != 3 || !strings.Contains(out, "INCOMPLETE") {
		t.Errorf("got %d\n%s", code, out)
	}
	s.expectNumber("{ann}coins", 100)
	expectSaved(t, saves, `["SET","{ann}coins","5100"]`)
}
