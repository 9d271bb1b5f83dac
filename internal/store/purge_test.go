package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// filesWith returns the files under a folder that have the text.
func filesWith(t *testing.T, disk vfs.FS, dir, text string) (paths []string) {
	names, err := disk.List(dir)
	must(t, err)
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		if info, err := disk.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, filesWith(t, disk, path, text)...)
		} else if file, err := disk.Open(path); err == nil {
			if data, _ := io.ReadAll(file); bytes.Contains(data, []byte(text)) {
				paths = append(paths, path)
			}
			file.Close()
		}
	}
	return paths
}

func TestPurgeLeavesNothingThatWasDeleted(t *testing.T) {
	const secret = "a player's secret"
	disk := vfs.NewCrashableMem()
	opts := testOptions(disk)
	opts.LogBytes = 2 << 20
	s := open(t, opts)
	var log []kv.Entry
	commit := func(ops ...kv.Op) {
		log = append(log, entry(view.Seq(len(log)+1), ops...))
		s.commit(0, log[len(log)-1])
	}
	save := append([]byte(secret), noise(0, 5000)...)
	for i := range 300 { // The log goes round, so its recycled files have the secret beyond their ends.
		commit(put("dsave", "", save), put("dkept", string(rune('a'+i%100)), noise(i, 5000)))
	}
	// A snapshot takes both this value and its tombstone to the last level, where no compaction would meet them again.
	commit(append(asRows("drows"), put("drows", "f", []byte(secret)), put("dsmall", "", []byte(secret)), put("rid", "", []byte(secret)))...)
	pinned := s.Chain(0).pin()
	commit(kv.Op{Kind: kv.Clear, Key: []byte("dsmall")}, kv.Op{Kind: kv.Clear, Key: []byte("dsave")},
		kv.Op{Kind: kv.Delete, Key: []byte("drows"), Field: []byte("f")}, put("rid", "", []byte("erased")))
	must(t, s.flush())
	s.engine.Compact(t.Context())

	soon, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := s.Purge(soon); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with a snapshot open, Purge returned %v", err)
	}
	pinned.close()
	if len(filesWith(t, disk, "node", secret)) < 3 {
		t.Fatal("the secret has gone by itself")
	}
	must(t, s.Purge(t.Context()))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	if paths := filesWith(t, disk, "node", secret); len(paths) > 0 {
		t.Errorf("the secret is still in %v", paths)
	}
	must(t, s.Close())

	opts.FS = crashed
	s = open(t, opts)
	defer s.Close()
	if !bytes.Equal(s.dump(0), stateAfter(log).Dump()) {
		t.Error("the purge has changed the state")
	}

	must(t, crashed.MkdirAll("node/damaged/earlier", 0o700))
	if err := s.Purge(t.Context()); err == nil {
		t.Error("Purge succeeded beside data that was set aside")
	}
}

func TestAPurgeSoonAfterAStartEmptiesTheLogToo(t *testing.T) {
	const secret = "a player's secret"
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	s.commit(0, entry(1, put("dsmall", "", []byte(secret))))
	for range 3 { // Each start takes the log to a later segment.
		must(t, s.Close())
		s = open(t, testOptions(disk))
	}
	defer s.Close()
	s.commit(0, entry(2, put("dsmall", "", []byte(secret))))
	s.commit(0, entry(3, kv.Op{Kind: kv.Clear, Key: []byte("dsmall")}))
	must(t, s.Purge(t.Context()))
	if paths := filesWith(t, disk, "node", secret); len(paths) > 0 {
		t.Errorf("the secret is still in %v", paths)
	}
}
