package node

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Beyond maxDiskBacklog, the node takes no more entries until its disk has caught up.
const maxDiskBacklog = 64 << 20

// damagedFile tells the next start that this run found damage which the store cannot mend.
const damagedFile = "DAMAGED"

// openStore sets the data aside if its damage leaves the store nothing to go on from (D5). The node
// then comes back empty and copies its chains afresh, which the protocol allows of any node at any time (C2).
func (n *node) openStore() (err error) {
	options := store.Options{Dir: n.Dir, FS: watchedFS{cmp.Or(n.FS, vfs.Default), &n.reads}, CacheBytes: n.CacheBytes, Feed: n.Feed, Logger: n.Logger,
		Events: diskEvents{n}, AfterSync: func(entries int) { n.echoes.noteSync(entries); n.afterSync(entries) }}
	note := filepath.Join(n.Dir, damagedFile)
	damage, unmarked := os.ReadFile(note)
	if unmarked != nil {
		if n.store, err = store.Open(options); !errors.Is(err, store.ErrDamaged) {
			return err
		}
		damage = []byte(err.Error())
	}
	n.Logger.Error("the data is damaged beyond mending; setting it aside to copy it afresh from other nodes", "damage", string(damage))
	if err := store.Quarantine(options); err != nil {
		return err
	}
	if err := os.RemoveAll(note); err != nil {
		return err
	}
	n.store, err = store.Open(options)
	return err
}

func (n *node) warm() {
	began := time.Now()
	n.store.Warm(n.ctx)
	n.loaded.Store(true)
	if memory := n.store.Memory(); memory.Keys > 0 {
		n.Logger.Info("loaded the small keys", "keys", memory.Keys, "bytes", memory.Bytes, "all", !n.store.Partial(), "took", time.Since(began))
	}
}

// check stops the node on an error from its disk. After a failed sync nobody
// can say what the disk holds, so nothing more may be acknowledged.
func (n *node) check(err error) {
	if err == nil {
		return
	}
	if errors.Is(err, store.ErrDamaged) {
		// If this fails too, the next run finds the same damage for itself.
		_ = os.WriteFile(filepath.Join(n.Dir, damagedFile), []byte(err.Error()), 0o644)
	}
	n.Crash(err)
}

type diskEvents struct{ node *node }

// Synced only takes note. The replicas are told together, in afterSync.
func (e diskEvents) Synced(id view.ChainID, ticket uint64) {
	r := e.node.cluster.Load().replica(id)
	if r == nil { // The store has mended the chain's log.
		return
	}
	e.node.synced = append(e.node.synced, upcoming{replica: r, prospect: chain.Prospect{Ticket: ticket}})
}

func (e diskEvents) Failed(err error) { e.node.check(err) }

// deadDiskAfter is far beyond any hiccup, and long after the node has lost its places.
const deadDiskAfter = 30 * time.Second

// cutAtDeadDisk runs until ctx ends. A large read, a scan and a write's own reads cannot be called back from
// the disk. So the node ends its connections, as a crash would have. It does so again for as long as the disk hangs, since clients come back.
func cutAtDeadDisk(ctx context.Context, stall func() time.Duration, cut func()) {
	for cuts := 0; wait.Sleep(ctx, wait.Round(time.Second)); {
		due := int(stall() / deadDiskAfter)
		if due > cuts {
			cut()
		}
		cuts = due
	}
}

// diskWatch tells a slow disk from a hiccup (M2). Its debt grows while syncs
// are slow, and shrinks at half that speed while they are not. A node that was
// removed has little to sync, and that must not pass for a cure.
type diskWatch struct {
	debt    time.Duration
	sampled chain.Time
}

// sample is called on every tick, and reports whether the disk counts as slow.
func (w *diskWatch) sample(now chain.Time, working bool, syncLag, lease time.Duration) bool {
	elapsed := min(now-w.sampled, lease/4) // A pause is no evidence against the disk.
	w.sampled = now
	switch {
	case syncLag <= lease/16:
		w.debt = max(w.debt-elapsed/2, 0)
	case working:
		w.debt = min(w.debt+elapsed, 4*lease)
	default: // The last sync was slow. On an idle cluster no other may ever come.
		w.debt = max(w.debt-elapsed/32, 0)
	}
	return w.debt >= 2*lease
}
