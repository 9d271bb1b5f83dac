package scratch

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrFailed is in every error of a table whose disk has filled up or failed. The table is of no more use.
var ErrFailed = errors.New("cannot use the folder")

// failure turns the ways in which Pebble gives up into an error. Pebble itself retries a failed flush for ever, while
// writes wait for it, and panics or exits if its log fails. Here it is left stuck, as if killed, and its callers go on.
type failure struct {
	dir    string
	failed context.Context
	cancel context.CancelCauseFunc
}

func watchForFailure(dir string, o *pebble.Options) *failure {
	f := &failure{dir: dir}
	f.failed, f.cancel = context.WithCancelCause(context.Background())
	o.Logger = f
	o.EventListener = &pebble.EventListener{BackgroundError: f.halt}
	o.FS = vfs.OnDiskFull(o.FS, func() { f.halt(syscall.ENOSPC) })
	return f
}

// halt never returns.
func (f *failure) halt(cause error) {
	f.cancel(fmt.Errorf("%w %s: %w", ErrFailed, f.dir, cause))
	select {}
}

func (*failure) Infof(string, ...any)                {}
func (*failure) Errorf(string, ...any)               {}
func (f *failure) Fatalf(format string, args ...any) { f.halt(fmt.Errorf(format, args...)) }

// unlessFailed waits for a call of Pebble only until the table fails.
func unlessFailed[T any](f *failure, call func() (T, error)) (none T, _ error) {
	if err := context.Cause(f.failed); err != nil {
		return none, err
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-f.failed.Done():
		return none, context.Cause(f.failed)
	}
}

// do is unlessFailed for a call with no result.
func (f *failure) do(call func() error) error {
	_, err := unlessFailed(f, func() (struct{}, error) { return struct{}{}, call() })
	return err
}
