package drill

import (
	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

func (r *run) kill(victims ...*cluster.Process) {
	for _, p := range victims {
		r.checkAlive(p)
	}
	group(victims).each((*cluster.Process).Kill)
	for _, p := range victims {
		r.store.Forget(p.Addr)
	}
	r.event(harm, "kill %v", group(victims))
}

func (r *run) start(processes ...*cluster.Process) {
	r.event(cure, "start %v", group(processes))
	for _, p := range processes {
		r.must(p.Start())
	}
}

func (r *run) restart(p *cluster.Process) {
	r.kill(p)
	r.start(p)
}

func (r *run) pause(p *cluster.Process) {
	p.Pause()
	r.event(harm, "pause %s", p.Name)
}

func (r *run) resume(p *cluster.Process) {
	r.event(cure, "wake %s", p.Name)
	p.Resume()
}
