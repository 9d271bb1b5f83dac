package drill

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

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
			found := r.logged(victim, foundDamage)
			r.start(victim, copier)
			r.awaitMending(victim, found)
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

var rot = Drill{
	Name:    "rot",
	Summary: "Flip random bits in the blobs, tables and logs of all five nodes at once, running and stopped; every value must outlast it",
	nodes:   5,
	script: func(r *run) {
		r.sleep(2)
		r.kill(r.nodes()...) // A restart turns the log into tables.
		r.start(r.nodes()...)
		r.settle()

		for range 2 { // The second round spoils what the first has mended.
			r.rotAndMend()
		}
		r.leaveOnly(r.shuffled(r.nodes())[:r.settings.MinReplicas]...)
	},
}

// rotAndMend spoils the nodes while they run, and again while they are stopped.
func (r *run) rotAndMend() {
	r.rotAll()
	r.sleep(2)
	r.verify()

	r.kill(r.nodes()...)
	found := map[*cluster.Process]int{}
	for _, p := range r.nodes() {
		found[p] = r.logged(p, foundDamage)
	}
	r.rotAll()
	r.start(r.nodes()...)
	r.figure("Writes resume with damage on every node", "%v", r.awaitWrites(history.Now()))
	r.settle()
	r.verify()
	for _, p := range r.nodes() {
		r.awaitMending(p, found[p])
	}
}

// rotAll flips bits in each kind of file on every node. A table's bad block takes many keys with it, so
// tables get few enough that all five are most unlikely to lose the same key, for which no store could answer.
func (r *run) rotAll() {
	for _, p := range r.nodes() {
		r.rot(p, ".blob", 40)
		r.rot(p, ".log", 40)
		r.rot(p, ".sst", 2)
	}
	r.event(harm, "flip bits in the blobs, tables and logs of every node")
}

// rot flips bits in bytes that are not zero, since much of a log's files is unused. The node may be running.
func (r *run) rot(p *cluster.Process, extension string, flips int) {
	var files []*os.File
	var ends []int64
	var total int64
	filepath.WalkDir(filepath.Join(p.Dir, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != extension {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			if f, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
				total += info.Size()
				files, ends = append(files, f), append(ends, total)
			}
		}
		return nil
	})
	for tries := 0; flips > 0 && total > 0 && tries < 1e5; tries++ {
		at := r.random.Int64N(total)
		i, _ := slices.BinarySearch(ends, at+1)
		if i > 0 {
			at -= ends[i-1]
		}
		var b [1]byte
		if files[i].ReadAt(b[:], at); b[0] != 0 {
			_, err := files[i].WriteAt([]byte{b[0] ^ 1<<r.random.IntN(8)}, at)
			r.must(err)
			flips--
		}
	}
	for _, f := range files {
		f.Close()
	}
	r.claim(history.Tested, "there were files of each kind to damage").Case(flips == 0, "%s had no %s file", p.Name, extension)
}

// verify reads every value of every replica.
func (r *run) verify() {
	chains, err := backup.Verify(r.ctx, backup.Options{Managers: r.cluster.ManagerAddrs(), Network: transport.TCP{}, Parallel: 8})
	r.must(err)
	for _, c := range chains {
		r.claim(history.Durable, "every replica of a chain can be read to its end, and all agree").Case(c.Problem() == "", "%s", c.Problem())
	}
}

// What a node logs.
const foundDamage, scrubbed = "found damaged data", "scrubbed the data"

// awaitMending waits until a node has found more damage than it had, has since read all of its data, and lacks nothing.
func (r *run) awaitMending(p *cluster.Process, foundBefore int) {
	r.poll(fmt.Sprint(p.Name, " to find the damage, and look for more"), 100*time.Millisecond, func() error {
		log, err := os.ReadFile(p.LogPath())
		if bytes.Count(log, []byte(foundDamage)) <= foundBefore {
			return errors.Join(err, errors.New("it has found none"))
		} else if bytes.LastIndex(log, []byte(scrubbed)) < bytes.LastIndex(log, []byte(foundDamage)) {
			return errors.New("it has not finished a scrub")
		}
		return nil
	})
	r.wait(2 * time.Second) // A node says once a second what it lacks.
	r.await(p.Name+" to be mended", func(s *control.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Name == p.Name && n.Up && len(n.Damaged) == 0 })
	})
	r.note("%s has found damage %d times, and mended it", p.Name, r.logged(p, foundDamage)-foundBefore)
	_, err := os.Stat(filepath.Join(p.Dir, "damaged"))
	r.claim(history.Recovers, "a node finds the damage and mends it, with no data set aside").Case(err != nil, "%s set its data aside", p.Name)
}
