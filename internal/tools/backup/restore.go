package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Restored is the outcome of a restore.
type Restored struct {
	*Manifest
	// Earlier counts the chains that an earlier call had finished. Clients may have changed them since.
	Earlier int
	// Overtaken says that the archive has newer cuts than the one which an earlier call had begun, and this one finished.
	Overtaken bool
	// Revived are the tags that were erased after the cut. Unlisted says why there may be more.
	Revived  []string
	Unlisted error
	// Doubt says why the archive may have had newer cuts.
	Doubt error
	// Sealed are the cluster's chains that do not serve, since the backup lacks some of their slots.
	Sealed []view.ChainID
	// Lacking are the backup's chains for want of which those are sealed.
	Lacking []view.ChainID
	// BlindSpots are where the backup may have a transfer's away half and lack its request ID.
	BlindSpots []view.Range
}

// Restore fills an empty cluster from a backup, or carries on where an earlier call stopped.
func Restore(ctx context.Context, options Options, location string) (*Restored, error) {
	s, c, err := openBoth(ctx, options, location)
	if err != nil {
		return nil, unchanged(err)
	}
	defer s.close()
	defer c.close()
	if missing := s.Missing(); len(missing) > 0 && !options.Partial {
		return nil, unchanged(fmt.Errorf("this backup is partial, and lacks chains %v; give --partial to restore the rest and leave those sealed", missing))
	} else if slices.ContainsFunc(options.Empty, func(id view.ChainID) bool { return !slices.Contains(missing, id) }) {
		return nil, unchanged(fmt.Errorf("--empty is only for the chains that the backup lacks, which are %v", missing))
	}
	held, err := c.restorations(ctx)
	if err != nil {
		return nil, unchanged(err)
	}
	if !c.status.Load().Reshaped() && !slices.ContainsFunc(held, kv.Restoration.UnderWay) { // Otherwise the moves wait for the restore.
		return nil, unchanged(errReshaping)
	}
	restored := new(Restored)
	name, layout, chains := sealName(s, c.layout), c.layout, chainsIn(c.layout)
	if begun, began := begunIn(held); began {
		id, cuts, mark := parseName(begun)
		if id != s.ID() && cuts >= 0 {
			older, err := openSourceWithin(ctx, options, location, cuts)
			if err != nil {
				return nil, unchanged(err)
			}
			defer older.close()
			if id == older.ID() && !options.To.IsZero() {
				return nil, unchanged(fmt.Errorf("this cluster has been given another cut; carry on with --to %s, or use a new, empty cluster", formatTime(older.CutAt)))
			} else if id == older.ID() {
				s, restored.Overtaken = older, true
			}
		}
		if id == s.ID() {
			name = begun
			if layout, chains, err = c.layoutBegun(mark, name, held); err != nil {
				return nil, c.refuse(ctx, name, err)
			}
		}
	}
	restored.Doubt = s.doubt(ctx, false)
	for _, share := range c.layout {
		lacking := slices.DeleteFunc(s.lacking(share.Range), func(id view.ChainID) bool { return slices.Contains(options.Empty, id) })
		if at := held[share.Chain]; at.Backup == name && at.Done || !slices.Contains(chains, share.Chain) {
			restored.Earlier++
		} else if len(lacking) > 0 {
			restored.Sealed, restored.Lacking = append(restored.Sealed, share.Chain), slices.Compact(append(restored.Lacking, s.lacking(share.Range)...))
		}
	}

	if err = c.tellHeads(ctx, "checking the cluster", chains, actInspect, name); err == nil && restored.Earlier == len(c.layout) {
		err = final(errors.New("this backup has been restored here already, and clients may have changed the data since"))
	}
	if err != nil {
		return nil, c.refuse(ctx, name, err)
	}
	filling, err := c.prepare(ctx, s, layout)
	if err != nil && slices.ContainsFunc(held, kv.Restoration.UnderWay) {
		return nil, unfinished(err)
	} else if err != nil {
		return nil, unchanged(err)
	}
	restored.Manifest, restored.BlindSpots = s.Manifest, s.blindSpots(options.Empty)
	restored.Revived, restored.Unlisted = s.erasedLater(ctx, options) // Damage to the later cuts is no reason to refuse this one.
	if options.Revived != nil {
		options.Revived(restored.Revived, restored.Unlisted)
	}

	// Every chain is sealed before any is filled, or a client could take one that is still empty for restored.
	err = c.tellHeads(ctx, "sealing", chains, actSeal, name)
	if err == nil && !slices.ContainsFunc(held, hasRows) {
		err = c.expectSameSlots(ctx)
	}
	if isFinal(err) { // A client has written since the first look, or a move has begun.
		return nil, c.refuse(ctx, name, err)
	} else if err == nil {
		err = eachChain(ctx, chains, c.Parallel, func(ctx context.Context, id view.ChainID) error {
			if slices.Contains(restored.Sealed, id) { // Its wallets would read as nil, and its request IDs apply again.
				return nil
			}
			slots, _ := slotsIn(layout, id)
			empty := s.lacking(slots)
			return c.fill(ctx, filling.withBlindSpots(s.blindSpots(empty)), request{Chain: id, Backup: name, AfterLoss: len(empty) > 0 || s.isTorn(), Served: &slots})
		})
	}
	if err != nil {
		return nil, unfinished(err)
	}
	return restored, nil
}

func hasRows(at kv.Restoration) bool { return at.Chunks > 0 }

var errReshaping = errors.New("the cluster's chains are being split or merged; run `picket status --wait 1h` first")

// expectSameSlots follows the sealing. The managers order no move once they have heard of a seal, so the slots then
// stay where they are until the restore ends, unless a move was ordered before. A chain's other troubles may hide its seal in the status.
func (c *cluster) expectSameSlots(ctx context.Context) error {
	sealed := func(chain control.ChainStatus) bool { return chain.Health == string(plan.Restoring) }
	for due := time.Now().Add(c.settings.Lease); ; wait.Sleep(ctx, 20*time.Millisecond) {
		if err := c.awaitNewStatus(ctx); err != nil {
			return err
		}
		status := c.status.Load()
		if !slices.Equal(status.Layout(), c.layout) || slices.ContainsFunc(status.Moves, func(m control.MoveStatus) bool { return m.Ordered }) {
			return final(errReshaping)
		} else if slices.ContainsFunc(status.Chains, sealed) || time.Now().After(due) {
			break
		}
	}
	return nil
}

// filling is what a restore has for its chains.
type filling struct {
	supply supply
	// size is the sum of the fileBytes of one chain's chunks, and total that of every chain's.
	size  func(view.ChainID) int64
	total int64
	// finish, if it is set, comes just before a chain opens.
	finish func(context.Context, *filler) error
}

// prepare reads the whole backup, so that no chain is sealed for one that is damaged.
func (c *cluster) prepare(ctx context.Context, s *source, layout view.Layout) (filling, error) {
	if c.fits(s.Manifest, layout) {
		total, _ := s.Bytes()
		return filling{supply: s.chunks, size: s.size, total: total}, s.check(ctx, c.Options, nil)
	}
	g, err := s.regroup(ctx, c, layout)
	if err != nil {
		return filling{}, err
	}
	if len(g.crossings) > 0 && c.Listed != nil {
		c.Listed(&Mended{Manifest: s.Manifest, Crossings: g.crossings})
	}
	with := filling{supply: g.chunks, size: g.size, finish: g.finish}
	for _, share := range layout {
		with.total += g.size(share.Chain)
	}
	return with, nil
}

// begunIn returns the name of a restore that some chain has had, and if it can, of an unfinished one.
func begunIn(held []kv.Restoration) (name string, found bool) {
	for _, at := range held {
		if at.UnderWay() {
			return at.Backup, true
		} else if at.Backup != "" {
			name, found = at.Backup, true
		}
	}
	return name, found
}

// restorations returns what each chain holds, by its number.
func (c *cluster) restorations(ctx context.Context) ([]kv.Restoration, error) {
	held := make([]kv.Restoration, c.ids())
	return held, eachChain(ctx, chainsIn(c.layout), c.Parallel, func(ctx context.Context, id view.ChainID) (err error) {
		held[id], err = c.restorationOf(ctx, id)
		return err
	})
}

// noBackup is a name under which no chain is sealed.
const noBackup = "none"

func (c *cluster) restorationOf(ctx context.Context, id view.ChainID) (kv.Restoration, error) {
	answer, err := c.askHead(ctx, request{Action: actInspect, Chain: id, Backup: noBackup}, nil)
	if isFinal(err) {
		err = nil
	}
	return answer.Restoration, err
}

// refuse ends a restore that the cluster will not take, and opens the chains that it has sealed. It leaves
// them once any chain has had rows, since they would then pass for restored; and so too a lost chain that has the same ID.
func (c *cluster) refuse(ctx context.Context, name string, why error) error {
	if !isFinal(why) {
		return unchanged(why)
	}
	why = fmt.Errorf("%w; a restore needs a new, empty cluster", why)
	held, err := c.restorations(ctx)
	filled := slices.ContainsFunc(held, hasRows)
	if err == nil && !filled && strings.Contains(name, atCut) && slices.Contains(held, kv.Restoration{Backup: name}) {
		err = c.tellHeads(ctx, "unsealing", chainsIn(c.layout), actUnseal, name)
	}
	if err != nil {
		return fmt.Errorf("%w; some chains may still be sealed (%w), and running this again opens them", why, err)
	}
	return unchanged(why)
}

// openBoth opens a backup, and a cluster that can take it.
func openBoth(ctx context.Context, options Options, location string) (*source, *cluster, error) {
	s, err := openSource(ctx, options, location)
	if err != nil {
		return nil, nil, err
	}
	c, err := connect(ctx, options)
	if err == nil {
		if err = c.canTake(s.Manifest); err != nil {
			c.close()
		}
	}
	if err != nil {
		s.close()
		return nil, nil, err
	}
	return s, c, nil
}

func (c *cluster) canTake(m *Manifest) error {
	if m.misreads(c.settings) {
		return errUnlistedMove
	}
	if m.Settings.RequiredFormat > c.settings.Format {
		return fmt.Errorf("the backup may have data of format %d, and the cluster uses format %d; run `picket upgrade` on a release that knows it",
			m.Settings.RequiredFormat, c.settings.Format)
	}
	return nil
}

func unchanged(err error) error { return fmt.Errorf("%w; nothing was changed", err) }

func unfinished(err error) error {
	return fmt.Errorf("%w; the restore is unfinished, and the chains that it has begun refuse clients; run it again to carry on", err)
}

// tellHeads sends the chains' heads the same request.
func (c *cluster) tellHeads(ctx context.Context, stage string, chains []view.ChainID, act action, name string) error {
	return c.stage(ctx, stage, chains, func(ctx context.Context, id view.ChainID) error {
		_, err := c.askHead(ctx, request{Action: act, Chain: id, Backup: name}, nil)
		return err
	})
}

// filler sends one sealed chain its chunks.
type filler struct {
	head headLink
	r    request
	at   kv.Restoration // as the head last said
	// opened, which load sets, reports the last of the progress.
	opened func()
}

// step sends a request that is no chunk.
func (f *filler) step(ctx context.Context, r request, rows []byte) (reply, error) {
	r.Chain, r.Backup = f.r.Chain, f.r.Backup
	return f.head.ask(ctx, r, rows)
}

// add sends the next chunk that the chain lacks.
func (f *filler) add(ctx context.Context, effects kv.Batch, last bool) error {
	return f.send(ctx, actFill, effects, last)
}

func (f *filler) send(ctx context.Context, act action, effects kv.Batch, last bool) error {
	if err := f.head.cluster.rate.WaitN(ctx, len(effects)); err != nil {
		return err
	}
	f.r.Action, f.r.Chunk, f.r.Last = act, f.at.Chunks, last
	answer, err := f.head.ask(ctx, f.r, effects)
	if err == nil {
		f.at = answer.Restoration
	}
	return err
}

// fill sends a sealed chain the chunks that it lacks, and opens it.
func (c *cluster) fill(ctx context.Context, with filling, r request) error {
	f := &filler{head: headLink{cluster: c}, r: r}
	defer f.head.close()
	if err := f.load(ctx, with); err != nil {
		return err
	}
	return f.open(ctx)
}

// load does all that comes before the opening.
func (f *filler) load(ctx context.Context, with filling) error {
	c, r, shown := f.head.cluster, f.r, int64(0)
	progress := func(reached int64) { // A new attempt reads the files from their start.
		c.report(Progress{Stage: "restoring", Done: max(reached-shown, 0), Total: with.total, InBytes: true})
		shown = max(shown, reached)
	}
	answer, err := f.step(ctx, request{Action: actInspect}, nil)
	if err != nil {
		return err
	}
	f.at = answer.Restoration
	send := func(int) error {
		number, reached := uint64(0), int64(0)
		return with.supply(ctx, r.Chain, func(next chunk) error {
			reached += next.fileBytes
			if len(next.effects) == 0 { // The last of the progress comes once the chain is open.
				return ctx.Err()
			} else if number == f.at.Chunks && !f.at.Done {
				if err := f.send(ctx, next.action, next.effects, false); err != nil {
					return err
				}
			}
			number++
			progress(reached)
			return ctx.Err()
		})
	}
	for !f.at.Done {
		before := f.at.Chunks
		err := c.persist(ctx, send) // This is for the storage's failures. Each chunk has attempts of its own.
		if err == nil {
			break
		} else if !errors.Is(err, errGaveUp) || f.at.Chunks == before {
			return err
		}
	}
	f.r.Extra = true
	f.opened = func() { progress(with.size(r.Chain)) }
	if with.finish == nil || f.at.Done {
		return nil
	}
	return with.finish(ctx, f)
}

// open ends the restore, after load.
func (f *filler) open(ctx context.Context) error {
	for c := f.head.cluster; !f.at.Done; {
		if f.r.AfterLoss {
			c.refresh(ctx)
			f.r.Clocks = []time.Time{time.Now(), c.status.Load().Time}
			f.r.Retention = c.status.Load().Settings.RequestRetention
		}
		if err := f.add(ctx, nil, true); err != nil {
			return err
		}
	}
	f.opened()
	return nil
}

// inChunks splits rows into at least one chunk.
func inChunks(rows kv.Batch) (chunks []kv.Batch, _ error) {
	chunker := command.RowChunker{Size: snapshot.ChunkBytes, Full: func(chunk kv.Batch) error {
		chunks = append(chunks, bytes.Clone(chunk))
		return nil
	}}
	if err := chunker.Add(rows); err != nil {
		return nil, err
	}
	rest, err := chunker.Rest()
	if len(rest) > 0 || len(chunks) == 0 {
		chunks = append(chunks, rest)
	}
	return chunks, err
}
