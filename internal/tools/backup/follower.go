package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// follower stores the changes of the chains whose snapshots have been stored, and of those that splits make later.
type follower struct {
	*cluster
	storage *storage
	// earlier is nil, unless an unfinished backup is being carried on.
	earlier map[view.ChainID]snapshotNote
	// firstCut is set for a backup, and not for an archive's later rounds.
	firstCut bool

	mu     sync.Mutex
	chains map[view.ChainID]*followed
}

// followed is one chain's files since the last cut, and its tenure at their end.
type followed struct {
	ChainFiles
	tenure tenure
	// renewed says that the files do not go on from the last cut.
	renewed bool
	// admitted says that it has no snapshot, and is followed from its first entry.
	admitted bool
	// dropped says that it seemed to have gone, so that its files lack its rows. Managers on old disks make a live chain seem so.
	dropped bool
	// mayHaveErased says that the changes have an erasure, or a step of a move. The snapshot's rows may have been erased elsewhere then.
	mayHaveErased bool
}

func newFollower(c *cluster, s *storage) *follower {
	return &follower{cluster: c, storage: s, chains: map[view.ChainID]*followed{}}
}

func (f *follower) add(id view.ChainID, chain *followed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.chains[id] = chain
}

func (f *follower) filesOf(id view.ChainID) *followed {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.chains[id]
}

// active returns the chains that are to be read. A retired one holds up no cut once it is seen to have given its slots away.
func (f *follower) active() []view.ChainID {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.chains)), func(id view.ChainID) bool {
		files, chain := f.chains[id], f.chain(id)
		return files.Missing != "" || files.Retired || chain.Retired && !chain.Writable && !files.tenure.any
	})
}

// admit follows each new chain from its first entry, and ends the files of one that has gone before it could be read to its end.
func (f *follower) admit() {
	status := f.status.Load()
	for _, chain := range slices.Concat(status.Chains, status.Slotless) {
		if f.filesOf(chain.ID) == nil && !awaitsOrder(status, chain.ID) {
			f.add(chain.ID, &followed{admitted: true})
		}
	}
	for _, id := range f.active() {
		// A manager that does not lead may only have yet to hear of the chain.
		if status.Chain(id) == nil && status.Leader != "" {
			f.add(id, &followed{ChainFiles: ChainFiles{File: File{Position: f.filesOf(id).end()}}, tenure: tenure{moved: true}, renewed: true, dropped: true})
		}
	}
}

// needSnapshots returns the dropped chains that are back, and for a backup each new chain. Its entries would not do:
// they go back to before the backup began, and may have the rows of a player who had been erased by then (X3).
func (f *follower) needSnapshots() []view.ChainID {
	return slices.DeleteFunc(f.active(), func(id view.ChainID) bool {
		files := f.filesOf(id)
		return !files.dropped && !(files.admitted && f.firstCut)
	})
}

// copyAdmitted takes those snapshots.
func (f *follower) copyAdmitted(ctx context.Context) error {
	err := eachChain(ctx, f.needSnapshots(), f.Parallel, f.renew)
	if errors.Is(err, errGone) {
		return errors.New(err.Error()) // That is the end of this cut only.
	}
	return err
}

// advance brings each chain to its place in the cut, or with none to its newest entry.
// A chain that fails does not stop the others, whose feeds would run out meanwhile. To give one up takes
// half a minute, so after the first it passes over all that cannot be read.
func (f *follower) advance(ctx context.Context, chains []view.ChainID, cut []view.Position) error {
	failures := make([]error, len(chains))
	var gaveUp atomic.Bool
	readable := sync.OnceValue(func() []view.ChainID { return f.readable(ctx, chains) })
	err := eachChain(ctx, chains, f.Parallel, func(ctx context.Context, id view.ChainID) error {
		var to view.Position
		if cut != nil {
			to = cut[id]
		}
		i, _ := slices.BinarySearch(chains, id)
		if gaveUp.Load() && !slices.Contains(readable(), id) {
			failures[i] = fmt.Errorf("no member of it answers a read; %w", errGaveUp)
			return nil
		}
		failures[i] = f.advanceChain(ctx, id, to)
		if errors.Is(failures[i], errGaveUp) {
			gaveUp.Store(true)
		}
		return nil
	})
	for i, failure := range failures {
		if failure != nil && err == nil {
			err = fmt.Errorf("chain %d: %w", chains[i], failure)
		}
	}
	return err
}

// askedAtOnce is how many chains readable waits for at a time. It moves no data, so Options.Parallel does not bound it.
const askedAtOnce = 128

// readable returns those of the chains that have a member which answers a read just now. The managers may be down too, so it asks the members.
func (c *cluster) readable(ctx context.Context, chains []view.ChainID) []view.ChainID {
	var answered sync.Map
	eachChain(ctx, chains, askedAtOnce, func(ctx context.Context, id view.ChainID) error {
		ctx, enough := context.WithTimeout(ctx, nodeSilence)
		defer enough()
		var asking sync.WaitGroup
		for _, node := range c.chain(id).Members {
			asking.Go(func() {
				if _, err := c.ask(ctx, node, request{Action: actPosition, Chain: id}); err == nil || isFinal(err) {
					answered.Store(id, true)
					enough()
				}
			})
		}
		asking.Wait()
		return nil
	})
	return slices.DeleteFunc(slices.Clone(chains), func(id view.ChainID) bool {
		_, found := answered.Load(id)
		return !found
	})
}

// errMoving ends only one attempt at a cut.
var errMoving = errors.New("slots were moving between chains")

// advanceChain takes a new snapshot where the feed will not do, since the rows of a move may be more than any feed holds.
func (f *follower) advanceChain(ctx context.Context, id view.ChainID, to view.Position) error {
	err := f.storeChanges(ctx, id, f.filesOf(id), to)
	if !errors.Is(err, errFellOff) || f.status.Load().Settings.FirstChains == 0 {
		return err
	}
	err = f.renew(ctx, id)
	if err == nil && to != (view.Position{}) {
		return errMoving
	}
	return err
}

// renew has a new snapshot take the place of a chain's files.
func (f *follower) renew(ctx context.Context, id view.ChainID) error {
	return f.retry(ctx, id, func(members []string, attempt int) error {
		saved, err := f.save(ctx, members[attempt%len(members)], id, int(time.Now().UnixMilli()))
		if err == nil {
			saved.renewed = true
			f.add(id, saved)
		}
		return err
	})
}

// misread returns the chains whose slots an earlier cut has listed wrongly. Their files have been brought past an instant
// at which the map had other slots for them, and had no step of a move on the way.
func (f *follower) misread(before *control.Status) []view.ChainID {
	if before.Leader == "" || !before.Reshaped() {
		return nil
	}
	mapped := map[view.ChainID]view.Range{}
	for _, share := range before.Layout() {
		mapped[share.Chain] = share.Range
	}
	return slices.DeleteFunc(f.active(), func(id view.ChainID) bool {
		slots, any := mapped[id]
		believed := f.filesOf(id).tenure
		return !believed.listed || believed.is(slots, any)
	})
}

func (f *follower) storeChanges(ctx context.Context, id view.ChainID, files *followed, to view.Position) error {
	if files.end() == to && to != (view.Position{}) {
		return nil
	}
	taken := map[string]bool{}
	return f.readChanges(ctx, id, files.end(), to, func(entries *snapshot.Reader) (err error) {
		file := File{From: files.end(), FromStart: files.end() == view.Position{}, Position: entries.Position, NoErasure: true}
		for taken[changesName(id, file)] {
			file.Try++
		}
		tenure := files.tenure
		file.Content, err = f.storage.putStream(ctx, changesName(id, file), f.Recipients, func(w io.Writer) error {
			return f.copyStream(ctx, w, entries, func(effects kv.Batch) kv.Batch {
				tenure.note(effects)
				file.NoErasure = file.NoErasure && command.ErasureIn(effects) == nil
				files.mayHaveErased = files.mayHaveErased || !file.NoErasure || kv.IsMoveStep(effects)
				return effects
			})
		})
		if err == nil {
			files.Changes, files.tenure = append(files.Changes, file), tenure
		} else if errors.Is(err, errExists) {
			taken[changesName(id, file)] = true
			return errors.New(err.Error()) // The next attempt uses another name.
		}
		return err
	})
}

// advanceToCut makes one attempt to bring all chains to one instant. It returns a time just after that, and a Manifest's Layout.
func (f *follower) advanceToCut(ctx context.Context) (stamp, view.Layout, error) {
	f.admit()
	if err := f.copyAdmitted(ctx); err != nil {
		return stamp{}, nil, err
	}
	chains, before := f.active(), f.status.Load()
	cut, at, err := f.findCut(ctx, chains)
	if err != nil {
		return stamp{}, nil, err
	}
	if err = f.advance(ctx, chains, cut); errors.Is(err, errCutUndone) || errors.Is(err, errGone) {
		err = errors.New(err.Error()) // That is the end of this cut only.
	}
	if err != nil {
		return at, nil, err
	}
	if misread := f.misread(before); len(misread) > 0 {
		return at, nil, cmp.Or(eachChain(ctx, misread, f.Parallel, f.renew), errMoving)
	}
	layout, err := f.claimedLayout()
	return at, layout, err
}

// claimedLayout returns errMoving unless the files give every slot to just one chain. A chain that a partial backup lacks has what the map says.
func (f *follower) claimedLayout() (view.Layout, error) {
	ids, moved := f.idsFollowed(), f.status.Load().Settings.FirstChains != 0
	layout := view.NewLayout(ids, func(id view.ChainID) (view.Range, bool) {
		files := f.filesOf(id)
		if files == nil {
			return view.Range{}, false
		} else if files.Missing != "" {
			return slotsIn(f.status.Load().Layout(), id)
		}
		moved = moved || files.tenure.moved
		return files.tenure.slots, files.tenure.any
	})
	switch {
	case !moved:
		return nil, nil
	case !isWhole(layout, ids):
		return nil, errMoving
	}
	return layout, nil
}

// likelyLayout is for a partial backup with no cut, amid moves that may be stuck. A slot goes to a chain that claims it.
// If none does, it stays with the chain that the map names, if that is missing or has yet to drop its rows.
func (f *follower) likelyLayout() (layout view.Layout, _ error) {
	if claimed, err := f.claimedLayout(); err == nil {
		return claimed, nil
	}
	status := f.status.Load()
	mapped, chains := status.Layout(), f.active()
	for slot := range view.Slot(view.SlotCount) {
		id := mapped.ChainOf(slot)
		claims := func(id view.ChainID) bool { return f.filesOf(id) != nil && f.filesOf(id).tenure.has(slot) }
		leaves := func(m control.MoveStatus) bool { return m.From == id && m.Slots[0] <= slot && slot <= m.Slots[1] }
		switch {
		case claims(id):
		case slices.ContainsFunc(chains, claims):
			id = chains[slices.IndexFunc(chains, claims)]
		case id != f.layout.ChainOf(slot) || f.filesOf(id).Missing == "" && !slices.ContainsFunc(status.Moves, leaves):
			return nil, fmt.Errorf("%w, and no chain's files have slot %d; take the backup again", errMoving, slot)
		}
		if last := len(layout) - 1; last >= 0 && layout[last].Chain == id {
			layout[last].Last = slot
		} else {
			layout = append(layout, view.Share{Chain: id, Range: view.Range{First: slot, Last: slot}})
		}
	}
	return layout, nil
}

// idsFollowed is above the number of every chain that has been added.
func (f *follower) idsFollowed() (ids int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id := range f.chains {
		ids = max(ids, int(id)+1)
	}
	return ids
}
