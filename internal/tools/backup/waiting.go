package backup

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Another chain that shows as lost may only have its disks unmounted, and come back knowing of transfers that the archive lacks.
// So a restored chain stays sealed until each such chain is back and has been read, or is being restored from the same archive (B4).
// It notes whom it waits for, so that the restore of the last of them can open it.

var awaitsKey = []byte{kv.SpaceChain, 'w'}

// awaited has how far the waiting chain's restore has read each of those in the archive.
type awaited map[view.ChainID]view.Position

// awaiting returns the effects that note those chains. With none, they remove the note.
func awaiting(chains awaited) (effects kv.Batch) {
	op := kv.Op{Kind: kv.Delete, Key: awaitsKey}
	if len(chains) > 0 {
		op.Kind = kv.Put
		op.Value, _ = json.Marshal(chains)
	}
	effects.Add(op)
	return effects
}

func awaitedBy(state kv.Reader) (chains awaited) {
	stored, _ := state.Get(awaitsKey, nil)
	json.Unmarshal(stored, &chains) // With no note there are none.
	return chains
}

// endsWith reports whether the wait is over, now that some chains are being restored so far. One that
// was back for a moment may have given the archive more, of which the waiting chain knows nothing.
func (a awaited) endsWith(restoredTo map[view.ChainID]view.Position) bool {
	for id, read := range a {
		if to, begun := restoredTo[id]; !begun || to.Compare(read) > 0 {
			return false
		}
	}
	return len(a) > 0
}

var errWaits = errors.New("the chain waits for others")

// finish comes between the chain's last row and its opening.
func (l *loss) finish(ctx context.Context, f *filler) error {
	for {
		if err := l.complete(ctx, f); err != nil {
			return err
		} else if len(l.AlsoLost) == 0 || l.cluster.Partial {
			l.endBlindSpots(ctx)
			return l.openOthers(ctx)
		}
		// The note comes before another look, so that of two restores side by side, one sees the other.
		note := awaited{}
		for _, other := range l.AlsoLost {
			note[other] = l.archived[other]
		}
		if err := f.add(ctx, awaiting(note), false); err != nil || f.at.Done {
			return err
		}
		others, listed, unlisted := l.AlsoLost, len(l.Crossings), l.Unlisted
		l.AlsoLost = nil
		l.cluster.refresh(ctx)
		for _, other := range others {
			if err := l.surveyFeed(ctx, other); err != nil {
				return err
			}
		}
		if answer, err := f.step(ctx, request{Action: actInspect}, nil); err != nil || answer.Restoration.Done {
			l.Crossings, l.Unlisted = l.Crossings[:listed], unlisted // Those since the opening are whole.
			return err
		}
		l.listUnpaid()
		if l.cluster.Listed != nil && (len(l.Crossings) > listed || l.Unlisted != unlisted || l.sales.relist) {
			l.cluster.Listed(&l.Mended)
		}
		if len(l.AlsoLost) == len(others) {
			return errWaits
		}
	}
}

// openOthers opens the chains that have waited for nothing but restores from this archive, all of which have now begun.
func (l *loss) openOthers(ctx context.Context) error {
	c, sealed := l.cluster, map[view.ChainID]reply{}
	c.refresh(ctx)
	for other := range view.ChainID(len(l.Chains)) {
		if !l.idle[other] || c.isLost(other) {
			continue
		}
		answer, err := c.askHead(ctx, request{Action: actInspect, Chain: other, Backup: noBackup}, nil)
		if err != nil && !isFinal(err) {
			l.StillSealed = append(l.StillSealed, other)
		} else if answer.Restoration.UnderWay() && l.isFromThisArchive(other, answer.Restoration) {
			sealed[other] = answer
		}
	}
	restoredTo := map[view.ChainID]view.Position{l.chain: l.source.recent.To}
	for other := range sealed {
		restoredTo[other] = l.archived[other]
	}
	for _, other := range slices.Sorted(maps.Keys(sealed)) {
		answer := sealed[other]
		if !answer.Awaits.endsWith(restoredTo) {
			l.StillSealed = append(l.StillSealed, other)
			continue
		}
		opening := request{Chain: other, Backup: answer.Restoration.Backup, AfterLoss: true, Served: new(l.reachOf(other))}
		f := &filler{head: headLink{cluster: c}, at: answer.Restoration, r: opening}
		err := f.open(ctx)
		if f.head.close(); err != nil {
			return err
		}
		l.Opened = append(l.Opened, other)
	}
	return nil
}
