package backup

import (
	"context"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A supply passes use the chunks that make one of the cluster's chains. They are the same each time.
type supply func(ctx context.Context, id view.ChainID, use func(chunk) error) error

type chunk struct {
	action    action
	effects   kv.Batch
	fileBytes int64 // that it accounts for
}

// chunks is the supply for a chain that gets just what the backup's chain of the same number had.
func (s *source) chunks(ctx context.Context, id view.ChainID, use func(chunk) error) error {
	return s.scan(ctx, id, func(effects kv.Batch, fileBytes int64) error { return use(chunk{actFill, effects, fileBytes}) })
}

// regrouping deals a backup out to chains that have other slots than its own had (B7). Each installs its portions as the target of a move does.
type regrouping struct {
	*source
	to        view.Layout
	transfers *command.Reposting
	// ended are the transfers whose outcome the backup has lost, by their new home. Only a backup with no cut can have any.
	ended     map[view.ChainID][]command.Serial
	crossings []Crossing
}

// portions returns what the backup's chains have of a range.
func (m *Manifest) portions(slots view.Range) (portions []command.Portion) {
	layout := m.layout()
	for _, share := range layout[layout.Index(slots.First) : layout.Index(slots.Last)+1] {
		common := view.Range{First: max(share.First, slots.First), Last: min(share.Last, slots.Last)}
		portions = append(portions, command.Portion{Chain: share.Chain, Slots: common})
	}
	return portions
}

// regroup reads the whole backup, and so checks it too.
func (s *source) regroup(ctx context.Context, c *cluster, to view.Layout) (*regrouping, error) {
	g := &regrouping{source: s, to: to, transfers: command.NewReposting(to, c.settings.ChainsAtInit()), ended: map[view.ChainID][]command.Serial{}}
	excerpts, err := s.excerpts(ctx, c.Options)
	if err != nil {
		return nil, err
	}
	transfers, err := s.pendingTransfers(ctx, excerpts)
	if err != nil {
		return nil, err
	}
	for _, t := range transfers {
		home, number, err := g.transfers.Add(t.Parcel, t.Outcome)
		if err != nil {
			return nil, err
		} else if t.forgotten {
			g.ended[home] = append(g.ended[home], number)
			g.crossings = append(g.crossings, Crossing{ID: t.ID(), Undone: "outcome", Steps: t.Steps()})
		}
	}
	return g, nil
}

// size is that of the files from which a chain gets its rows.
func (g *regrouping) size(id view.ChainID) (total int64) {
	slots, _ := slotsIn(g.to, id)
	for _, portion := range g.portions(slots) {
		total += g.source.size(portion.Chain)
	}
	return total
}

// chunks is a supply.
func (g *regrouping) chunks(ctx context.Context, id view.ChainID, use func(chunk) error) error {
	slots, _ := slotsIn(g.to, id)
	return g.install(ctx, g.transfers.Rows(id), g.portions(slots), use)
}

// install passes use the chunks that give a chain some rows as they are, and then some portions of the backup.
func (s *source) install(ctx context.Context, rows kv.Batch, portions []command.Portion, use func(chunk) error) error {
	first, err := inChunks(rows)
	for i := 0; err == nil && i < len(first); i++ {
		err = use(chunk{action: actFill, effects: first[i]})
	}
	if err != nil {
		return err
	}
	for _, portion := range portions {
		err := s.scan(ctx, portion.Chain, func(effects kv.Batch, fileBytes int64) error {
			if !command.ValidRows(effects) {
				return errMalformed
			}
			rows := portion.Filter(effects)
			if portion.Districts == 0 {
				rows = command.WithoutTraces(rows)
			}
			return use(chunk{actInstall, rows, fileBytes})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// finish comes between a chain's last row and its opening.
func (g *regrouping) finish(ctx context.Context, f *filler) error {
	for _, number := range g.ended[f.r.Chain] {
		if _, err := f.step(ctx, request{Action: actSettle, Transfer: number}, nil); err != nil {
			return err
		}
	}
	return nil
}

// lacking returns the chains that a partial backup lacks, and that had some of the slots.
func (m *Manifest) lacking(slots view.Range) (chains []view.ChainID) {
	for _, portion := range m.portions(slots) {
		if m.Chains[portion.Chain].Missing != "" {
			chains = append(chains, portion.Chain)
		}
	}
	return chains
}

// fits reports whether each chain of a layout can be given what the backup's chain of that number had, as it is.
func (c *cluster) fits(m *Manifest, layout view.Layout) bool {
	return m.Layout == nil && len(m.Chains) == c.settings.ChainsAtInit() && slices.Equal(m.layout(), layout)
}
