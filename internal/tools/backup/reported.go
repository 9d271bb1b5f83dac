package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/node/operator"
)

// The operator puts right each transfer that the restore of a tag lists. If the tag's chain is then lost, its record of
// that restore goes with it, and the chain's restore would list the same transfers as new. So before a tag is restored,
// each listed transfer is reported to the chain of its other half, in whose feed the restore of a lost chain looks (B3).
// If that is the tag's own chain, both slots get a listing, which a split takes along (B9).

type report struct {
	Home   view.ChainID   `json:"home"`
	Number command.Serial `json:"number"`
}

// report tells the other chains of the crossings that they have not yet been told of.
func (h *tagHistory) report(ctx context.Context, c *cluster) error {
	now := c.status.Load().Layout()
	reports := make([]kv.Batch, c.ids())
	for _, other := range h.others[h.reported:] {
		if id := other.chain(now); id == now.ChainOf(command.SlotOfTag(h.tag)) {
			h.within = append(h.within, other)
		} else if int(id) < len(reports) {
			line, _ := json.Marshal(report{other.name.home, other.name.number})
			reports[id].Add(kv.Op{Kind: kv.Delete, Key: operator.ReportedKey, Field: line})
		}
	}
	h.reported = len(h.others)
	failures := make([]error, len(reports)) // One chain's trouble must not keep the rest from hearing.
	err := eachChain(ctx, chainsBelow(len(reports)), c.Parallel, func(ctx context.Context, id view.ChainID) error {
		if err := c.sendReports(ctx, id, reports[id]); err != nil {
			failures[id] = fmt.Errorf("noting them in chain %d, for a later restore of this player's chain: %w", id, err)
		}
		return nil
	})
	return errors.Join(append(failures, err)...)
}

// keepListings follows report.
func (h *tagHistory) keepListings(ctx context.Context, c *cluster) error {
	own, now, rows := command.SlotOfTag(h.tag), kv.Timestamp(time.Now().UnixMilli()), map[view.Slot]kv.Batch{}
	for _, other := range h.within {
		if other.delivered != nil {
			other.slot, _ = other.delivered.HomeAmong(allSlots)
		}
		for _, slot := range []view.Slot{own, other.slot} {
			more := rows[slot]
			command.Listing{Origin: other.name.home, Number: other.name.number, Restored: own}.AddTo(&more, slot, now)
			rows[slot] = more
		}
	}
	h.within = nil
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for slot, listings := range rows {
		group.Go(func() error {
			chunks, err := inChunks(listings)
			for i := 0; err == nil && i < len(chunks); i++ {
				err = c.tellOwner(ctx, request{Action: actKeepListings, Slot: slot}, chunks[i])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil && !errors.Is(err, errUnknown(actKeepListings)) { // A head of the release before keeps none.
		return fmt.Errorf("noting them in their slots, for a later restore of this player's chain: %w", err)
	}
	return nil
}

func (c *cluster) sendReports(ctx context.Context, id view.ChainID, reports kv.Batch) error {
	if len(reports) == 0 {
		return nil
	}
	chunks, err := inChunks(reports)
	for i := 0; err == nil && i < len(chunks); i++ {
		_, err = c.askHead(ctx, request{Action: actReport, Chain: id}, chunks[i])
	}
	if errors.Is(err, errUnknown(actReport)) { // A head of format 8 keeps none, and its cluster is still being upgraded.
		return nil
	}
	return err
}

// noteReports takes an entry of another chain than the lost one. A report may come before its transfer is listed.
func (l *loss) noteReports(effects kv.Batch) {
	for listing := range command.ListingsIn(effects) {
		l.mu.Lock()
		name := transferName{listing.Origin, listing.Number}
		l.listedFor[name] = append(l.listedFor[name], listing.Restored)
		l.mu.Unlock()
	}
	for op := range effects.Ops() {
		var r report
		if !operator.IsReport(op) || json.Unmarshal(op.Field, &r) != nil {
			return
		}
		l.mu.Lock()
		l.reported[transferName{r.Home, r.Number}] = true
		l.mu.Unlock()
	}
}

// markEarlierRestores adds to the list what other restores have done, in whatever order the feeds told of it. It needs the lock.
func (l *loss) markEarlierRestores() {
	for i, half := range l.standing {
		c, standing := &l.Crossings[i], "home"
		if c.Undone == "home" {
			standing = "away"
		}
		if l.undone[undoneHalf{half.name, standing}] || l.undone[undoneHalf{half.name, "both"}] {
			c.Undone = "both"
		}
		c.SameRestored = l.reported[half.name]
		for _, restored := range l.listedFor[half.name] {
			c.OtherRestored = c.OtherRestored || half.isIn(restored)
			c.SameRestored = c.SameRestored || !half.isIn(restored)
		}
	}
}
