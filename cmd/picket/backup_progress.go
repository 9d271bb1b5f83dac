package main

import (
	"fmt"
	"os"
	"sync"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/tallow-arcade/picket/internal/cli"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// withBars runs a backup, a restore or a verification, and shows its progress on standard error.
func withBars[Result any](f adminFlags, parallel int, rate cli.ByteSize, run func(backup.Options) (Result, error)) (none Result, _ error) {
	network, err := cli.ReloadOnHangup(func() (transport.Network, error) { return adminNetwork(f.Certs) })
	if err != nil {
		return none, err
	}
	stages := newStageBars("chains")
	defer stages.close()
	return run(backup.Options{Managers: f.Managers, Network: network, Parallel: parallel, BytesPerSecond: int64(rate), Progress: stages.advance})
}

// stageBars draws a bar for each stage on a terminal, and elsewhere prints a line for each quarter.
type stageBars struct {
	unit  string // what is counted, if not bytes
	mu    sync.Mutex
	stage string
	done  int64
	bars  *mpb.Progress
	bar   *mpb.Bar
}

func newStageBars(unit string) *stageBars {
	s := &stageBars{unit: unit}
	if isTerminal(os.Stderr) {
		s.bars = mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(60))
	}
	return s
}

func (s *stageBars) close() {
	if s.bars != nil {
		s.endBar()
		s.bars.Wait()
	}
}

func (s *stageBars) advance(p backup.Progress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Stage != s.stage {
		s.endBar()
		s.stage, s.done = p.Stage, 0
		s.beginBar(p)
	}
	before := s.done
	s.done += p.Done
	if s.bar != nil {
		s.bar.SetCurrent(s.done)
	} else if total := max(p.Total, 1); 4*s.done/total > 4*before/total {
		fmt.Fprintf(os.Stderr, "%s: %d%%\n", p.Stage, 100*s.done/total)
	}
}

func (s *stageBars) beginBar(p backup.Progress) {
	if s.bars == nil {
		return
	}
	count := decor.CountersNoUnit("%d of %d " + s.unit)
	if p.InBytes {
		count = decor.Counters(decor.SizeB1000(0), "% .1f of % .1f")
	}
	s.bar = s.bars.AddBar(p.Total, mpb.PrependDecorators(decor.Name(p.Stage, decor.WC{W: 21, C: decor.DindentRight})),
		mpb.AppendDecorators(count, decor.OnComplete(decor.AverageETA(decor.ET_STYLE_GO, decor.WCSyncSpace), "")))
}

func (s *stageBars) endBar() {
	if s.bar != nil {
		s.bar.Abort(false)
	}
}
