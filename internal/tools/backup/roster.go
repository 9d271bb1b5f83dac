package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// roster decides which lost chains one command restores, and which it may leave out (B4). It does no I/O.
type roster struct {
	named  []view.ChainID
	layout view.Layout
	moves  []control.MoveStatus
}

func (r roster) has(id view.ChainID) bool { return slices.Contains(r.named, id) }

// check refuses both chains of a move. Only a restored chain's word ends the move, and decides what the other is to have (S7).
func (r roster) check() error {
	for _, move := range r.moves {
		if move.Ordered && r.has(move.From) && r.has(move.To) {
			return fmt.Errorf("slots %d-%d were moving from chain %d to chain %d, so those are restored in turn; "+
				"leave chain %[4]d out of --chain and give --partial, and restore it once `picket status` shows no such move",
				move.Slots[0], move.Slots[1], move.From, move.To)
		}
	}
	return nil
}

// mayLeaveOut is for a lost chain that is not named. It is true only if no command could restore that beside the named ones.
func (r roster) mayLeaveOut(id view.ChainID) bool {
	isPartner := func(move control.MoveStatus) bool {
		return move.Ordered && (move.From == id && r.has(move.To) || move.To == id && r.has(move.From))
	}
	return !slices.Contains(chainsIn(r.layout), id) || slices.ContainsFunc(r.moves, isPartner)
}

// expectAll takes chains that are lost, and returns errUnnamed unless each is named or may be left out.
func (r roster) expectAll(lost []view.ChainID) error {
	unnamed := slices.DeleteFunc(slices.Clone(lost), func(id view.ChainID) bool { return r.has(id) || r.mayLeaveOut(id) })
	if len(unnamed) == 0 {
		return nil
	}
	return fmt.Errorf("%w; either bring their disks back, or add %s to --chain, so that all lost chains are restored together",
		errUnnamed, strings.ReplaceAll(strings.Trim(fmt.Sprint(unnamed), "[]"), " ", ","))
}

// No flag gets past errUnnamed.
var errUnnamed = errors.New("other chains are lost too, and their disks may have halves of transfers that the archive lacks")
