package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A cut's layout says which rows a restore takes from each chain, so a wrong one loses players in silence. A release of
// format 8 lists no layout, even of chains that have moved. So the layout counts only where the chains' own files agree (B6).

var errUnlistedMove = final(errors.New("chains had split or merged by this cut, and the release that stored it knows no moves, so it may lack players; " +
	"take a new backup with this release, or use an older one; an archive's cuts from before the first move can be had with --to"))

// agreement compares one chain's files with the layout.
type agreement struct {
	manifest *Manifest
	chain    view.ChainID
	listed   tenure
	stored   tenure
}

func (m *Manifest) agreementOf(id view.ChainID) *agreement {
	return &agreement{manifest: m, chain: id, listed: m.tenureOf(id)}
}

// atStart comes before the first of the files.
func (a *agreement) atStart() error {
	if a.listed.any && a.manifest.Chains[a.chain].wasDropped() {
		return final(fmt.Errorf("this cut lacks the older rows of chain %d, which the archive took for gone while the managers did not know of it; "+
			"run the archive with this release to add a whole cut, or choose one from before then with --to", a.chain))
	}
	return nil
}

// note takes the chain's next rows, or its next entry.
func (a *agreement) note(effects kv.Batch) error {
	if !command.ValidRows(effects) {
		return final(fmt.Errorf("chain %d's files are damaged: a row is malformed", a.chain))
	}
	a.stored.note(effects)
	if a.manifest.Layout != nil { // The files may then have rows on their way in or out.
		return nil
	}
	if a.stored.moved {
		return errUnlistedMove
	}
	for op := range effects.Ops() {
		if op.Key[0] == kv.SpaceData && command.IsOutside(op.Key, a.listed.slots) {
			return errUnlistedMove
		}
	}
	return nil
}

// atCut follows the last of the files. A backup of no one instant may give a chain the slots that it was handing over.
func (a *agreement) atCut() error {
	if a.stored.moved && !a.manifest.CutAt.IsZero() && !a.stored.is(a.listed.slots, a.listed.any) {
		return errUnlistedMove
	}
	return nil
}

// misreads reports whether a backup of this cluster takes its chains for those that it was created with, though they are not.
// That may not show in the files of any one chain.
func (m *Manifest) misreads(cluster view.Settings) bool {
	return m.Layout == nil && m.Settings.Cluster == cluster.Cluster && len(m.Chains) != cluster.ChainsAtInit()
}

// showsUnlistedMove is misreads for a backup of another cluster, and has to read every chain. It passes over damaged files.
func (s *source) showsUnlistedMove(ctx context.Context, options Options) bool {
	if s.Layout != nil || s.Settings.RequiredFormat < format.Nine {
		return false
	}
	err := eachChain(ctx, chainsBelow(len(s.Chains)), options.Parallel, func(ctx context.Context, id view.ChainID) error {
		if err := s.scan(ctx, id, func(kv.Batch, int64) error { return ctx.Err() }); errors.Is(err, errUnlistedMove) {
			return err
		}
		return nil
	})
	return errors.Is(err, errUnlistedMove)
}
