package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// One command restores all lost chains (B4). It reads everything, then seals each chain, then fills each, and opens none
// before all are filled. So no lost chain can come back with a half of a transfer that an open one knows nothing of.

// RestoreChains brings chains that have lost every disk back to the last entries that the archive has of them, while the others serve.
// The keys in erase have their tags erased first, if those chains have them. With [Options.DryRun] it only says what would be undone.
func RestoreChains(ctx context.Context, options Options, location string, ids []view.ChainID, erase []string) ([]*Mended, error) {
	if !options.To.IsZero() {
		return nil, unchanged(errors.New("a lost chain goes as far as the archive does, since an earlier cut would free request IDs and revive erased players"))
	}
	for _, key := range erase {
		if view.TagOf([]byte(key)) == nil {
			return nil, unchanged(fmt.Errorf("%s has no {hash tag}", key))
		}
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	for attempt := 0; ; attempt++ {
		mended, err := restoreChains(ctx, options, location, ids, erase)
		if err != errArchiveGrew {
			return mended, err
		} else if attempt == 3 { // An archive gets nothing more of a lost chain, so it can only have been storing its last.
			return nil, unchanged(err)
		}
	}
}

// errArchiveGrew is for a cut or a round that was taken just before the loss, and is stored while the restore reads.
var errArchiveGrew = errors.New("the archive has changed while it was being read")

func restoreChains(ctx context.Context, options Options, location string, ids []view.ChainID, erase []string) ([]*Mended, error) {
	c, err := connect(ctx, options)
	if err != nil {
		return nil, unchanged(err)
	}
	defer c.close()
	c.awaitReports(ctx, ids)
	named := roster{ids, c.layout, c.status.Load().Moves}
	var all losses
	for _, id := range ids {
		s, err := openSource(ctx, options, location) // Each has its own, since that holds one chain's recent changes.
		if err != nil {
			return nil, unchanged(err)
		}
		defer s.close()
		if err := c.expectRestorable(ctx, s, id); err != nil {
			return nil, unchanged(err)
		}
		s.widen(c.idsEver())
		all = append(all, newLoss(c, s, id, named))
	}
	if err := cmp.Or(named.check(), named.expectAll(c.lostAmong(ctx, all[0].Manifest))); err != nil {
		return nil, unchanged(err)
	}
	if err := all.investigate(ctx, erase); errors.Is(err, errArchiveGrew) {
		return nil, errArchiveGrew
	} else if err != nil {
		return nil, unchanged(err)
	}
	var mended []*Mended
	for _, l := range all {
		mended = append(mended, &l.Mended)
		if options.Listed != nil {
			options.Listed(&l.Mended)
		}
	}
	if options.DryRun {
		return mended, nil
	}
	if err := all.restore(ctx); err != nil {
		return nil, unfinished(err)
	}
	for _, l := range all {
		if len(l.Erased) > 0 && !l.hasErased {
			return nil, fmt.Errorf("chain %d is restored, but another run has opened it, so these may NOT be erased: %s; erase them now with TAGERASE",
				l.chain, strings.Join(erase, " "))
		}
	}
	return mended, nil
}

// awaitReports gives the managers a moment to elect a leader, and that leader to hear the nodes. Until it has, it calls
// no chain lost, whatever the last status said (M2).
func (c *cluster) awaitReports(ctx context.Context, named []view.ChainID) {
	const patience = 5 * time.Second
	isUnclear := func(chain control.ChainStatus) bool {
		known := chain.Lost || chain.Writable || chain.Health == string(plan.Restoring)
		return chain.Health == string(plan.Unheard) || !known && slices.Contains(named, chain.ID)
	}
	for began := time.Now(); time.Since(began) < patience; c.refresh(ctx) {
		status := c.status.Load()
		if status.Leader != "" && !slices.ContainsFunc(status.Chains, isUnclear) || !wait.Sleep(ctx, status.Pause()) {
			break
		}
	}
	c.layout = c.status.Load().Layout()
}

func (c *cluster) expectRestorable(ctx context.Context, s *source, id view.ChainID) error {
	switch err := c.canTake(s.Manifest); {
	case err != nil:
		return err
	case !slices.Contains(chainsIn(c.layout), id) && c.isLost(id):
		return fmt.Errorf("chain %d has no slots, and so nothing to restore; leave it out, and if its disks will not come back, give --partial", id)
	case !slices.Contains(chainsIn(c.layout), id):
		return fmt.Errorf("there is no chain %d with slots; `picket status` shows how the chains are numbered", id)
	case s.Settings.Cluster != c.settings.Cluster:
		return errOtherCluster
	}
	if err := c.expectLost(ctx, id); err != nil {
		return err
	}
	if chain := c.chain(id); chain.Lost && len(chain.Keepers) > 0 { // C5 would halt it while it is sealed.
		return fmt.Errorf("an older copy of chain %d is on %s, and the restored chain would have two histories; "+
			"take those nodes one at a time, since their folders hold other chains too: stop it, move its folder aside, start it again, and wait until it has rejoined those",
			id, strings.Join(chain.Keepers, ", "))
	}
	return nil
}

// lostAmong returns the chains with slots that are lost or sealed, but for those that a partial backup lacks.
func (c *cluster) lostAmong(ctx context.Context, m *Manifest) []view.ChainID {
	return slices.DeleteFunc(chainsIn(c.layout), func(id view.ChainID) bool { return m.Chains[id].Missing != "" || !c.isLostOrSealed(ctx, id) })
}

// losses are those that one command restores.
type losses []*loss

// each works on [Options.Parallel] of them at a time, and stops at the first error.
func (all losses) each(ctx context.Context, work func(context.Context, *loss) error) error {
	named := all[0].roster.named
	return eachChain(ctx, named, all[0].cluster.Parallel, func(ctx context.Context, id view.ChainID) error {
		return work(ctx, all[slices.Index(named, id)])
	})
}

// investigate changes nothing.
func (all losses) investigate(ctx context.Context, erase []string) error {
	c, counting := all[0].cluster, Options{}
	if len(all) > 1 { // Their stages would overlap, so whole chains are counted.
		counting.Progress, c.Progress = c.Progress, nil
		defer func() { c.Progress = counting.Progress }()
	}
	counting.report(Progress{Stage: "listing transfers", Total: int64(len(all))})
	err := all.each(ctx, func(ctx context.Context, l *loss) error {
		err := l.investigate(ctx, erase)
		counting.report(Progress{Stage: "listing transfers", Done: 1, Total: int64(len(all))})
		cuts, uncounted := l.source.storage.countCuts(ctx)
		if cuts > l.source.cuts && uncounted == nil {
			return errArchiveGrew
		}
		return cmp.Or(err, uncounted)
	})
	if err != nil {
		return err
	}
	for _, l := range all {
		if slices.ContainsFunc(all, l.misreads) {
			return errArchiveGrew
		} else if err := l.expectClosed(ctx); err != nil {
			return err
		}
	}
	all.compareLists()
	// Such a chain loses halves of which the other lists know nothing. That has needed Options.Partial, and frees no ID.
	if i := slices.IndexFunc(all, func(l *loss) bool { return l.gathered != nil }); i >= 0 {
		for _, l := range all {
			l.Unlisted = cmp.Or(l.Unlisted, all[i].Unlisted)
		}
	}
	return nil
}

// compareLists finds the lines whose other half is undone too, since its slot has moved to another of the lost chains.
// Both chains list such a transfer, so that a later run for either still knows.
func (all losses) compareLists() {
	for _, l := range all {
		for _, t := range linesIn(l.receipts) {
			for _, other := range all {
				if other != l && other.undoesOtherHalf(t) {
					l.listBoth(t)
					other.listBoth(t)
				}
			}
		}
	}
	for _, l := range all {
		l.markEarlierRestores()
		l.listUnpaid()
	}
}

// misreads reports whether another lost chain is to be restored to some other entry than this one has read it to.
// A list that is known to be incomplete may have stopped anywhere.
func (l *loss) misreads(other *loss) bool {
	if other == l {
		return false
	}
	return l.source.ID() != other.source.ID() || l.Unlisted == nil && l.archived[other.chain] != other.source.recent.To
}

// restore may be interrupted anywhere, and run again.
func (all losses) restore(ctx context.Context) error {
	fillers, total := map[view.ChainID]*filler{}, int64(0)
	for _, l := range all {
		r := request{Chain: l.chain, Backup: l.seal(), AfterLoss: true, Served: new(l.reach())}
		fillers[l.chain] = &filler{head: headLink{cluster: l.cluster}, r: r}
		defer fillers[l.chain].head.close()
		total += l.filling().total
	}
	err := all.each(ctx, func(ctx context.Context, l *loss) error { return l.sealChain(ctx) })
	if err != nil {
		return err
	}
	err = all.each(ctx, func(ctx context.Context, l *loss) error {
		with := l.filling()
		with.total = total
		return fillers[l.chain].load(ctx, with)
	})
	if err != nil {
		return err
	}
	for _, l := range all { // Two may have halves for one chain, whose filler takes one request at a time.
		if err := l.rerunElsewhere(ctx, fillers); err != nil {
			return fmt.Errorf("chain %d: %w", l.chain, err)
		}
	}
	return all.each(ctx, func(ctx context.Context, l *loss) error { return fillers[l.chain].open(ctx) })
}

// sealChain starts the chain again with no rows but those of an earlier run from the same files.
// It fails if the chain's disks have come back, since the other chains' lists would then be wrong.
func (l *loss) sealChain(ctx context.Context) error {
	c := l.cluster
	err := c.persist(ctx, func(attempt int) error {
		chain := c.chain(l.chain)
		if !chain.Lost {
			return nil
		}
		nodes := chain.Members
		if len(nodes) == 0 { // So it is after a rebuild that found no copy.
			nodes = chain.Learners
		}
		if len(nodes) == 0 {
			return errors.New("it has no node; start one, on an empty disk if need be")
		}
		_, err := c.ask(ctx, nodes[attempt%len(nodes)], request{Action: actSeed, Chain: l.chain, Backup: l.seal()})
		return errors.Join(err, fmt.Errorf("it has not started again; one of %v must be running, on an empty disk if need be", nodes))
	})
	if err == nil {
		err = c.startOver(ctx, l.source, l.chain, l.seal())
	}
	if err != nil {
		return err
	}
	at, err := c.restorationOf(ctx, l.chain)
	if err == nil && at.Backup != l.seal() {
		return errors.New("its disks have come back, so discard the lists, and leave it out of --chain")
	}
	return err
}
