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
	// Transfers is how many were under way, whatever their keys. Each further payee's part counts as one.
	Transfers int
	// Gaps say why a total may be short, the cut not the newest, or an erased player not left out.
	Gaps []error
	// Cursors say where the feed goes on, if Options.ForFeed is set.
	Cursors []string
}

// exporter puts one chain at a time together on disk, and prints it.
type exporter struct {
	Exported
	source  *source
	pattern []byte
	erased  erasures
	bytes   int64 // of the files that it goes through
	dir     string
	lines   jsonline.Writer
}

// Export writes the keys that match a pattern as JSON lines, as they were at the cut, less what had run out. Pending
// transfers follow, as such, since only the cluster can end one. It checks the whole backup before it writes anything.
func Export(ctx context.Context, options Options, location, pattern string, out io.Writer) (*Exported, error) {
	s, err := openSource(ctx, options, location)
	if err != nil {
		return nil, err
	}
	defer s.close()
	buffered := bufio.NewWriterSize(out, 1<<16)
	e := &exporter{Exported: Exported{Manifest: s.Manifest, AsOf: s.asOf()}, source: s, pattern: []byte(pattern),
		lines: jsonline.Writer{Out: buffered}}
	unsettled, err := e.survey(ctx, options)
	if err != nil {
		return nil, err
	} else if len(e.Gaps) > 0 && !options.Partial {
		return nil, fmt.Errorf("%w; give --partial to export what there is", errors.Join(e.Gaps...))
	}
	if options.ForFeed {
		err = e.prepareForFeed(ctx, options)
	} else if options.Revived != nil {
		options.Revived(s.erasedLater(ctx, options))
	}
	if err != nil {
		return nil, err
	}

	for _, share := range s.layout() {
		e.bytes += s.size(share.Chain)
	}
	if e.dir, err = os.MkdirTemp("", "picket-export-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(e.dir)
	for _, share := range s.layout() {
		if err := e.printChain(ctx, options, share); err != nil {
			return nil, fmt.Errorf("%w; the output is incomplete", err)
		}
	}
	if err := e.printInFlight(unsettled); err != nil {
		return nil, fmt.Errorf("%w; the output is incomplete", err)
	}
	return &e.Exported, cmp.Or(e.lines.Finish(), buffered.Flush())
}

// prepareForFeed finds the cursors, and the players whom the archive's feed would leave out too.
func (e *exporter) prepareForFeed(ctx context.Context, options Options) (err error) {
	if e.Cursors, err = e.source.cursors(ctx); err != nil {
		return err
	}
	later, end, unread := e.source.laterFiles(ctx)
	if unread == nil && !e.source.ranOut { // Otherwise survey has looked.
		unread = end.doubt(ctx, false)
	}
	e.erased = erasures{}
	unread = errors.Join(unread, e.erased.find(ctx, e.source, options, "finding erasures", later))
	if unread != nil {
		e.Gaps = append(e.Gaps, fmt.Errorf("players who were erased later may show: %w", unread))
	}
	return cmp.Or(ctx.Err(), expectAllErasures(unread, options))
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
	}
	e.Transfers = len(unsettled)
	return unsettled, err
}

func (e *exporter) printChain(ctx context.Context, options Options, share view.Share) error {
	table, err := scratch.Temporary(filepath.Join(e.dir, "chain"))
	if err != nil {
		return err
	}
	defer table.Close()
	state := &scratch.State{Table: table}
	if err := e.fill(ctx, options, state, share); err != nil {
		return err
	}
	return e.print(ctx, state)
}

func (e *exporter) printInFlight(unsettled []command.Unsettled) (err error) {
	for _, u := range unsettled {
		malformed := u.InFlight(func(key []byte, line [][]byte) {
			if e.matches(key) {
				err = cmp.Or(err, e.lines.Write(jsonWords(line)))
			}
		})
		err = cmp.Or(err, malformed)
	}
	return err
}

func jsonWords(words [][]byte) []jsonline.Word {
	line := make([]jsonline.Word, len(words))
	for i, word := range words {
		line[i] = jsonline.Word(word)
	}
	return line
}

func (e *exporter) fill(ctx context.Context, options Options, state *scratch.State, share view.Share) error {
	err := e.source.scan(ctx, share.Chain, func(effects kv.Batch, fileBytes int64) error {
		if !command.ValidRows(effects) {
			return errMalformed
		}
		var own kv.Batch
		for op := range effects.Ops() {
			if key, name, found := command.UserKeyOf(op); found && !command.IsOutside(key, share.Range) && e.matches(name) {
				own.Add(op)
			}
		}
		state.Apply(own)
		options.report(Progress{Stage: "exporting", Done: fileBytes, Total: e.bytes, InBytes: true})
		return cmp.Or(state.Err, ctx.Err())
	})
	if err == nil {
		e.expire(state)
	}
	return err
}

func (e *exporter) matches(name []byte) bool {
	matched, _ := glob.Match(e.pattern, name)
	return matched && !e.erased.hides(string(name))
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
	state.Keys([]byte{kv.SpaceData}, func(key []byte) bool {
		if key[0] != kv.SpaceData {
			return false
		}
		e.Keys++
		command.ExportKey(state, key, func(words [][]byte) {
			if err = cmp.Or(err, state.Err, ctx.Err()); err == nil {
				err = e.lines.Write(jsonWords(words))
			}
		})
		return err == nil
	})
	return cmp.Or(err, state.Err)
}
