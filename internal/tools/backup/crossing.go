package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// Crossing is a transfer of which a restore has undone one half, while the other stands.
type Crossing struct {
	ID string
	// Undone is the "home" or the "away" half. Of a transfer that was pending at the cut, it is only the home's "payout" or "refund".
	// It is "both" if this or an earlier restore of the other chain undoes the other half.
	// It is the "remedy" if such a restore has listed it, and this one undoes only what may have been done since to put it right.
	// It is the "outcome" if nobody knows that any more. The home has then given, and been neither paid nor refunded.
	// It is "unasked" if the file that has that could not be read. It then stays pending, for good if that chain has forgotten it.
	// It is the "verdict" if a payee has been paid, so the home is settled as done, and the away half is in a lost chain that was left out.
	// It is the "erasure" if a lost chain that was left out has it pending for a player whom this restore erases.
	Undone string
	// Steps are the transfer's, if its home is still known or it has further payees. Otherwise Keys are those that its away half changed.
	// A transfer that ran within a lost chain has neither.
	Steps string
	Keys  []string
	// These say that a restore of one tag has come since: of the same one, or of the transfer's other one. That has undone its half too, if its cut was early enough.
	SameRestored, OtherRestored bool
}

// Unpaid is a part of a transfer with further payees. Neither of its halves stands, but another part does, so the ID stays spent.
type Unpaid struct {
	ID string
	command.SalePart
	// Unsure says that its payee may have been paid, in a log that could not be read.
	Unsure bool
	// Erased are the keys whose tags this restore erases, in its payee's slot or its home's. To make the part would bring such a player back.
	Erased []string
}

// Mended is the outcome of restoring one chain or one tag into a running cluster.
type Mended struct {
	*Manifest
	// Chain is the lost one, unless a tag is restored.
	Chain view.ChainID
	// AsOf is the time up to which it has been restored.
	AsOf      time.Time
	Keys      int      // that the tag has now
	Erased    []string // the keys whose tags were erased before the chain opened
	Crossings []Crossing
	Unpaid    []Unpaid
	// Writes are what the restore of a tag undoes, beside its Crossings. Of a lost chain, they are those that the archive has and the restore leaves out.
	Writes UndoneWrites
	// Back is what other restores of the tag, made since the cut, had undone of the time before it.
	// StillUndone is what its last restore before the cut undid. That is looked for only if no cut was named, or there has been a restore since.
	Back, StillUndone Undone
	// Unlisted says why there may be more of those. It is nil unless [Options.Partial] is set.
	Unlisted error
	// BlindSpots are the slots of a restored chain that may have made transfers which are not listed.
	BlindSpots []view.Range
	// HasFunctions says that the chain stores the cluster's. FunctionsAsOf is set if they come from a node's later copy.
	HasFunctions  bool
	FunctionsAsOf time.Time
	// Doubt says why the archive may once have gone further.
	Doubt error
}

// tolerate lets a restore go on with an incomplete list, if that was asked for.
func (m *Mended) tolerate(err error, options Options) error {
	switch {
	case err == nil:
	case !options.Partial:
		return fmt.Errorf("listing the transfers since the cut: %w; to go on without the whole list, give --partial", err)
	case m.Unlisted == nil:
		m.Unlisted = err
	}
	return nil
}

var errOtherCluster = errors.New("the backup is of another cluster")

// replay passes use each entry that a chain has committed after a position, once, and returns how far it got.
func (c *cluster) replay(ctx context.Context, id view.ChainID, from view.Position, use func(effects kv.Batch) error) (view.Position, error) {
	reached, used, before := from, 0, 0
	err := c.readChanges(ctx, id, from, view.Position{}, func(entries *snapshot.Reader) error {
		seen := before // A new attempt starts where the last whole piece ended.
		err := entries.Chunks(func(effects kv.Batch) error {
			if seen++; seen <= used {
				return nil
			}
			used++
			if err := use(effects); err != nil {
				return final(err)
			}
			return nil
		})
		if err == nil {
			reached, before = entries.Position, seen
		}
		return err
	})
	return reached, err
}

// replayAll is replay from the oldest entry that any member has.
func (c *cluster) replayAll(ctx context.Context, id view.ChainID, use func(effects kv.Batch) error) error {
	var oldest []view.Position
	err := c.retry(ctx, id, func(members []string, _ int) (failure error) {
		for _, member := range members {
			answer, err := c.ask(ctx, member, request{Action: actOldest, Chain: id})
			oldest, failure = append(oldest, answer.Positions...), errors.Join(failure, err)
		}
		if len(oldest) == 0 {
			return cmp.Or(failure, error(errMalformed))
		}
		return nil
	})
	if err == nil {
		_, err = c.replay(ctx, id, slices.MinFunc(oldest, view.Position.Compare), use)
	}
	return err
}
