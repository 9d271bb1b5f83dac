package sim

import "github.com/tallow-arcade/picket/internal/lab/sim/lanes"

// InOrder is the check of the story of pipelines.
const InOrder Check = "a pipeline's commands on one slot take effect once and in order, and are refused only for a fault"

// playPipelines needs no cluster, and takes none of the world's random numbers.
func (w *world) playPipelines(seed uint64) {
	trace := func(string, ...any) {}
	if w.options.Verbose {
		trace = w.tracef
	}
	if err := lanes.Play(seed, trace); err != nil {
		w.fail(InOrder, "%v", err)
	}
}
