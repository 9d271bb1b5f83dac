package redis

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// listedShares returns the node's own chains for which CLUSTER SLOTS lists this port.
func (s *Session) listedShares() []view.Share {
	if s.node.Chains() == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.node.Map().Layout()), func(share view.Share) bool {
		return s.node.Replica(share.Chain) == nil || !s.lists(s.node.View(share.Chain))
	})
}

func commandInfo(s *Session) (text string) {
	if !s.readsAll() {
		return ""
	}
	all := s.node.Calls()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		c := all[name]
		text += fmt.Sprintf("cmdstat_%s:calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d\r\n",
			name, c.Count, c.Time.Microseconds(), float64(c.Time.Microseconds())/float64(max(c.Count, 1)), c.Rejected, c.Failed)
	}
	return text
}

// keyspaceInfo needs no lease, unlike DBSIZE, so that INFO answers in an outage. Its counts may be a little behind.
func keyspaceInfo(s *Session) string {
	var keys int64
	if s.readsAll() {
		s.eachListedState(func(state kv.Reader, _ kv.Timestamp) { keys += command.Size(state) })
	}
	if keys == 0 {
		return ""
	}
	share, left := s.node.deadlines[count(s.conn.Port == view.ReplicaPort)].estimate(s)
	return fmt.Sprintf("db0:keys=%d,expires=%.0f,avg_ttl=%.0f\r\n", keys, share*float64(keys), left)
}

func (s *Session) eachListedState(read func(state kv.Reader, now kv.Timestamp)) {
	for _, share := range s.listedShares() {
		if replica := s.node.Replica(share.Chain); replica != nil {
			state := replica.State()
			now, _ := replica.TimeOfDay()
			read(state, now)
			_ = state.Err() // Damage only makes a statistic too low, and has an alert of its own.
			state.Close()
		}
	}
}

// deadlineSample is what the first few of a port's chains say of deadlines. No chain counts those, and a node may have millions.
type deadlineSample struct {
	mu          sync.Mutex
	good        time.Duration // until this uptime
	share, left float64
}

// estimate returns the share of the keys that have a deadline, and their mean time left, in milliseconds.
func (d *deadlineSample) estimate(s *Session) (share, left float64) {
	const enough, most = 10_000, 200_000
	const restPerWork = 100
	d.mu.Lock()
	defer d.mu.Unlock()
	start := s.node.Uptime()
	if start < d.good {
		return d.share, d.left
	}
	var keys, timed float64
	s.eachListedState(func(state kv.Reader, now kv.Timestamp) {
		if timed < enough {
			keys += float64(command.Size(state))
			command.Alarms(state, func(at kv.Timestamp) bool {
				timed, left = timed+1, left+float64(max(at-now, 0))
				return timed < most
			})
		}
	})
	d.share, d.left, d.good = min(1, timed/max(keys, 1)), left/max(timed, 1), start+restPerWork*(s.node.Uptime()-start)
	return d.share, d.left
}

const errTooManyToCount redisError = "ERR counting these slots' keys would take more than 1.5 s; ask for fewer, or order by another metric"

// clusterSlotStats is: CLUSTER SLOT-STATS SLOTSRANGE first last | ORDERBY metric [LIMIT n] [ASC|DESC]
func (s *Session) clusterSlotStats(args [][]byte) (any, error) {
	usage, keys := s.node.Observers.Recent.Slots(), map[view.Slot]int{}
	metrics := map[string]func(view.Slot) float64{
		"key-count":         func(slot view.Slot) float64 { return float64(keys[slot]) },
		"network-bytes-in":  func(slot view.Slot) float64 { return usage[slot].BytesIn },
		"network-bytes-out": func(slot view.Slot) float64 { return usage[slot].BytesOut },
		"requests":          func(slot view.Slot) float64 { return usage[slot].Requests },
	}
	query, err := parseSlotQuery(args)
	metric := metrics[query.metric]
	if err != nil {
		return nil, err
	} else if metric == nil && query.direction != 0 {
		return nil, redisError("ERR Unrecognized sort metric for ORDERBY; use key-count, requests, network-bytes-in or network-bytes-out")
	}
	var slots []view.Slot
	for _, share := range s.listedShares() {
		for slot := max(share.First, query.First); slot <= min(share.Last, query.Last); slot++ {
			slots = append(slots, slot)
		}
	}
	choose := func() {
		if metric != nil {
			slices.SortStableFunc(slots, func(a, b view.Slot) int { return query.direction * cmp.Compare(metric(a), metric(b)) })
			slots = slots[:min(len(slots), query.limit)]
		}
	}
	if query.metric != "key-count" { // Then only the chosen slots' keys need counting.
		choose()
	}
	if err := s.countKeys(slices.Sorted(slices.Values(slots)), keys); err != nil {
		return nil, err
	}
	choose()
	names := slices.Sorted(maps.Keys(metrics))
	return arrayOf(slots, func(slot view.Slot) any {
		var stats pairs
		for _, name := range names {
			stats = append(stats, name, int64(math.Round(metrics[name](slot))))
		}
		return []any{int(slot), stats}
	}), nil
}

// countKeys takes slots in order, and reads each run of them in one chain at once.
func (s *Session) countKeys(slots []view.Slot, keys map[view.Slot]int) error {
	m, inTime := s.node.Map(), func() bool { return s.node.Uptime() < s.deadline }
	for len(slots) > 0 {
		id, n := m.ChainOf(slots[0]), 1
		for n < len(slots) && slots[n] == slots[n-1]+1 && m.ChainOf(slots[n]) == id {
			n++
		}
		var counts map[view.Slot]int
		var finished, whole bool
		run := view.Range{First: slots[0], Last: slots[n-1]}
		err := s.readUnexpired(id, run.First, func(state kv.Reader, clock kv.Clock, served view.Range) error {
			counts, finished = command.CountKeys(state, run, inTime)
			whole = served.Has(run.Last)
			return command.AnyOverdueIn(state, clock, run) // After a listing, the state is of that listing's instant.
		})
		switch {
		case err != nil:
			return err
		case !whole:
			return errSlotsMoving
		case !finished:
			return errTooManyToCount
		}
		maps.Copy(keys, counts)
		slots = slots[n:]
	}
	return nil
}

type slotQuery struct {
	view.Range
	metric           string
	limit, direction int // 1 ascends, -1 descends, and 0 is the order of the slots
}

func parseSlotQuery(args [][]byte) (slotQuery, error) {
	if command.Is(args[0], "slotsrange") && len(args) == 3 {
		first, badFirst := strconv.Atoi(string(args[1]))
		last, badLast := strconv.Atoi(string(args[2]))
		if badFirst != nil || badLast != nil || first < 0 || first > last || last >= view.SlotCount {
			return slotQuery{}, redisError("ERR Invalid or out of range slot")
		}
		return slotQuery{Range: view.Range{First: view.Slot(first), Last: view.Slot(last)}}, nil
	} else if !command.Is(args[0], "orderby") {
		return slotQuery{}, errSyntax
	}
	q := slotQuery{view.Range{Last: view.SlotCount - 1}, strings.ToLower(string(args[1])), 16, -1}
	for options := args[2:]; len(options) > 0; options = options[1:] {
		switch {
		case command.Is(options[0], "asc"):
			q.direction = 1
		case command.Is(options[0], "desc"):
			q.direction = -1
		case command.Is(options[0], "limit") && len(options) > 1:
			options = options[1:]
			q.limit, _ = strconv.Atoi(string(options[0]))
			if q.limit < 1 || q.limit > view.SlotCount {
				return q, redisError("ERR Limit has to lie in between 1 and 16384 (maximum number of slots).")
			}
		default:
			return q, errSyntax
		}
	}
	return q, nil
}
