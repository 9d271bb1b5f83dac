//go:build !linux

package exit

import (
	"context"
	"errors"
)

// Watcher needs Linux. Elsewhere an exit costs a lease, as a silent death does.
type Watcher struct{}

func NewWatcher(label string, failed func(error)) *Watcher { return nil }

func (*Watcher) Tell(word []byte) {}
func (*Watcher) Dismiss()         {}

func Await(told func(word []byte)) bool { return false }

func RunBelowInit(context.Context) (int, error) { return 0, errors.ErrUnsupported }
