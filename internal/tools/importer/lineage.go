package importer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// An address says nothing of the data behind it: another Redis may answer there, or the same one with an empty or old
// disk. So a source counts as the one that was read before only on evidence: its lineage, its keys, or the user's word.

// history is where one server's data comes from, and how far it has got.
type history struct {
	Process string `json:"process"`
	Addr    string `json:"addr,omitempty"`
	// Stream is its replication ID, and Offset its place there.
	Stream string `json:"stream"`
	Offset int64  `json:"offset"`
	// Followed changes whenever it is a replica, and is empty if it has not been one since its statistics began.
	Followed string `json:"followed,omitempty"`
	evictions
	// parent is the stream that it followed before it was promoted, and partedAt the first offset that it lacks of that.
	parent   string
	partedAt int64
}

func historyOf(process, addr string, info map[string]string) history {
	h := history{Process: process, Addr: addr, Stream: info["master_replid"], Offset: integer(info["master_repl_offset"]), evictions: evictionsIn(info)}
	h.Followed = followedIn(info)
	if strings.Trim(info["master_replid2"], "0") != "" {
		h.parent, h.partedAt = info["master_replid2"], integer(info["second_repl_offset"])
	}
	return h
}

// untold is the Followed of a cluster's node before Redis 7, which becomes a replica without a trace.
const untold = "untold"

// followedIn needs INFO's commandstats too.
func followedIn(info map[string]string) string {
	if received, tells := info["total_net_repl_input_bytes"]; tells {
		return strings.TrimLeft(received, "0")
	} else if info["cluster_enabled"] == "1" {
		return untold
	}
	return info["cmdstat_replicaof"] + info["cmdstat_slaveof"] + info["cmdstat_failover"]
}

// integer reads a number of INFO, which is 0 if the server gives none.
func integer(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

// continues reports whether only clients' writes and deadlines lie between the two.
func (now history) continues(then history) bool {
	isHeir := now.parent != "" && now.parent == then.Stream && now.partedAt > then.Offset
	if now.Process != then.Process {
		return isHeir && !then.Lost && now.noneEver()
	}
	return now.noneSince(then.evictions) && (now.Stream == then.Stream || isHeir || now.stayedMasterSince(then))
}

// stayedMasterSince reports whether a process is known to have taken no other's data since a look. The zero look is its start.
// Its stream cannot tell: a master takes a new one, and forgets its parent, whenever its backlog is made or freed.
func (now history) stayedMasterSince(then history) bool {
	return now.parent == "" && now.Followed == then.Followed && now.Followed != untold && !now.wasResetSince(then.evictions)
}

// frontier is the furthest that a server is known to have got. It is safe for concurrent use.
type frontier struct {
	mu sync.Mutex
	at history
}

func (f *frontier) advance(to history) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if to.Stream != f.at.Stream || to.Offset >= f.at.Offset {
		f.at = to
	}
}

func (f *frontier) get() history {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.at
}

// lineage has the history of each of a source's masters.
type lineage []history

// continues reports whether each of the earlier masters has an heir.
func (now lineage) continues(then lineage) bool {
	for _, earlier := range then {
		if !slices.ContainsFunc(now, func(h history) bool { return h.continues(earlier) }) {
			return false
		}
	}
	return len(then) > 0
}

// id is how the user vouches for a source. It changes with each restart, failover, eviction or move of a slot,
// so their word covers no later loss.
func (src *source) id() string {
	sum := xxhash.New()
	for _, h := range src.lineage {
		fmt.Fprintln(sum, h.Process, h.Stream, h.Evicted, h.Since, h.Seal, src.holdings[h.Process])
	}
	return fmt.Sprintf("%016x", sum.Sum64())
}

func (o *Options) takesForSame(ctx context.Context, src *source, then sighting, earlier lineage) bool {
	return o.SameSource == src.id() || src.lineage.continues(earlier) && then.keptSlots(src) &&
		src.ancestorsKeptAll(ctx, o.Source, earlier) && then.bystandersKeptOut(ctx, o.Source, src)
}

func (o *Options) unproved(src *source, difference string) error {
	return refuse("the source may not be the one that %s is of: it is another Redis, or has restarted, evicted keys or reset its count of those, lost a master, lost writes in a failover, "+
		"or moved slots, perhaps without their keys, or an earlier run has met such a source; and %s. If its data is the right one, and no slots are still to move, run this again with --same-source %s. For another Redis, or to keep what only Picket has, use another --dir",
		o.Dir, difference, src.id())
}

// prove fails unless a key that the source lacks has been deleted by a client, or has run out.
// Redis forgets what speaks against it, so a lineage that has once failed proves nothing in a later run.
func (f *follower) prove(ctx context.Context, src *source) error {
	if f.takesForSame(ctx, src, f.origin.last, f.origin.owed(src)) {
		return nil
	}
	if err := f.origin.noteBreak(); err != nil {
		return err
	}
	return f.proveByKeys(ctx, src)
}

// proveByKeys fails unless the source has every key that was brought, as it was brought, but for what has run out.
func (f *follower) proveByKeys(ctx context.Context, src *source) error {
	f.board.update(func(s *Status) { s.State, s.Compared, s.Total = Comparing, 0, src.keys })
	room, fromLedger := newRoom(f.Parallel), pass{id: rand.Uint64(), ledger: f.ledger, row: row(rowRecord, "")}
	for !fromLedger.isOver() {
		keys, err := fromLedger.next(ctx, f.Parallel)
		if err != nil {
			return err
		}
		slices.SortFunc(keys, func(a, b string) int { return strings.Compare(src.shardOf(a).addr, src.shardOf(b).addr) })
		err = room.each(len(keys), func(start, end int) func(int, *place) error {
			firsts := src.beginReads(ctx, keys[start:end])
			return func(i int, p *place) error { return f.expectAsBrought(ctx, src, firsts[i-start], p) }
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) expectAsBrought(ctx context.Context, src *source, first beginning, p *place) error {
	r, err := f.ledger.get(f.Rewrite.apply(first.key))
	if err != nil || r.claim != brought {
		return err
	}
	found, err := src.shardOf(first.key).read(ctx, first, p.mayGrow)
	if err == errVanished || errors.As(err, new(unfit)) {
		found = nil
	} else if err != nil {
		return err
	}
	by, possible := r.after.becomes(found, timedFields(r.timed))
	if !possible || by > time.Now().Add(clockLeeway).UnixMilli() {
		return f.unproved(src, fmt.Sprintf("keys such as %.100q would now be deleted or overwritten in Picket", first.key))
	}
	return nil
}
