package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A whole cluster is sealed under a name that has all which decides its chunks, since a later call carries on by their count:
// the backup's ID, the number of its cut, by which that is found in an archive that has grown, and the layout that is filled.
const intoLayout = " into layout "

func sealName(s *source, layout view.Layout) string {
	return fmt.Sprint(s.ID(), atCut, s.cuts, intoLayout, layoutMark(layout))
}

func layoutMark(layout view.Layout) string {
	sum := sha256.New()
	for _, share := range layout {
		fmt.Fprintf(sum, "%d:%d-%d ", share.Chain, share.First, share.Last)
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

// parseName returns -1 cuts for any other name than a whole cluster's. Releases before format 10 wrote no mark.
func parseName(name string) (id string, cuts int64, mark string) {
	id, rest, _ := strings.Cut(name, atCut)
	number, mark, _ := strings.Cut(rest, intoLayout)
	cuts, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		return name, -1, ""
	}
	return id, cuts, mark
}

// layoutBegun returns the layout that an earlier call was filling, and the chains that may still need some of it.
// While the sealed chains are down, the managers do not know of the restore, and may split or merge the finished ones.
func (c *cluster) layoutBegun(mark, name string, held []kv.Restoration) (view.Layout, []view.ChainID, error) {
	if mark == layoutMark(c.layout) || mark == "" && c.settings.FirstChains == 0 {
		return c.layout, chainsIn(c.layout), nil
	}
	// Rows prove that every chain was sealed, so one that is not sealed now was finished, or has its slots from such chains.
	allWereSealed := slices.ContainsFunc(held, func(at kv.Restoration) bool { return at.Backup == name && hasRows(at) })
	sealed := slices.DeleteFunc(slices.Clone(c.layout), func(share view.Share) bool { return !held[share.Chain].UnderWay() })
	if allWereSealed && len(sealed) == 0 {
		return c.layout, nil, nil
	}
	atInit := c.settings.ChainsAtInit()
	first := view.NewLayout(atInit, func(id view.ChainID) (view.Range, bool) { return view.EvenSlots(id, atInit), true })
	hasMoved := func(share view.Share) bool { return !slices.Contains(first, share) }
	if !allWereSealed || mark != layoutMark(first) || slices.ContainsFunc(sealed, hasMoved) {
		return nil, nil, final(errors.New("chains may have split or merged since this restore began, so it cannot be carried on"))
	}
	return first, chainsIn(sealed), nil
}
