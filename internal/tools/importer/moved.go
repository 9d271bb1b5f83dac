package importer

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A master that loses a slot drops whatever keys it has not migrated, and that looks just like a client's DEL. The slot
// may then come back, and Redis does not tell which slots a command was for. So a cluster's lineage proves something only
// while no master has been given a slot at all. Each read ends with that question, and so does each look.

// holding is one look at a master of a cluster.
type holding struct {
	Slots []string `json:"slots"`
	tenure
}

// tenure changes whenever a node is given a slot. Before Redis 7 it misses a move that has no key and no new epoch.
type tenure struct {
	Epoch int64 `json:"epoch,omitempty"`
	// Assignments counts its calls of CLUSTER SETSLOT, and Fillings those that give slots to a new or emptied node.
	Assignments int64 `json:"assignments,omitempty"`
	Fillings    int64 `json:"fillings,omitempty"`
	// Arrivals counts the keys that were migrated to it. A move that is abandoned strands them.
	Arrivals int64 `json:"arrivals,omitempty"`
	// Departures counts its calls of MIGRATE. Even one that fails may have moved some keys.
	Departures int64 `json:"departures,omitempty"`
	// Since is as in evictions.
	Since string `json:"since,omitempty"`
}

// tenureIn takes INFO's commandstats.
func tenureIn(stats map[string]string, epoch string) tenure {
	calls := func(name string) int64 {
		counts := parseFields(stats["cmdstat_"+name])
		return integer(counts["calls"]) - integer(counts["failed_calls"])
	}
	return tenure{Epoch: integer(epoch), Assignments: calls("cluster|setslot"), Arrivals: calls("restore-asking"),
		Departures: integer(parseFields(stats["cmdstat_migrate"])["calls"]),
		Fillings:   calls("cluster|addslots") + calls("cluster|addslotsrange") + calls("cluster|reset"), Since: evictionsIn(stats).Since}
}

var askTenure = [][]string{{"CLUSTER", "NODES"}, {"INFO", "commandstats"}}

// expect takes the replies to askTenure.
func (then tenure) expect(replies []rueidis.RedisResult) error {
	epoch, isMaster, err := parseEpoch(replies[0])
	stats, statsErr := parseInfo(replies[1])
	if err = cmp.Or(err, statsErr); err != nil {
		return err
	}
	switch now := tenureIn(stats, epoch); {
	case now == then:
		return nil
	case !isMaster && now.hasCountsOf(then): // A replica shows its master's epoch.
		return errSourceChanged
	}
	return errMoved
}

func (now tenure) hasCountsOf(then tenure) bool {
	then.Epoch = now.Epoch
	return now == then
}

func (now holding) equal(then holding) bool {
	return now.tenure == then.tenure && slices.Equal(now.Slots, then.Slots)
}

// keptSlots reports whether every slot has stayed with its master since this look, or has passed to an heir by a failover alone.
func (then sighting) keptSlots(src *source) bool {
	if len(src.holdings) == 0 {
		return true
	}
	return !slices.ContainsFunc(src.lineage, func(master history) bool { return !then.keptBy(master, src.holdings[master.Process]) })
}

func (then sighting) keptBy(master history, now holding) bool {
	if held, wasMaster := then.Holdings[master.Process]; wasMaster {
		wasReset := func(h history) bool { return h.Process == master.Process && master.wasResetSince(h.evictions) }
		return now.equal(held) && !slices.ContainsFunc(then.Lineage, wasReset)
	}
	// CLUSTER RESET empties a replica and leaves its history. But only a failover gives it slots with no command, under a new epoch.
	return now.hasCountsOf(then.Standbys[master.Process]) && slices.ContainsFunc(then.Lineage, func(ancestor history) bool {
		held := then.Holdings[ancestor.Process]
		return master.continues(ancestor) && slices.Equal(now.Slots, held.Slots) && now.Epoch > held.Epoch
	})
}

// slotsIn takes ranges such as "0-8191".
func slotsIn(ranges []string) iter.Seq[view.Slot] {
	return func(yield func(view.Slot) bool) {
		for _, slots := range ranges {
			var first, last view.Slot
			fmt.Sscanf(slots, "%d-%d", &first, &last)
			for slot := first; slot <= min(last, view.SlotCount-1); slot++ {
				if !yield(slot) {
					return
				}
			}
		}
	}
}
