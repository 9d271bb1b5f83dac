package wire

import (
	"context"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// Usage implements workload.Store. It covers every node that has been in a chain, and the managers.
func (s *Store) Usage(ctx context.Context) []workload.Usage {
	const askedAtOnce = 64
	var mu sync.Mutex
	var all []workload.Usage
	add := func(u workload.Usage) {
		mu.Lock()
		defer mu.Unlock()
		all = append(all, u)
	}
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	if s.admin != nil {
		asking.Go(func() error { return s.askManagers(ctx, add) })
	}
	for _, n := range s.knownNodes() {
		asking.Go(func() error {
			reply, err := s.ask(ctx, n.Addr, "INFO")
			if err == nil {
				add(parseInfo(n.Addr, reply.text))
			}
			return err
		})
	}
	asking.Wait() // a process that does not answer is left out
	return all
}

func (s *Store) askManagers(ctx context.Context, add func(workload.Usage)) error {
	status, err := s.admin.Status(ctx)
	if err != nil {
		return err
	}
	for _, m := range status.Managers {
		if m.CPUSeconds > 0 {
			add(workload.Usage{Process: m.Addr, Manager: true, CPUSeconds: m.CPUSeconds})
		}
	}
	return nil
}

func parseInfo(addr, info string) workload.Usage {
	u := workload.Usage{Process: addr}
	for line := range strings.Lines(info) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), ":")
		value, _ := strconv.ParseFloat(text, 64)
		switch name {
		case "used_cpu_sys", "used_cpu_user", "used_cpu_sys_children", "used_cpu_user_children": // Redis forks to rewrite its log
			u.CPUSeconds += value
		case "used_memory_rss":
			u.RSSBytes = int64(value)
		}
	}
	return u
}
