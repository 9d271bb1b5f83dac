package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// followEvery is how often a backup fetches the changes of the chains that it has copied. So the feed need not last as long as the backup.
const followEvery = 15 * time.Second

// Take copies every chain of a running cluster to a location that is new, empty or has an unfinished backup, and brings them all to one cut (B2).
// With [Options.Partial], it copies every chain that it can read, and does without a cut if it must.
func Take(ctx context.Context, options Options, location string) (*Manifest, error) {
	return take(ctx, options, location, false)
}

func take(ctx context.Context, options Options, location string, forArchive bool) (*Manifest, error) {
	began := time.Now()
	if err := awaitEarlierMoves(ctx, options); err != nil {
		return nil, err
	}
	c, err := connect(ctx, options)
	if err != nil {
		return nil, err
	}
	defer c.close()
	s, err := openStorage(ctx, location, true)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	s.rideOutTrouble()
	release, err := s.claim(ctx)
	if err != nil {
		return nil, err
	}
	defer release()

	m := &Manifest{Version: unmovedFormat, Began: began, Archived: forArchive, Encrypted: len(c.Recipients) > 0, Keys: keyNames(c.Recipients), Settings: c.settings}
	f := newFollower(c, s)
	f.firstCut = true
	if err := f.begin(ctx); err != nil {
		return nil, err
	}
	for _, chain := range c.status.Load().Slotless {
		if chain.Retired {
			f.add(chain.ID, &followed{ChainFiles: ChainFiles{Retired: true}})
		}
	}
	for id := range c.status.Load().Gone {
		f.add(id, &followed{ChainFiles: ChainFiles{Retired: true}})
	}
	err = f.copyChains(ctx)
	if first := c.layout[0].Chain; err == nil && len(f.active()) == 0 {
		err = fmt.Errorf("no chain could be read; chain %d: %s", first, f.filesOf(first).Missing)
	}
	if err == nil {
		var when stamp
		when, m.Layout, err = f.finishAtCut(ctx)
		m.CutAt, m.Skew = when.at, when.skew
	}
	m.Chains = make([]ChainFiles, f.idsFollowed())
	for id, chain := range f.chains {
		m.Chains[id] = chain.ChainFiles
	}
	if m.Layout != nil || f.earlier != nil { // Format 3 has only one name for a snapshot.
		m.Version = FormatVersion
	}
	if err == nil && forArchive {
		err = s.count(ctx, "", 0, 0)
	}
	if err == nil {
		m.Finished, m.Settings.RequiredFormat = time.Now(), c.requiredFormat(ctx)
		err = s.putJSON(ctx, manifestName, m)
	}
	if errors.Is(err, errExists) {
		return nil, fmt.Errorf("%w; another backup has taken %s over, and `picket restore --check` says whether it has finished", err, location)
	} else if err != nil {
		return nil, fmt.Errorf("%w; the cluster is unchanged, and %s holds no usable backup; run the same command again to carry on", err, location)
	}
	s.deleteLeftovers(ctx, s.unnamedBy(ctx, m, f.earlier != nil))
	if !m.CutAt.IsZero() && len(m.Missing()) == 0 {
		c.announce(ctx, actBackedUp)
	}
	return m, nil
}

// copyChains stores the snapshots, and meanwhile the changes that follow them.
func (f *follower) copyChains(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	copying, done := context.WithCancel(ctx)
	group.Go(func() error {
		defer done()
		return f.stage(ctx, "copying", chainsIn(f.layout), func(ctx context.Context, id view.ChainID) (err error) {
			chain, err := f.copyChain(ctx, id)
			if err == nil {
				f.add(id, chain)
			}
			return err
		})
	})
	group.Go(func() error {
		for wait.Sleep(copying, followEvery) {
			if err := f.advance(copying, f.active(), nil); errors.Is(err, errFellOff) && !f.Partial {
				return err // Any other failure may pass, or else shows again at the cut.
			}
		}
		return nil
	})
	return group.Wait()
}

func (f *follower) finishAtCut(ctx context.Context) (at stamp, layout view.Layout, err error) {
	err = f.persist(ctx, func(int) (err error) {
		at, layout, err = f.advanceToCut(ctx)
		return err
	})
	switch {
	case !errors.Is(err, errGaveUp):
		return at, layout, err
	case !f.Partial:
		return at, nil, fmt.Errorf("%w; to accept a backup whose chains are not at one instant, give --partial", err)
	}
	layout, err = f.likelyLayout()
	return stamp{}, layout, err
}

// MissedCut reports whether the backup had to do without a cut. The formats before 3 sought none.
func (m *Manifest) MissedCut() bool { return m.Version >= unmovedFormat && m.CutAt.IsZero() }

// copyChain tries each member in turn.
func (f *follower) copyChain(ctx context.Context, id view.ChainID) (saved *followed, err error) {
	try := 0
	if saved = f.carryOn(ctx, id); saved != nil {
		return saved, nil
	} else if f.earlier != nil {
		try = int(time.Now().UnixMilli())
	}
	err = f.retry(ctx, id, func(members []string, attempt int) (err error) {
		saved, err = f.save(ctx, members[(int(id)+attempt)%len(members)], id, try)
		// Waiting out every attempt on each of many lost chains would delay the rescue of the others.
		if err != nil && !isFinal(err) && f.Partial && attempt+1 >= len(members) && f.isDown(id) {
			return fmt.Errorf("%w; %w, since the managers too say that the chain is down", err, errGaveUp)
		}
		return err
	})
	switch {
	case err == nil:
		return saved, f.writeNote(ctx, id, saved)
	case !errors.Is(err, errGaveUp):
		return saved, err
	case !f.Partial:
		return saved, fmt.Errorf("%w; to back up the other chains without it, give --partial", err)
	}
	return &followed{ChainFiles: ChainFiles{Missing: err.Error()}}, nil
}

func (c *cluster) isDown(id view.ChainID) bool {
	status := c.status.Load()
	health := plan.Health(chainIn(status, id).Health)
	return status.Leader != "" && (health == plan.Down || health == plan.Unheard)
}

// save stores a snapshot, less the TXN replies that have been erased but not yet forgotten (X3).
func (f *follower) save(ctx context.Context, source string, id view.ChainID, try int) (saved *followed, err error) {
	saved = &followed{ChainFiles: ChainFiles{File: File{Try: try}}, tenure: firstTenure(id, f.settings)}
	err = f.talk(ctx, source, func(l link) error {
		if _, err := l.call(request{Action: actSnapshot, Chain: id}, nil); err != nil {
			return err
		}
		rows, err := snapshot.NewReader(l.stream(), id)
		if err != nil {
			return err
		}
		saved.Position = rows.Position
		saved.Content, err = f.storage.putStream(ctx, snapshotName(id, saved.File), f.Recipients, func(w io.Writer) error {
			var redactor command.Redactor
			return f.copyStream(ctx, w, rows, func(rows kv.Batch) kv.Batch {
				saved.tenure.note(rows)
				return redactor.Redact(rows)
			})
		})
		return err
	})
	return saved, err
}

// copyStream checks a stream as it writes it, so that a backup that ends well is sound.
func (c *cluster) copyStream(ctx context.Context, to io.Writer, from *snapshot.Reader, edit func(kv.Batch) kv.Batch) error {
	out, err := snapshot.NewWriter(to, from.Header)
	if err != nil {
		return err
	}
	err = from.Chunks(func(rows kv.Batch) error {
		if err := c.rate.WaitN(ctx, len(rows)); err != nil {
			return err
		}
		return out.Chunk(edit(rows))
	})
	if err != nil {
		return err
	}
	return out.Finish()
}
