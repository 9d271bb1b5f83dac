package drill

import (
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
)

func (r *run) setDisks(nodes group, disk fault.Disk) {
	r.board.Change(nodes.names(), func(_ string, faults *fault.Faults) { faults.Disk = disk })
}

func (r *run) slowDisk(p *cluster.Process, delay time.Duration) {
	r.setDisks(group{p}, fault.Disk{SyncDelay: delay})
	r.event(harm, "make each sync of %s take %v", p.Name, delay)
}

func (r *run) destroy(victims ...*cluster.Process) {
	r.kill(victims...)
	for _, p := range victims {
		r.must(p.Wipe())
	}
	r.event(harm, "wipe the disk of %v", group(victims))
}

// saveDisk restarts a process to copy its disk. rollBack kills it and puts that copy back.
func (r *run) saveDisk(p *cluster.Process) (rollBack func()) {
	r.kill(p)
	restore, err := p.SaveDisk()
	r.must(err)
	r.note("copy the disk of %s", p.Name)
	r.start(p)
	return func() {
		r.checkAlive(p)
		r.must(restore())
		r.event(harm, "kill %s, and put its old disk back", p.Name)
	}
}
