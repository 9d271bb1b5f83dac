package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/sys/durable"
)

// origin finds a follower's source again after a failover, and keeps the last sighting of it on disk.
type origin struct {
	path    string
	saved   []byte
	options rueidis.ClientOption
	// unused are the replicas that no client uses, by the user's word.
	unused []string
	last   sighting
	// saving is for saveReached and noteBreak, which reads call concurrently.
	saving sync.Mutex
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
	// Standbys has the latest known counts of a cluster's replicas and former masters, by process.
	Standbys map[string]tenure `json:"standbys,omitempty"`
	// Excused are the IDs of a cluster's nodes that had slots, were replicas, or had failed.
	Excused []string `json:"excused,omitempty"`
	// Spares has the process of each of its other nodes, by its ID. That is empty if it has never answered.
	Spares map[string]string `json:"spares,omitempty"`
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

// look opens the source at one of its servers. It records any sign of loss, even if it then fails, and so does each read.
func (o *origin) look(ctx context.Context, addr, name string) (*source, error) {
	src := new(source)
	err := src.open(ctx, o.options, addr, name)
	if isSignOfLoss(err) || src.showsLossSince(o.last) {
		err = cmp.Or(o.noteBreak(), err)
	}
	if err != nil {
		src.close()
		return nil, cmp.Or(o.noteEvictingPolicies(src), err)
	}
	src.reportLossTo(o.noteBreak)
	return src, nil
}

// open returns the masters that the user's address now leads to. They need not have the data that was read before.
func (o *origin) open(ctx context.Context) (*source, error) {
	from := o.options.InitAddress[0]
	src, err := o.look(ctx, from, "")
	if err != nil && from == o.last.From {
		for addr, name := range o.last.Nodes { // Each call tries one, at random.
			if other, failed := o.look(ctx, addr, name); failed == nil && other.nodes != nil {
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
		if src, err = o.look(ctx, master, ""); err != nil {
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
	} else if promoted := now.noteStandbys(ctx, o.options, src, o.last, o.unused); promoted != "" {
		return twoMasters(promoted)
	} else if err := now.noteBystanders(ctx, o.options, src, o.last); err != nil {
		return err
	}
	o.last = now
	return o.save()
}

// noteEvictingPolicies records which known masters may evict by now, though the look has failed. Their heirs would not tell.
func (o *origin) noteEvictingPolicies(src *source) error {
	o.saving.Lock()
	defer o.saving.Unlock()
	changed := false
	for i, then := range o.last.Lineage {
		if !then.Allowed && slices.ContainsFunc(src.lineage, func(now history) bool { return now.Process == then.Process && now.Allowed }) {
			o.last.Lineage[i].Allowed, changed = true, true
		}
	}
	if !changed {
		return nil
	}
	return o.save()
}

// noteBreak records that no source continues the last look. Only its keys or the user's word can then prove one.
func (o *origin) noteBreak() error {
	o.saving.Lock()
	defer o.saving.Unlock()
	o.last.Lineage.noteLoss()
	o.last.Marks = nil
	return o.save()
}

// saveReached comes between a read of the source and its use. An heir is measured against what is on disk, so that must
// cover every write that Picket has. It need not cover an expiry, which an heir repeats by itself.
func (o *origin) saveReached(src *source, s *shard, bringsWrite bool) error {
	now, i := s.reached.get(), slices.Index(src.shards, s)
	o.saving.Lock()
	defer o.saving.Unlock()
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
func (o *origin) owed(src *source) lineage {
	if o.last.marksFit(src) {
		return src.lineage
	}
	return o.last.Lineage
}

// marksFit reports whether an earlier release has seen this very process, and it has evicted nothing.
// Those releases noted no slots or epochs, so their look proves nothing of a cluster.
func (then sighting) marksFit(src *source) bool {
	if then.Marks == nil || then.Nodes != nil || src.nodes != nil {
		return false
	}
	now := src.lineage[0]
	hasOwnData := slices.Contains(then.Marks, now.Stream) || now.stayedMasterSince(history{})
	return now.Process == then.Attendance.RunID && hasOwnData && now.noneEver()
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
		now, err = o.look(ctx, addr, src.nodes[addr])
	} else {
		now, err = o.open(ctx)
	}
	if err != nil {
		return err
	}
	defer now.close()
	if !now.hasLayoutOf(src) || now.wasResetSince(src) || now.seal != src.seal || !now.lineage.continues(o.last.Lineage) {
		return errSourceChanged
	}
	for i, s := range src.shards {
		s.commands, s.connections, s.headroom = now.shards[i].commands, now.shards[i].connections, now.shards[i].headroom
	}
	return o.accept(ctx, now)
}
