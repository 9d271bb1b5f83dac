package backup_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// offline runs a command that needs no managers, and returns its output.
func offline(t *testing.T, args ...string) (string, error) {
	cmd := exec.CommandContext(clustertest.Context(t), clustertest.Binary(t), args...)
	var said strings.Builder
	cmd.Stderr = &said
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", args, err, &said)
	}
	return string(out), err
}

func printed(t *testing.T, args ...string) string {
	t.Helper()
	out, err := offline(t, args...)
	must(t, err)
	return out
}

type bookLine struct {
	Chain    int
	Requests []struct{ ID, Tag, Outcome string }
	Changes  [][]string
}

func bookLines(t *testing.T, feed string) (lines []bookLine) {
	for text := range strings.Lines(feed) {
		var line bookLine
		must(t, json.Unmarshal([]byte(text), &line))
		lines = append(lines, line)
	}
	return lines
}

// books are a warehouse's copy of strings and streams. A stream keeps its lines in the order in which they came.
type books map[string]string

func booksOf(t *testing.T, export string) books {
	b := books{}
	for text := range strings.Lines(export) {
		var words []string
		must(t, json.Unmarshal([]byte(text), &words))
		b.apply(words)
	}
	return b
}

func (b books) apply(words []string) {
	switch key := words[1]; words[0] {
	case "SET":
		b[key] = words[2]
	case "XADD":
		b[key] += fmt.Sprint(words[2:])
	case "DEL":
		delete(b, key)
	}
}

func (b books) after(t *testing.T, feed string) books {
	b = maps.Clone(b)
	for _, line := range bookLines(t, feed) {
		for _, change := range line.Changes {
			b.apply(change)
		}
	}
	return b
}

func expectBooks(t *testing.T, what string, got, want books) {
	t.Helper()
	for _, key := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if got[key] != want[key] {
			t.Fatalf("%s: %s is %.200q (%d bytes), want %.200q (%d)", what, key, got[key], len(got[key]), want[key], len(want[key]))
		}
	}
}

func rfc3339(at time.Time) string { return at.Format(time.RFC3339Nano) }

//ci:long
func TestAnExportAndTheFeedAfterItMakeALaterExport(t *testing.T) {
	const traders = 12
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 4})
	for n := range traders {
		s.commit(client.NewTxn().Set(key(n, "coins"), "1000000"))
	}
	stop := s.trade(ctx, func(i, n int) *client.Transfer {
		time.Sleep(20 * time.Millisecond)
		from, to, id := (i+n)%traders, (i+n+1)%traders, fmt.Sprint(i, "-", n)
		return gift(id, key(from, "coins"), key(to, "coins"), 1).Do("XADD", key(to, "ledger"), "*", "gift", id)
	})
	defer stop()
	a := s.startArchiveEvery(200*time.Millisecond, s.options(), dir)
	first := a.await(1)
	s.reshape(5, func() {})
	wide := a.await(1)
	s.Nodes()[1].Kill()
	a.await(1)
	must(t, s.Nodes()[1].Start())
	a.stop() // So that one cut has both a merge and a split.
	s.reshape(2, func() {})
	s.reshape(3, func() {})
	a = s.startArchiveEvery(200*time.Millisecond, s.options(), dir)
	late := a.await(1)
	stop()
	s.awaitSettled()
	last := a.await(1)
	a.stop()

	want := booksOf(t, printed(t, "export", dir))
	for i, at := range []time.Time{first, wide, late} {
		cursors := filepath.Join(t.TempDir(), "cursors")
		opening := booksOf(t, printed(t, "export", dir, "--to", rfc3339(at), "--cursors", cursors))
		saved, err := os.ReadFile(cursors)
		must(t, err)
		archived := printed(t, "feed", dir, "--cursors", cursors)
		expectBooks(t, fmt.Sprint("export ", i, " and the archive's feed"), opening.after(t, archived), want)
		for _, from := range []string{dir, "--addr=" + s.NodeAddrs()[0]} {
			if again := printed(t, "feed", from, "--once", "--cursors", cursors); again != "" {
				t.Errorf("after the archive's end, %s has %.200s", from, again)
			}
		}
		must(t, os.WriteFile(cursors, saved, 0o600))
		live := printed(t, "feed", "--addr", s.NodeAddrs()[0], "--once", "--cursors", cursors)
		expectBooks(t, fmt.Sprint("export ", i, " and the cluster's feed"), opening.after(t, live), want)
		sorted := func(feed string) (lines []string) {
			for _, line := range bookLines(t, feed) {
				lines = append(lines, fmt.Sprint(line))
			}
			return slices.Sorted(slices.Values(lines))
		}
		if !slices.Equal(sorted(live), sorted(archived)) {
			t.Errorf("the cluster's %d lines differ from the archive's %d", len(sorted(live)), len(sorted(archived)))
		}
	}
	s.KillAll()

	whole, pieces := printed(t, "feed", dir, "--since", rfc3339(first), "--until", rfc3339(last)), ""
	for i, length := time.Duration(0), last.Sub(first); i < 7; i++ {
		since, until := rfc3339(first.Add(length*i/7)), rfc3339(first.Add(length*(i+1)/7))
		piece := printed(t, "feed", dir, "--since", since, "--until", until)
		opening, closing := booksOf(t, printed(t, "export", dir, "--to", since)), booksOf(t, printed(t, "export", dir, "--to", until))
		expectBooks(t, fmt.Sprint("period ", i), opening.after(t, piece), closing)
		pieces += piece
	}
	if pieces != whole || whole == "" {
		t.Errorf("adjoining periods have %d bytes, and the whole has %d", len(pieces), len(whole))
	}
	for _, line := range bookLines(t, whole) {
		for _, r := range line.Requests {
			var i, n int
			if fmt.Sscanf(r.ID, "%d-%d", &i, &n); r.Tag != fmt.Sprintf("{p:%d}", (i+n)%traders) {
				t.Fatalf("%v has the wrong tag", line)
			}
		}
	}
}

func TestTheBooksLeaveOutErasedPlayersAndRefuseWhatTheyLack(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	secret, err := age.GenerateHybridIdentity()
	must(t, err)
	identity, cursors := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "cursors")
	must(t, os.WriteFile(identity, []byte(secret.String()), 0o600))
	options := s.options()
	options.Recipients = []age.Recipient{secret.Recipient()}
	pay := func(id, coins string) {
		for _, tag := range []string{"{stays}", "{goes}", "{returns}"} {
			s.commit(client.NewTxnWithID(id).Set(tag+"coins", coins))
		}
	}
	erase := func(tag string) {
		_, err := s.store.EraseTag(ctx, tag)
		must(t, err)
	}
	pay("opening", "1")
	a := s.startArchive(options, dir)
	since := a.await(1)
	pay("secret", "2")
	erase("{returns}")
	s.commit(client.NewTxnWithID("anew").Set("{returns}hat", "3"))
	if s.store.Transfer(ctx, gift("too-much", "{stays}coins", "{goes}coins", 9)) == nil {
		t.Fatal("a gift of too much was given")
	}
	until := a.await(1)
	within, _ := filepath.Glob(filepath.Join(dir, "changes/*/*"))
	erase("{goes}")
	a.await(1)
	earlier, _ := filepath.Glob(filepath.Join(dir, "changes/*/*"))
	s.commit(client.NewTxn().Set("{stays}coins", "4"))
	a.await(1)
	a.stop()
	s.KillAll()

	read := func(command string, args ...string) []string {
		return append([]string{command, dir, "--identity", identity}, args...)
	}
	opening := booksOf(t, printed(t, read("export", "--to", rfc3339(since), "--cursors", cursors)...))
	expectBooks(t, "the export", opening, books{"{stays}coins": "1"})
	feed := printed(t, read("feed", "--since", rfc3339(since), "--until", rfc3339(until))...)
	expectBooks(t, "the period", opening.after(t, feed), books{"{stays}coins": "2", "{returns}hat": "3"})
	if strings.Contains(feed, "{goes}") || strings.Count(feed, "secret") != 1 || !strings.Contains(feed, `["TAGERASE","{returns}"]`) {
		t.Errorf("the period is\n%s", feed)
	}
	for pattern, want := range map[string]string{"{stays}*": "[secret too-much]", "*hat": "[ anew]"} {
		var ids []string
		for _, line := range bookLines(t, printed(t, read("feed", "--since", rfc3339(since), "--until", rfc3339(until), "--match", pattern)...)) {
			if ids = append(ids, ""); len(line.Changes) == 0 || line.Changes[0][0] != "TAGERASE" {
				ids[len(ids)-1] = line.Requests[0].ID
			}
		}
		if fmt.Sprint(ids) != want {
			t.Errorf("%s matches %q, want %s", pattern, ids, want)
		}
	}

	foreign := filepath.Join(t.TempDir(), "foreign")
	must(t, os.WriteFile(foreign, []byte(`["1-1-00000000","1-1-00000000"]`), 0o600))
	for saying, args := range map[string][]string{
		"its first cut is at":        read("feed", "--since", rfc3339(since.Add(-time.Hour))),
		"its newest cut is at":       read("feed", "--until", rfc3339(until.Add(time.Hour))),
		"wait for its next":          read("feed", "--since", rfc3339(until.Add(time.Hour))),
		"must be after --since":      read("feed", "--since", rfc3339(until), "--until", rfc3339(since)),
		"leave one out":              read("feed", "--since", rfc3339(since), "--cursors", cursors),
		"none of this archive's":     read("feed", "--cursors", foreign),
		"--cursors: cannot write in": read("export", "--cursors", filepath.Join(cursors, "below")),
		"is no RFC 3339 time":        read("feed", "--since", "2027-01-05"),
		"give --identity":            {"feed", dir},
		"are for an archive":         {"feed", "--since", rfc3339(since)},
	} {
		out, err := offline(t, args...)
		if expectError(t, err, saying); out != "" {
			t.Errorf("%v printed %s", args, out)
		}
	}

	// The later erasure is in a lost file, behind a lost cut, or may be in a cut that nothing counts.
	cuts, _ := filepath.Glob(filepath.Join(dir, "cuts/[0-9]*.json"))
	later, _ := filepath.Glob(filepath.Join(dir, "changes/*/*"))
	later = slices.DeleteFunc(later, func(name string) bool { return slices.Contains(within, name) })
	for _, lost := range [][]string{later, {cuts[len(cuts)-2]}, {filepath.Join(dir, "count")}} { // A stop may leave the last cut uncounted.
		aside := t.TempDir()
		for i, name := range lost {
			must(t, os.Rename(name, filepath.Join(aside, fmt.Sprint(i))))
		}
		for _, args := range [][]string{read("feed", "--since", rfc3339(since), "--until", rfc3339(until)),
			read("export", "--to", rfc3339(since), "--cursors", cursors)} {
			out, err := offline(t, args...)
			if expectError(t, err, "erased later could show"); out != "" {
				t.Errorf("without %s, %v printed %s", lost, args, out)
			}
			out, err = offline(t, append(args, "--partial")...)
			if expectError(t, err, "exit status 3"); !strings.Contains(out, "{stays}") {
				t.Errorf("without %s, %v printed only %s with --partial", lost, args, out)
			}
		}
		for i, name := range lost {
			must(t, os.Rename(filepath.Join(aside, fmt.Sprint(i)), name))
		}
	}

	// A period needs no snapshot, and no later file without an erasure.
	snapshots, _ := filepath.Glob(filepath.Join(dir, "chain-*"))
	changes, _ := filepath.Glob(filepath.Join(dir, "changes/*/*"))
	for _, name := range slices.Concat(snapshots, changes) {
		if !slices.Contains(earlier, name) {
			must(t, os.Remove(name))
		}
	}
	again, err := exec.CommandContext(ctx, clustertest.Binary(t), read("feed", "--since", rfc3339(since), "--until", rfc3339(until))...).CombinedOutput()
	if err != nil || !strings.Contains(string(again), feed) || strings.Contains(string(again), "could be read") {
		t.Errorf("without the other files, the period is %v\n%s", err, again)
	}
	must(t, os.RemoveAll(filepath.Join(dir, "changes")))
	_, err = offline(t, read("feed", "--since", rfc3339(since), "--until", rfc3339(until))...)
	expectError(t, err, "changes/")
}
