package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/durable"
)

// origin finds a follower's source again after a failover, and keeps the last sighting of it on disk.
type origin struct {
	path    string
	saved   []byte
	options rueidis.ClientOption
	// unused are the replicas that no client uses, by the user's word.
	unused []string
	last   sighting
	// advancing is for saveReached, which alone is called concurrently.
	advancing sync.Mutex
}

// sighting is one look at a source.
type sighting struct {
	// From is the address that the user gave.
	From string `json:"from"`
	// Nodes are a cluster's addresses, each with the name that it announces.
	Nodes   map[string]string `json:"nodes,omitempty"`
	Lineage lineage           `json:"lineage"`
	// Marks is what earlier releases wrote in place of Lineage. It has the masters' replication IDs.
	Marks []string `json:"marks,omitempty"`
	// Holdings are as in source.
	Holdings map[string]holding `json:"holdings,omitempty"`
	// Spares are a cluster's masters that have no slots.
	Spares lineage `json:"spares,omitempty"`
	// At is just before the look, and zero outside a cluster.
	At time.Time `json:"at,omitzero"`
	// Replicas are all other servers that have had the data of a master outside a cluster, each with the replication ID that it had.
	Replicas   map[string]string `json:"replicas,omitempty"`
	Attendance attendance        `json:"last,omitzero"`
	// doubted are the replicas that may have been promoted.
	doubted []string
}

func loadOrigin(path string, options rueidis.ClientOption) (*origin, error) {
	o := &origin{path: path, options: options}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return o, nil
	} else if err = cmp.Or(err, json.Unmarshal(data, &o.last)); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return o, nil
}

// open returns the masters that the user's address now leads to. They need not have the data that was read before.
func (o *origin) open(ctx context.Context) (*source, error) {
	from := o.options.InitAddress[0]
	src, err := openSourceAt(ctx, o.options, from, "")
	if err != nil && from == o.last.From {
		for addr, name := range o.last.Nodes { // Each call tries one, at random.
			if other, failed := openSourceAt(ctx, o.options, addr, name); failed == nil && other.nodes != nil {
				src, err = other, nil
			} else if failed == nil { // It is no cluster, so the address has gone to another Redis.
				other.close()
			}
			break
		}
	}
	unsynced, _ := errors.AsType[unsyncedError](err)
	master := unsynced.master
	if err == nil && src.master != "" {
		src.close()
		master = src.master
	}
	if master != "" { // A replica is always a little behind, and cannot say how far.
		if src, err = openSourceAt(ctx, o.options, master, ""); err != nil {
			err = fmt.Errorf("%s is a replica, so its master %s is followed: %w", from, master, err)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case src.shards[0].isPicket:
		src.close()
		return nil, refuse("--follow reads Redis and Valkey; to move a Picket, use `picket archive` and `picket restore`, which also bring its request IDs")
	case src.master != "":
		src.close()
		return nil, errors.New("it is a replica of a replica; give the master as --from")
	}
	return src, nil
}

// accept records a source that has been proved to be the same, and accounts for its replicas.
func (o *origin) accept(ctx context.Context, src *source) error {
	now := sighting{From: o.options.InitAddress[0], Nodes: src.nodes, Lineage: slices.Clone(src.lineage), Holdings: src.holdings, Attendance: src.attendance}
	if src.nodes == nil {
		if err := o.callRoll(ctx, src, &now); err != nil {
			return err
		}
	} else if err := o.checkClusterReplicas(ctx, src); err != nil {
		return err
	} else {
		now.At, now.Spares = src.at, o.askSpares(ctx, src)
	}
	o.last = now
	return o.save()
}

// noteBreak records that no source continues the last look. Only its keys or the user's word can then prove one.
func (o *origin) noteBreak() error {
	o.last.Lineage.noteLoss()
	o.last.Marks = nil
	return o.save()
}

// saveReached comes between a read of the source and its use. An heir is measured against what is on disk, so that must
// cover every write that Picket has. It need not cover an expiry, which an heir repeats by itself.
func (o *origin) saveReached(src *source, s *shard, bringsWrite bool) error {
	now, i := s.reached.get(), slices.Index(src.shards, s)
	o.advancing.Lock()
	defer o.advancing.Unlock()
	then := o.last.Lineage[i]
	switch {
	case now.Process == "":
		return nil
	case now.Stream != then.Stream: // Only a whole look can tell why.
		return sourceError{errSourceChanged}
	case !bringsWrite || now.Offset <= then.Offset:
		return nil
	}
	o.last.Lineage[i].Offset = now.Offset
	err := o.save()
	if err != nil {
		o.last.Lineage[i] = then
	}
	return err
}

// owed returns the masters of which the source must have heirs, or nothing if it cannot be proved in that way.
func (o *origin) owed(ctx context.Context, src *source) lineage {
	if o.last.marksFit(src) {
		return src.lineage
	}
	return slices.DeleteFunc(slices.Clone(o.last.Lineage), func(then history) bool { return o.wasDrained(ctx, src, then) })
}

// marksFit reports whether an earlier release has seen these very processes, and they have evicted nothing.
func (then sighting) marksFit(src *source) bool {
	return then.Marks != nil && maps.Equal(then.Nodes, src.nodes) && !slices.ContainsFunc(src.lineage, func(now history) bool {
		isSame := slices.Contains(then.Marks, now.Stream) // Each process that is a master has a stream of its own.
		if src.nodes == nil {
			isSame = now.Process == then.Attendance.RunID && (isSame || now.stayedMasterSince(history{}))
		}
		return !isSame || !now.noneEver()
	})
}

func (o *origin) save() error {
	data, err := json.Marshal(o.last)
	if err != nil || bytes.Equal(data, o.saved) {
		return err
	} else if err := durable.ReplaceFile(o.path, data); err != nil {
		return Refusal{err}
	}
	o.saved = data
	return nil
}

// confirm fails unless the source still has the same masters, with the same slots.
func (o *origin) confirm(ctx context.Context, src *source) (err error) {
	var now *source
	if addr := src.shards[0].addr; src.nodes != nil { // The node that the user gave may be gone for good.
		now, err = openSourceAt(ctx, o.options, addr, src.nodes[addr])
	} else {
		now, err = o.open(ctx)
	}
	if err != nil {
		return err
	}
	defer now.close()
	if now.layout != src.layout || now.wasResetSince(src) || now.seal != src.seal || !now.lineage.continues(o.last.Lineage) {
		return errSourceChanged
	}
	for i, s := range src.shards {
		s.commands, s.connections, s.headroom = now.shards[i].commands, now.shards[i].connections, now.shards[i].headroom
	}
	return o.accept(ctx, now)
}
