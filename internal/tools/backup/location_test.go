package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// filesIn returns the content of each file under a folder, by its name there.
func filesIn(t *testing.T, dir string) map[string][]byte {
	files := map[string][]byte{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	return files
}

// addCut runs an archive until it has added one.
func addCut(t *testing.T, options backup.Options, location string) error {
	ctx, stop := context.WithCancel(clustertest.Context(t))
	defer stop()
	added := false
	err := backup.Archive(ctx, options, location, backup.Archiving{Every: 10 * time.Millisecond, Began: func(*backup.Manifest) {},
		Added: func(backup.Cut) { added = true; stop() }, Missed: func(err error) { t.Log("no cut:", err) }})
	if err == nil && !added {
		return errors.New("no cut was added")
	}
	return err
}

func check(t *testing.T, location string) error {
	_, err := backup.Check(t.Context(), backup.Options{}, location)
	return err
}

func TestALocationIsKeptSafe(t *testing.T) {
	ctx, s := clustertest.Context(t), start(t, cluster.Config{})
	archived := func(t *testing.T) (dir string) {
		dir = t.TempDir()
		for range 2 {
			s.commit(client.NewTxn().IncrBy(s.on(0, 0, "coins"), 1))
			must(t, addCut(t, s.options(), dir))
		}
		return dir
	}

	t.Run("behind a link", func(t *testing.T) {
		dir, link := archived(t), filepath.Join(t.TempDir(), "current")
		must(t, os.Symlink(dir, link))
		s.commit(client.NewTxn().IncrBy(s.on(0, 0, "coins"), 1))
		_, err := backup.Take(ctx, s.options(), link)
		expectError(t, err, "never overwrites")
		must(t, errors.Join(addCut(t, s.options(), link), check(t, link), check(t, dir)))
	})

	t.Run("from a second backup", func(t *testing.T) {
		dir, options := t.TempDir(), s.options()
		var once sync.Once
		var second error
		options.Progress = func(backup.Progress) { // The first has looked at the folder, and has no file there yet.
			once.Do(func() {
				_, second = backup.Take(ctx, s.options(), dir)
				s.commit(client.NewTxn().IncrBy(s.on(0, 0, "coins"), 1))
			})
		}
		_, err := backup.Take(ctx, options, dir)
		expectError(t, second, "never overwrites")
		must(t, errors.Join(err, check(t, dir)))
	})

	t.Run("but not by a backup that died long ago", func(t *testing.T) {
		claim, then := filepath.Join(t.TempDir(), "backup-under-way"), time.Now().Add(-time.Hour)
		must(t, errors.Join(os.WriteFile(claim, []byte("another's"), 0o600), os.Chtimes(claim, then, then)))
		must(t, addCut(t, s.options(), filepath.Dir(claim)))
	})

	t.Run("from an archive that finds its file's name taken", func(t *testing.T) {
		dir := archived(t)
		s.commit(client.NewTxn().IncrBy(s.on(0, 0, "coins"), 1))
		m, err := backup.Check(ctx, backup.Options{}, dir)
		must(t, err)
		from := m.Chains[0].Changes[len(m.Chains[0].Changes)-1].Position.Seq
		for to := from; to < from+50; to++ {
			must(t, os.WriteFile(fmt.Sprintf("%s/changes/00000/%d-%d", dir, from, to), []byte("a rival's"), 0o600))
		}
		before := filesIn(t, dir)
		must(t, errors.Join(addCut(t, s.options(), dir), check(t, dir)))
		for name, content := range filesIn(t, dir) {
			if old, found := before[name]; found && !bytes.Equal(old, content) {
				t.Errorf("%s was overwritten", name)
			}
		}
	})

	t.Run("from every flipped bit of its lists", func(t *testing.T) {
		dir := archived(t)
		for _, name := range []string{"manifest.json", "cuts/0000000002.json"} {
			file, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR, 0)
			must(t, err)
			defer file.Close()
			for i, sound := range filesIn(t, dir)[name] {
				for bit := range 8 {
					file.WriteAt([]byte{sound ^ 1<<bit}, int64(i))
					if check(t, dir) == nil {
						t.Fatalf("bit %d of byte %d of %s may change", bit, i, name)
					}
				}
				file.WriteAt([]byte{sound}, int64(i))
			}
		}
		must(t, check(t, dir))
	})

	t.Run("as an earlier release wrote it", func(t *testing.T) {
		dir, added := archived(t), regexp.MustCompile(`,"(checksum|stored_crc|next_round)":"?\w+"?`)
		must(t, os.RemoveAll(dir+"/count"))
		for name, content := range filesIn(t, dir) {
			if strings.HasSuffix(name, ".json") {
				must(t, os.WriteFile(filepath.Join(dir, name), added.ReplaceAll(content, nil), 0o600))
			}
		}
		must(t, errors.Join(check(t, dir), addCut(t, s.options(), dir), check(t, dir)))
		const cut = "cuts/0000000002.json"
		must(t, os.WriteFile(filepath.Join(dir, cut), bytes.Replace(filesIn(t, dir)[cut], []byte("changes"), []byte("bhanges"), 1), 0o600))
		expectError(t, check(t, dir), "damaged")
	})

	t.Run("from cuts that cannot be listed", func(t *testing.T) {
		dir := archived(t)
		must(t, errors.Join(os.RemoveAll(dir+"/count"), os.RemoveAll(dir+"/cuts"), os.Symlink("unmounted", dir+"/cuts")))
		expectError(t, check(t, dir), "listing cuts/")
	})

	t.Run("from the loss of its newest files, and of their count", func(t *testing.T) {
		dir := t.TempDir()
		a := s.startRounds(s.options(), dir)
		s.awaitRounds(dir, 2)
		a.stop()
		must(t, check(t, dir))
		for _, path := range roundsIn(dir) {
			must(t, os.Remove(path))
		}
		expectError(t, check(t, dir), "lacks recent/")
		must(t, errors.Join(addCut(t, s.options(), dir), check(t, dir), os.RemoveAll(dir+"/count")))
		expectError(t, check(t, dir), "count/ lacks")
		if said, code := s.runFor(time.Minute, "restore", dir, "--tag={ann}", "--check"); code != 3 || !strings.Contains(said, "FURTHER") {
			t.Errorf("it exits with %d:\n%s", code, said)
		}
	})

	t.Run("from the loss of its newest files, before it has a cut", func(t *testing.T) {
		dir, options := t.TempDir(), s.options()
		_, err := backup.Take(ctx, options, dir)
		must(t, err)
		options.Network = ignorant{options.Network, "hold"}
		a := s.startArchiveEvery(time.Hour, options, dir)
		s.awaitRounds(dir, 2)
		a.stop()
		must(t, errors.Join(check(t, dir), os.RemoveAll(dir+"/recent")))
		expectError(t, check(t, dir), "lacks recent/")
	})

	t.Run("up to a damaged cut", func(t *testing.T) {
		dir := archived(t)
		must(t, os.Remove(dir+"/cuts/0000000002.json"))
		err := check(t, dir)
		expectError(t, err, "lacks cuts/0000000002.json", "--to ")
		_, advised, _ := strings.Cut(err.Error(), "--to ")
		s.expectOutput([]string{"sound"}, "restore", dir, "--check", "--to", advised)
	})

	t.Run("from another key", func(t *testing.T) {
		var keys []age.Recipient
		for range 2 {
			identity, err := age.GenerateHybridIdentity()
			must(t, err)
			keys = append(keys, identity.Recipient())
		}
		dir, options := t.TempDir(), s.options()
		options.Recipients = keys[:1]
		must(t, addCut(t, options, dir))
		options.Recipients = keys[1:]
		expectError(t, addCut(t, options, dir), "lacks a key")
		options.Recipients = keys
		must(t, addCut(t, options, dir))
	})
}

// Each member has a bad block in its feed, and each a different one.
//
//ci:long
func TestAnArchiveGetsPastDamagedFeeds(t *testing.T) {
	t.Parallel()
	const writes = 800
	dir, s := t.TempDir(), start(t, cluster.Config{Nodes: 3})
	must(t, addCut(t, s.options(), dir))
	value := func(i int) string { return fmt.Sprint("<", i, ">", strings.Repeat(".", 900)) }
	for i := 0; i < writes; i += 10 {
		txn := client.NewTxn().IncrBy(s.on(0, 0, "count"), 10)
		for j := i; j < i+10; j++ {
			txn.Set(s.on(0, 0, fmt.Sprint(j)), value(j))
		}
		s.commit(txn)
	}
	s.expectOutput(nil, "purge") // The logs no longer have these entries.
	for number, node := range s.Nodes() {
		names, _ := filepath.Glob(node.Dir + "/data/feed/*.blocks")
		damaged := false
		for _, name := range names {
			content, err := os.ReadFile(name)
			must(t, err)
			if at := bytes.Index(content, []byte(value(200 * (number + 1))[:8])); at >= 0 {
				file, err := os.OpenFile(name, os.O_WRONLY, 0)
				must(t, err)
				_, err = file.WriteAt([]byte("/"), int64(at))
				must(t, errors.Join(err, file.Close()))
				damaged = true
			}
		}
		if !damaged {
			t.Fatalf("%s has no such block", node.Name)
		}
	}
	must(t, addCut(t, s.options(), dir))
	states, err := backup.States(t.Context(), backup.Options{}, dir)
	must(t, err)
	for i := range writes {
		if !bytes.Contains(states[0].Dump(), []byte(value(i))) {
			t.Fatalf("the archive lacks write %d", i)
		}
	}
}

func TestAnArchiveOutlastsTheManagerThatItWasGiven(t *testing.T) {
	s := start(t, cluster.Config{Managers: 3})
	options, given := s.options(), s.Managers()[0]
	options.Managers = []string{given.Addr}
	a := s.startArchive(options, t.TempDir())
	a.await(1)
	head := s.headOf(0)
	given.Kill()
	head.Kill()
	a.await(1)
}

func TestAnArchiveReloadsItsCredentials(t *testing.T) {
	dir, s := t.TempDir(), start(t, cluster.Config{TLS: true})
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	archive := s.command("archive", dir, "--every=50ms")
	archive.Stdout, archive.Stderr = log, log
	must(t, archive.Start())
	ended := make(chan struct{})
	go func() { archive.Wait(); close(ended) }()
	defer func() { archive.Process.Kill(); <-ended }()
	await := func(saying string) {
		eventually(t, "the archive says "+saying, func() bool {
			select {
			case <-ended:
				t.Fatalf("the archive has ended: %v", archive.ProcessState)
			default:
			}
			said, _ := os.ReadFile(log.Name())
			return regexp.MustCompile(saying).Match(said)
		})
	}
	await(`\ncut at`)
	must(t, archive.Process.Signal(syscall.SIGHUP))
	await(`(?s)reloaded the credentials.*\ncut at`)
}
