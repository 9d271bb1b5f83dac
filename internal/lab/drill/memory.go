package drill

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// memoryMiB reads a field of the kernel's account of a process.
func memoryMiB(p *cluster.Process, field string) (int, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	if err != nil {
		return 0, err
	}
	_, line, _ := strings.Cut(string(status), field+":")
	var kiB int
	_, err = fmt.Sscan(line, &kiB)
	return kiB >> 10, err
}

// watchMemory returns a function that ends the watch, and gives each node's greatest growth in MiB.
func (r *run) watchMemory(nodes group) func() map[*cluster.Process]int {
	before, growth := map[*cluster.Process]int{}, map[*cluster.Process]int{}
	for _, p := range nodes {
		var err error
		before[p], err = memoryMiB(p, "VmRSS")
		r.must(err)
	}
	stop := r.background(func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, p := range nodes {
				now, _ := memoryMiB(p, "VmRSS") // A node that has died fails the drill anyway.
				growth[p] = max(growth[p], now-before[p])
			}
		}
	})
	return func() map[*cluster.Process]int { stop(); return growth }
}
