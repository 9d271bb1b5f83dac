package drill

import (
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

// heal mends every link and disk.
func (r *run) heal() {
	broken := false
	r.board.Change(r.everyone().names(), func(_ string, faults *fault.Faults) {
		broken = broken || len(faults.Links) > 0 || faults.Disk != fault.Disk{}
		*faults = fault.Faults{SyncsHeldUntil: faults.SyncsHeldUntil} // That is the noise's.
	})
	if broken {
		r.event(cure, "heal every link and disk")
	}
}

// mend ends every fault.
func (r *run) mend() {
	r.heal()
	var dead group
	for _, p := range r.everyone() {
		p.Resume()
		r.checkAlive(p)
		if !p.Running() {
			dead = append(dead, p)
		}
	}
	if len(dead) > 0 {
		r.start(dead...)
	}
}

// awaitRepair ends every fault that the script left, and waits for the repair.
func (r *run) awaitRepair() {
	r.mend()
	r.awaitWhole()
	r.claim(history.Recovers, "every chain gets back to %d members", r.settings.Replicas).Case(true, "")
	r.sleep(2)
}
