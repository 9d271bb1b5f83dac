package manager

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestStatusNamesAManagerWhoseDiskIsFull(t *testing.T) {
	c := newCluster(t, 1, 3)
	var full atomic.Bool
	name := c.managers()[0]
	c.stop(name)
	options := c.options(name)
	options.isFull = func(dir string) bool { return full.Load() || isFull(dir) }
	c.spawn(name, func(ctx context.Context) error { return Run(ctx, options) })
	c.init()
	named := func(s *control.Status) bool {
		return len(s.Problems) > 0 && strings.Contains(s.Problems[0].What, "full on "+name)
	}
	full.Store(true)
	c.await("status names it", named)
	full.Store(false)
	c.await("it has room again", func(s *control.Status) bool { return !named(s) })
}
