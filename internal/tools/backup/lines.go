package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/glob"
	"github.com/tallow-arcade/picket/internal/tools/jsonline"
	"github.com/tallow-arcade/picket/internal/tools/scratch"
)

// Exported is what an export came to.
type Exported struct {
	*Manifest
	AsOf time.Time
	Keys int64
	// Transfers is how many were under way, and have been finished.
	Transfers int
	// Gaps say why a total may be short, or the cut not the newest.
	Gaps []error
}

// exporter puts one chain at a time together on disk, and prints it. It holds back the keys of
// pending transfers, which need two chains, and prints those last.
type exporter struct {
	Exported
	source  *source
	pattern []byte
	bytes   int64 // of the files that it goes through
	dir     string
	lines   jsonline.Writer

	heldGroups map[kv.Group]bool
	held       *scratch.State
}

// Export writes the keys that match a pattern as JSON lines, as a cluster would have them if it were restored at the instant of the
// cut: with its transfers finished, and without what had run out. It checks the whole backup before it writes anything.
func Export(ctx context.Context, options Options, location, pattern string, out io.Writer) (*Exported, error) {
	s, err := openSource(ctx, options, location)
	if err != nil {
		return nil, err
	}
	defer s.close()
	buffered := bufio.NewWriterSize(out, 1<<16)
	e := &exporter{Exported: Exported{Manifest: s.Manifest, AsOf: s.asOf()}, source: s, pattern: []byte(pattern),
		lines: jsonline.Writer{Out: buffered}, heldGroups: map[kv.Group]bool{}}
	unsettled, err := e.survey(ctx, options)
	if err != nil {
		return nil, err
	} else if len(e.Gaps) > 0 && !options.Partial {
		return nil, fmt.Errorf("%w; give --partial to export what there is", errors.Join(e.Gaps...))
	}
	if options.Revived != nil {
		options.Revived(s.erasedLater(ctx, options))
	}

	for _, share := range s.layout() {
		e.bytes += s.size(share.Chain)
	}
	if e.dir, err = os.MkdirTemp("", "picket-export-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(e.dir)
	err = e.withState(ctx, "held", func(held *scratch.State) error {
		e.held = held
		for _, share := range s.layout() {
			if err := e.withState(ctx, "chain", func(state *scratch.State) error { return e.fill(ctx, options, state, share) }); err != nil {
				return err
			}
		}
		e.expire(held)
		return command.FinishTransfers(held, held.Apply, kv.Turn{Time: e.now(), Format: format.Known.Newest}, unsettled)
	})
	if err != nil {
		return nil, fmt.Errorf("%w; the output is incomplete", err)
	}
	return &e.Exported, cmp.Or(e.lines.Finish(), buffered.Flush())
}

// survey returns the transfers that are under way, and notes what the backup lacks.
func (e *exporter) survey(ctx context.Context, options Options) (unsettled []command.Unsettled, _ error) {
	s := e.source
	for _, id := range s.Missing() {
		e.Gaps = append(e.Gaps, fmt.Errorf("the backup lacks chain %d: %s", id, s.Chains[id].Missing))
	}
	if doubt := s.doubt(ctx, false); doubt != nil {
		e.Gaps = append(e.Gaps, doubt)
	}
	excerpts, err := s.excerpts(ctx, options)
	if err != nil {
		return nil, err
	}
	for id, excerpt := range excerpts {
		if kv.RestorationOf(excerpt.State()).UnderWay() {
			e.Gaps = append(e.Gaps, fmt.Errorf("a restore was under way in chain %d", id))
		}
	}
	transfers, err := s.pendingTransfers(ctx, excerpts)
	for _, t := range transfers {
		if t.forgotten || s.Chains[t.away.Chain].Missing != "" {
			e.Gaps = append(e.Gaps, fmt.Errorf("the backup lacks the outcome of the transfer %q, so its home is neither paid nor refunded; its steps are %s", t.ID(), t.Steps()))
			continue
		}
		unsettled = append(unsettled, t.Unsettled)
		for _, group := range t.Groups() {
			e.heldGroups[group] = true
		}
	}
	e.Transfers = len(unsettled)
	return unsettled, err
}

// withState prints what fill has put in a new state.
func (e *exporter) withState(ctx context.Context, name string, fill func(*scratch.State) error) error {
	table, err := scratch.Temporary(filepath.Join(e.dir, name))
	if err != nil {
		return err
	}
	defer table.Close()
	state := &scratch.State{Table: table}
	if err := fill(state); err != nil {
		return err
	}
	return e.print(ctx, state)
}

func (e *exporter) fill(ctx context.Context, options Options, state *scratch.State, share view.Share) error {
	err := e.source.scan(ctx, share.Chain, func(effects kv.Batch, fileBytes int64) error {
		if !command.ValidRows(effects) {
			return errMalformed
		}
		var own, held kv.Batch
		for op := range effects.Ops() {
			switch key, name, found := command.UserKeyOf(op); {
			case !found || command.IsOutside(key, share.Range):
			case e.heldGroups[kv.GroupOf(key)]:
				held.Add(op)
			case e.matches(name):
				own.Add(op)
			}
		}
		state.Apply(own)
		e.held.Apply(held)
		options.report(Progress{Stage: "exporting", Done: fileBytes, Total: e.bytes, InBytes: true})
		return cmp.Or(state.Err, e.held.Err, ctx.Err())
	})
	if err == nil {
		e.expire(state)
	}
	return err
}

func (e *exporter) matches(name []byte) bool {
	matched, _ := glob.Match(e.pattern, name)
	return matched
}

func (e *exporter) now() kv.Timestamp { return kv.Timestamp(e.AsOf.UnixMilli()) }

// expire deletes what was due at the cut, and had not been deleted yet.
func (e *exporter) expire(state *scratch.State) {
	const atATime = 10_000
	for from := command.FirstAlarm(); from != nil && state.Err == nil; {
		var effects kv.Batch
		if effects, from = command.Expire(state, e.now(), from, atATime); len(effects) == 0 {
			return
		}
		state.Apply(effects)
	}
}

func (e *exporter) print(ctx context.Context, state *scratch.State) (err error) {
	var line []jsonline.Word
	state.Keys([]byte{kv.SpaceData}, func(key []byte) bool {
		if _, name, _ := command.UserKeyOf(kv.Op{Key: key}); !e.matches(name) {
			return true
		}
		e.Keys++
		command.ExportKey(state, key, func(words [][]byte) {
			line = line[:0]
			for _, word := range words {
				line = append(line, jsonline.Word(word))
			}
			if err = cmp.Or(err, state.Err, ctx.Err()); err == nil {
				err = e.lines.Write(line)
			}
		})
		return err == nil
	})
	return cmp.Or(err, state.Err)
}
