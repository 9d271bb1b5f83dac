package node

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/monitor"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/traffic"
	"github.com/tallow-arcade/picket/internal/store"
)

// ready does not depend on the managers once there is a map: whole chains need none.
func (n *node) ready() error {
	switch {
	case n.Map() == nil:
		return errNotJoined
	case n.leaving.Load():
		return errors.New("this node is leaving its chains, and will stop")
	}
	return n.unserved()
}

func (n *node) measure(m monitor.Metrics) {
	m.Flag("node_ready", "Whether the node has a map, can serve, and is not stopping.", n.ready() == nil)
	m.Flag("node_has_leader", "Whether the node is in touch with a leading manager.", n.session.HasLeader())
	m.Certificate(n.Network)
	n.measureClients(m)
	n.measureReplicas(m)
	n.measureTransfers(m)
	n.measureClock(m)

	m.Gauge("keys", "Keys of the chains that this node heads.", float64(n.keys.Load()))
	memory := n.store.Memory()
	m.Gauge("small_keys", "Keys that are in memory.", float64(memory.Keys))
	m.Gauge("small_keys_bytes", "Memory that they take.", float64(memory.Bytes))
	m.Gauge("small_keys_capacity_bytes", "Memory that they may take.", float64(memory.Capacity))
	m.Counter("small_keys_evicted_total", "Keys that were put out of memory for lack of room.", memory.Evictions)
	m.Counter("untimed_request_ids_total", "Request IDs stored that are no UUIDv7s, and so are never forgotten.", n.store.UntimedIDs())
	missed, repeated := n.store.Misses()
	m.Counter("small_keys_missed_total", "Keys that requests had to fetch from the disk, most of them along with their hash tag's others.", missed)
	m.Counter("small_keys_missed_again_total", "An estimate of those that had also been fetched in the five minutes before.", repeated)

	damage := n.store.Damage()
	for part, count := range damage.Found {
		m.Counter("damage_found_total", "Bad values, tables, stretches of the log and blocks of the feed that this process has met.", count, "in", string(part))
	}
	m.Counter("damage_mended_total", "Values, spans of keys and logs that it has fetched from other nodes.", damage.Mended)
	m.Gauge("chains_damaged", "Chains of which damage has taken, or may have, something that is not back yet.", float64(len(n.store.InNeed())))
	n.measureScrubs(m)

	m.Gauge("archive_cut_timestamp_seconds", "When an archive last told this process of a cut that it had stored, or 0. Only chain 0's members are told.", float64(n.archivedAt.Load()))
	m.Gauge("backup_timestamp_seconds", "The same for a cut or a whole backup, and kept through restarts.", float64(n.lastBackup.at.Load()))
	m.Gauge("feed_bytes", "What the change feed takes on disk.", float64(n.store.FeedSize()))
	reach, cutShort := n.store.FeedReach()
	m.Gauge("feed_reach_seconds", "How far back the change feed goes on this node, in running time.", reach.Seconds())
	m.Flag("feed_cut_short", "Whether --feed-size keeps that below --feed-retention.", cutShort)
	m.Flag("disk_slow", "Whether the node tells the managers that its disk is slow.", n.slowDisk.Load())
	late := n.echoes.lateness()
	for _, cause := range view.Causes {
		m.Flag("node_late", "Whether the node finds itself late beside its peers, and asks to step aside.", late.Cause == cause, "cause", string(cause))
	}
	m.Gauge("disk_backlog_bytes", "Entries that wait to be synced.", float64(n.store.Backlog()))
	m.Gauge("disk_sync_lag_seconds", "How long entries wait to be synced.", n.store.SyncLag().Seconds())
	space := n.store.Space()
	m.Gauge("disk_free_bytes", "Room left on the data folder's file system.", float64(space.Free))
	m.Gauge("disk_size_bytes", "Size of the data folder's file system.", float64(space.Size))
	m.Gauge("disk_reserve_bytes", "Room below which the disk counts as nearly full.", float64(space.Reserve))
	m.Flag("disk_nearly_full", "Whether the node's chains refuse writes that add data.", n.store.NearlyFull())
	m.Gauge("disk_background_share", "How much of their rates sweeps, compactions, copies and backups get.", n.store.Pacer().Share(time.Now()))
}

func (n *node) measureClients(m monitor.Metrics) {
	stats := n.server.Stats()
	m.Gauge("clients", "Connected clients.", float64(stats.Clients))
	m.Counter("clients_rejected_total", "Connections beyond the limit.", stats.Rejected)
	m.Counter("clients_stalled_total", "Clients that were cut off since they held memory and made no progress.", stats.Stalled)
	m.Gauge("clients_queued_bytes", "Requests under way, and replies that wait for earlier ones.", float64(stats.QueuedBytes))
	m.Gauge("clients_unread_bytes", "Replies that clients have yet to read.", float64(stats.BufferedBytes))
	const requests, durations = "Data commands that reached this node first.", "Time to answer a sample of the requests."
	m.Counter("requests_total", requests, stats.Reads, "kind", "read")
	m.Counter("requests_total", requests, stats.Writes, "kind", "write")
	for kind, h := range map[string]traffic.Histogram{"read": stats.ReadLatency, "write": stats.WriteLatency} {
		m.Histogram("request_duration_seconds", durations, traffic.LatencyBounds[:], h.Buckets[:], h.Sum, "kind", kind)
	}
	m.Counter("reads_awaited_total", "Reads that had to wait, mostly for a dirty key.", stats.Awaited)
	m.Counter("reads_from_disk_total", "Reads that the cache could not serve.", stats.FromDisk)
	m.Counter("requests_forwarded_total", "Attempts to pass a request to another node.", stats.Forwarded)
	for prefix, count := range stats.Errors {
		m.Counter("errors_total", "Error replies, by their first word.", count, "prefix", prefix)
	}
}

func (n *node) measureReplicas(m monitor.Metrics) {
	roles := map[chain.Role]int{chain.Head: 0, chain.Middle: 0, chain.Tail: 0, chain.Learner: 0, chain.None: 0}
	var leaseless, uncommitted int
	var answered, standstills uint64
	for r := range n.replicas() {
		status := r.Status()
		roles[status.Role]++
		uncommitted += status.Uncommitted
		answered += status.Answered
		standstills += status.Standstills
		if !status.Lease && status.Role.IsMember() {
			leaseless++
		}
	}
	for role, count := range roles {
		m.Gauge("replicas", "Replicas on this node, by role.", float64(count), "role", string(role))
	}
	m.Gauge("members_without_lease", "Members that refuse reads because their lease has expired.", float64(leaseless))
	m.Gauge("entries_uncommitted", "Entries that are logged here but not known to be committed.", float64(uncommitted))
	m.Counter("tail_answers_total", "Questions about the commit point that this node answered as a tail.", answered)
	m.Counter("tail_standstills_total", "Times that this node stood still as a tail, for the readers of a hot key.", standstills)
}

func (n *node) measureTransfers(m monitor.Metrics) {
	stats := n.courier.Stats()
	const settled = "Transfers that this node has settled, by outcome."
	m.Gauge("transfers_pending", "Unsettled transfers of the chains that this node heads.", float64(stats.Pending))
	m.Gauge("transfer_oldest_pending_seconds", "The age of the oldest of those.", stats.Oldest.Seconds())
	m.Counter("transfers_settled_total", settled, stats.Done, "outcome", "done")
	m.Counter("transfers_settled_total", settled, stats.Refunded, "outcome", "refunded")
	m.Counter("transfers_unclaimed_total", "Settlements that had to put some goods, or a ledger line, into a key beside their own.", stats.Unclaimed)
}

// trafficMeter returns a function that tells what clients did since its last call.
func (n *node) trafficMeter() func() control.Traffic {
	var before traffic.Stats
	var fit store.Fit
	since := time.Now()
	return func() control.Traffic {
		stats, seconds := n.server.Stats(), time.Since(since).Seconds()
		failures := func(s traffic.Stats) uint64 {
			return s.Errors["UNAVAILABLE"] + s.Errors["INDOUBT"]
		}
		memory, space, clock := n.store.Memory(), n.store.Space(), n.clock.Read().Status
		_, repeated := n.store.Misses()
		fit.Note(time.Since(since), stats.Reads+stats.Written, repeated)
		traffic := control.Traffic{
			Memory:       control.Memory{Bytes: memory.Bytes, Capacity: memory.Capacity, Full: n.store.Partial(), TooSmall: fit.TooSmall()},
			Disk:         control.Disk{FreeBytes: space.Free, SizeBytes: space.Size},
			Keys:         n.keys.Load(),
			LastBackup:   n.lastBackup.at.Load(),
			BlindChains:  n.blind.Load(),
			Usage:        n.usage.Load(),
			NearlyFull:   n.store.NearlyFull(),
			ClockDoubted: clock.Jump != 0,
			ClockJump:    clock.Jump.Seconds(),
			LoneClock:    clock.Unconfirmed,
			Damaged:      n.store.InNeed(),
			Aside:        slices.DeleteFunc(n.store.Aside(), func(path string) bool { return store.IsDisowned(path) || store.IsDisputed(path) }),
			Differences:  n.differences(),
			Reads:        float64(stats.Reads-before.Reads) / seconds,
			DiskReads:    float64(stats.FromDisk-before.FromDisk) / seconds,
			Writes:       float64(stats.Written-before.Written) / seconds,
			Failures:     float64(failures(stats)-failures(before)) / seconds,
			ReadLatency:  latencySince(before.ReadLatency, stats.ReadLatency),
			WriteLatency: latencySince(before.WriteLatency, stats.WriteLatency),
		}
		if m := n.Map(); m != nil {
			for _, hot := range stats.HotKeys {
				const shown = 80
				traffic.HotKeys = append(traffic.HotKeys, control.HotKey{Key: strings.ToValidUTF8(hot.Key[:min(len(hot.Key), shown)], "?"),
					Chain: m.ChainOf(view.SlotOf([]byte(hot.Key))), Rate: hot.Rate})
			}
		}
		before, since = stats, time.Now()
		return traffic
	}
}

// latencySince counts the bucket without a bound into the last one that has one.
func latencySince(before, after traffic.Histogram) control.Latency {
	latency := control.Latency{}
	for i, count := range after.Buckets {
		if count > before.Buckets[i] {
			latency[traffic.LatencyBounds[min(i, len(traffic.LatencyBounds)-1)]] += count - before.Buckets[i]
		}
	}
	return latency
}
