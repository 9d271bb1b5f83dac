package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// processes is the servers of one system. If one of them ends, all do.
type processes struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup
}

func newProcesses() *processes {
	p := new(processes)
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	return p
}

// start runs a server in a new folder.
func (p *processes) start(dir, binary string, args ...string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(p.ctx, binary, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // no orphans, however this program ends
	if err := cmd.Start(); err != nil {
		return cmp.Or(context.Cause(p.ctx), err)
	}
	p.running.Go(func() {
		const shown = 1000
		err := cmd.Wait()
		text, _ := os.ReadFile(log.Name())
		p.cancel(fmt.Errorf("%s ended (%v); its log ends:\n%s", binary, err, text[max(0, len(text)-shown):]))
	})
	return nil
}

// await polls until ready returns nil.
func (p *processes) await(ctx context.Context, ready func() error) error {
	for {
		err := ready()
		if err == nil {
			return context.Cause(p.ctx) // what answered may be someone else's server
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-p.ctx.Done():
			return context.Cause(p.ctx)
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func (p *processes) kill() {
	p.cancel(nil)
	p.running.Wait()
}
