package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// benchProgress shows a run on standard error: a line for each interval, and on a terminal a bar below them.
type benchProgress struct {
	stage    string
	bars     *mpb.Progress // nil between stages
	bar      *mpb.Bar
	advanced func()
}

func (p *benchProgress) advance(stage string, done, total int) {
	if p.advanced != nil {
		p.advanced()
	}
	if stage != p.stage {
		p.finish()
		p.begin(stage, total)
	}
	if p.bar != nil {
		p.bar.SetCurrent(int64(done))
	}
	if done == total {
		p.finish()
	}
}

func (p *benchProgress) begin(stage string, total int) {
	p.stage = stage
	if isTerminal(os.Stderr) {
		p.bars = mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(60))
		p.bar = p.bars.AddBar(int64(total), mpb.BarRemoveOnComplete(),
			mpb.PrependDecorators(decor.Name(stage)), mpb.AppendDecorators(decor.Percentage()))
	}
}

func (p *benchProgress) show(interval workload.Interval) {
	if p.bars != nil {
		fmt.Fprintln(p.bars, interval)
	} else {
		fmt.Fprintln(os.Stderr, interval)
	}
}

func (p *benchProgress) finish() {
	if p.bars != nil {
		p.bar.Abort(true)
		p.bars.Wait()
	}
	p.stage, p.bars, p.bar = "", nil, nil
}

// watch returns a context that ends if there is no progress for so long.
func (p *benchProgress) watch(ctx context.Context, patience time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { cancel(fmt.Errorf("no progress for %v", patience)) })
	p.advanced = func() { timer.Reset(patience) }
	return ctx, func() {
		p.advanced = nil
		timer.Stop()
		cancel(nil)
	}
}
