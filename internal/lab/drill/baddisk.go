package drill

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

var fullDisk = Drill{
	Name:    "full-disk",
	Summary: "One node's disk fills up, and then every node's",
	script: func(r *run) {
		victim := r.anyNode()
		r.fillDisks(victim)
		r.awaitRemoval(victim)
		r.start(victim) // as systemd would, with the disk still full
		r.expectStop(victim)
		r.heal()
		r.start(victim)
		r.settle()

		// With no other replica to lean on, what each disk holds must be enough.
		r.fillDisks(r.nodes()...)
		r.heal()
		r.start(r.nodes()...)
	},
}

func (r *run) fillDisks(victims ...*cluster.Process) {
	r.setDisks(victims, fault.Disk{Full: true})
	r.event(harm, "fill the disk of %v", group(victims))
	full := history.Now()
	// A node notices only when it writes, which it may never do once its chain-mates have stopped.
	r.poll("a node to stop", 20*time.Millisecond, func() error {
		if !slices.ContainsFunc(victims, func(p *cluster.Process) bool { return !p.Running() }) {
			return errors.New("none has")
		}
		return nil
	})
	r.sleep(1)
	for _, p := range victims {
		if !p.Running() {
			r.expectStop(p)
		}
		p.Kill()
	}
	for op := range r.opsSince(full) {
		if isNewWrite(op) && slices.ContainsFunc(victims, func(p *cluster.Process) bool { return p.Addr == op.Node }) {
			r.claim(history.Durable, "a node with a full disk acknowledges no write").Case(!op.Outcome.Final(), "%v", op)
		}
	}
}

func (r *run) expectStop(p *cluster.Process) {
	r.poll(p.Name+" to stop", 20*time.Millisecond, func() error {
		if p.Running() {
			return errors.New("it runs")
		}
		return nil
	})
	p.Kill() // This says that the exit was expected.
	lastWords := p.LogTail(1)
	r.claim(history.Recovers, "a node with a full disk stops, and says why").
		Case(strings.Contains(lastWords, "no space left"), "%s said: %s", p.Name, lastWords)
}

var flippedBits = Drill{
	Name:    "flipped-bits",
	Summary: "Flip bits in a node's log, tables and blob files; the damage must be neither served nor copied, and must heal",
	nodes:   5,
	script: func(r *run) {
		nodes := r.shuffled(r.nodes())
		for i, extension := range []string{".log", ".sst", ".blob"} {
			victim, copier := nodes[i], nodes[i+1]
			if extension != ".log" { // A restart turns the log into tables.
				r.kill(victim)
				r.start(victim)
				r.settle()
			}
			r.kill(victim)
			r.flipBits(victim, extension)
			r.destroy(copier) // It will copy from everyone, the victim included if that gets so far.
			r.start(victim, copier)
			r.awaitQuarantine(victim)
			r.settle()
		}
		// The final audit reads nothing but what the last to be damaged, and copied to, now hold.
		r.leaveOnly(nodes[2 : 2+r.settings.MinReplicas]...)
	},
}

// flipBits damages every file of a kind, in about one block in sixteen.
func (r *run) flipBits(p *cluster.Process, extension string) {
	const bytesPerFlip = 64 << 10
	flipped := 0
	r.must(filepath.WalkDir(filepath.Join(p.Dir, "data"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != extension {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) < bytesPerFlip {
			return err
		}
		// The end is spared, so that the file opens and the damage has to be found in use.
		for range len(data) / bytesPerFlip {
			data[r.random.IntN(len(data)*3/4)] ^= 1 << r.random.IntN(8)
			flipped++
		}
		return os.WriteFile(path, data, 0o644)
	}))
	r.event(harm, "flip %d bits in the %s files of %s", flipped, extension, p.Name)
	r.claim(history.Tested, "there were files of each kind to damage").Case(flipped > 0, "%s had no %s file", p.Name, extension)
}

func (r *run) awaitQuarantine(p *cluster.Process) {
	r.poll(fmt.Sprint(p.Name, " to find the damage"), 100*time.Millisecond, func() error {
		_, err := os.Stat(filepath.Join(p.Dir, "damaged"))
		return err
	})
	r.note("%s has set its data aside", p.Name)
	r.claim(history.Recovers, "a node finds the damage, sets its data aside and copies it afresh").Case(true, "")
}
