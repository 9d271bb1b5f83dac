package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

const (
	// pauseFor is how long transfers stay paused if the command dies.
	pauseFor   = time.Minute
	renewEvery = pauseFor / 4
	// pauseParallel is more than Options.Parallel, since these requests are tiny and in a hurry.
	pauseParallel = 16
	resumeWithin  = 5 * time.Second
)

var errPauseLapsed = errors.New("its pause ran out, so a transfer may have been half copied")

// whilePaused runs work while no chain runs a delivery (T7), and fails if one did.
func (c *cluster) whilePaused(ctx context.Context, work func(context.Context) error) error {
	name := rand.Text()
	tell := func(ctx context.Context, act action) error {
		return eachChain(ctx, c.settings.Chains, pauseParallel, func(ctx context.Context, id view.ChainID) error {
			return c.retry(ctx, id, func(members []string, _ int) error {
				_, err := c.ask(ctx, members[0], request{Action: act, Chain: id, Backup: name})
				return err
			})
		})
	}
	defer func() { // Also after an interrupt. A chain that misses this resumes by itself.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resumeWithin)
		defer cancel()
		tell(ctx, actResume)
	}()
	if err := tell(ctx, actPause); err != nil {
		return fmt.Errorf("pausing transfers: %w", err)
	}
	group, failed := errgroup.WithContext(ctx)
	working, done := context.WithCancel(failed)
	group.Go(func() error {
		defer done()
		return work(failed)
	})
	group.Go(func() (err error) {
		for more := true; more && err == nil; { // The last renewal follows the work, and so vouches for all of it.
			more = wait.Sleep(working, renewEvery)
			err = tell(failed, actRenew)
		}
		return err
	})
	return group.Wait()
}

// pauseStep is one of those requests, as a chain.Write.
type pauseStep struct {
	request
	lapsed bool
	done   chan error
}

func runPauseStep(ctx context.Context, head Replica, r request) error {
	s := &pauseStep{request: r, done: make(chan error, 1)}
	head.Write(s)
	select {
	case err := <-s.done:
		if err == nil && s.lapsed {
			return final(errPauseLapsed)
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *pauseStep) Done(err error) { s.done <- err }

func (s *pauseStep) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	if s.Action == actResume {
		return command.Resume(s.Backup)
	}
	if s.lapsed = s.Action == actRenew && !command.IsPausedBy(state, s.Backup); s.lapsed {
		return nil
	}
	return command.Pause(s.Backup, turn.Time.Add(pauseFor))
}
