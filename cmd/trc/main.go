// Command trc sums a trace up.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"syscall"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/sys/trc"
)

type node struct{ runs, pauses, dirty, synced, cpu []trc.Rec }
type conn struct {
	n             *node
	reads, writes []trc.Rec
}

func q(v []int64, ps ...float64) (s string) {
	slices.Sort(v)
	for _, p := range ps {
		if len(v) > 0 {
			s += fmt.Sprintf("%.2f/", float64(v[int(p*float64(len(v)-1))])/1e6)
		}
	}
	return s
}

func main() {
	files, _ := filepath.Glob(os.Args[1] + "/*")
	conns := map[[2]int32]*conn{}
	var ops, wops []trc.Rec
	var nodes []*node
	for _, name := range files {
		f, _ := os.Open(name)
		st, _ := f.Stat()
		b, _ := syscall.Mmap(int(f.Fd()), 0, int(st.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
		n := &node{}
		for _, r := range unsafe.Slice((*trc.Rec)(unsafe.Pointer(&b[0])), len(b)/56) {
			if r.K == 0 {
				break
			}
			switch r.K & 255 {
			case trc.Op:
				if r.A < 0 {
					wops = append(wops, r)
				} else {
					ops = append(ops, r)
				}
			case trc.Run:
				n.runs = append(n.runs, r)
			case trc.Pause:
				n.pauses = append(n.pauses, r)
			case trc.Dirty:
				n.dirty = append(n.dirty, r)
			case trc.CPU:
				n.cpu = append(n.cpu, r)
			case trc.Synced:
				n.synced = append(n.synced, r)
			default:
				k := [2]int32{r.Port, int32(r.B)}
				if conns[k] == nil {
					conns[k] = &conn{n: n}
				}
				if c := conns[k]; r.K == trc.Read {
					c.reads = append(c.reads, r)
				} else {
					c.writes = append(c.writes, r)
				}
			}
		}
		if len(n.synced) > 0 {
			nodes = append(nodes, n)
		}
	}
	sort.Slice(ops, func(i, j int) bool { return ops[i].T3-ops[i].T0 < ops[j].T3-ops[j].T0 })
	from, to := int64(1<<62), int64(0)
	for _, o := range ops {
		from, to = min(from, o.T0), max(to, o.T0)
	}
	secs := float64(to-from) / 1e9
	if len(os.Args) > 2 {
		var took, own [trc.Variants][]int64
		var spells [trc.Variants][]int64
		bySpell := map[int64][]int64{}
		for _, o := range ops {
			if v := trc.VariantAt(o.T0); o.T0%trc.Spell > 15e6 {
				took[v] = append(took[v], o.T3-o.T0)
				bySpell[o.T0/trc.Spell] = append(bySpell[o.T0/trc.Spell], o.T3-o.T0)
				if c := conns[[2]int32{o.Port, o.K >> 8}]; c != nil {
					if j := sort.Search(len(c.writes), func(i int) bool { return c.writes[i].A >= o.B }); j < len(c.writes) {
						own[v] = append(own[v], c.writes[j].T0-o.T2)
					}
				}
			}
		}
		for s, l := range bySpell {
			spells[trc.VariantAt(s*trc.Spell)] = append(spells[trc.VariantAt(s*trc.Spell)], l[len(l)*99/100])
		}
		var cpu, span, dirty, syncs, missed [trc.Variants]float64
		for _, n := range nodes {
			for i := 1; i < len(n.cpu); i++ {
				if a, b := n.cpu[i-1], n.cpu[i]; a.T0 > from && b.T0 < to {
					cpu[trc.VariantAt(a.T0)] += float64(b.A - a.A)
					span[trc.VariantAt(a.T0)] += float64(b.T0 - a.T0)
				}
			}
			for _, r := range n.dirty {
				if r.T0 > from && r.T0 < to {
					dirty[trc.VariantAt(r.T0)]++
				}
			}
			for _, r := range n.synced {
				if r.T0 > from && r.T0 < to {
					syncs[trc.VariantAt(r.T0)]++
					missed[trc.VariantAt(r.T0)] += float64(r.A)
				}
			}
		}
		gcs := map[int64]bool{}
		for _, n := range nodes {
			for i := 1; i < len(n.cpu); i++ {
				if n.cpu[i].B > n.cpu[i-1].B {
					gcs[n.cpu[i-1].T0/trc.Spell] = true
				}
			}
		}
		with := map[bool][]int64{}
		for s, l := range bySpell {
			with[gcs[s]] = append(with[gcs[s]], l[len(l)*99/100])
		}
		fmt.Println("spells with GC", len(with[true]), q(with[true], .25, .5, .75), "without", len(with[false]), q(with[false], .25, .5, .75))
		var writes [trc.Variants][]int64
		for _, o := range wops {
			writes[trc.VariantAt(o.T0)] = append(writes[trc.VariantAt(o.T0)], o.T3-o.T0)
		}
		for v := range trc.Variants {
			fmt.Printf("v%d reads %s spells' p99 %s server %s cores %.3f dirty %.0f missed %.2f writes %s\n", v, q(took[v], .5, .9, .99, .999), q(spells[v], .25, .5, .75), q(own[v], .5, .99), cpu[v]/span[v], dirty[v]/span[v]*1e9, missed[v]/syncs[v], q(writes[v], .5, .9))
		}
		if v, err := strconv.Atoi(os.Args[2]); err != nil {
			return
		} else {
			ops = slices.DeleteFunc(ops, func(o trc.Rec) bool { return trc.VariantAt(o.T0) != v })
		}
	}
	fmt.Println("band: total = lag+pipe+unread+served+back | in unread: exch sync link wconn rconn other pause | in served: same | phase of due")
	for _, band := range [][2]float64{{.4, .6}, {.9, .95}, {.98, .995}} {
		var part [6]float64
		var over [2][7]float64
		var phase [10]int
		windows := map[int64]int{}
		count := 0
		for _, o := range ops[int(band[0]*float64(len(ops))):int(band[1]*float64(len(ops)))] {
			c := conns[[2]int32{o.Port, o.K >> 8}]
			if c == nil {
				continue
			}
			i := sort.Search(len(c.reads), func(i int) bool { return c.reads[i].A >= o.A })
			j := sort.Search(len(c.writes), func(i int) bool { return c.writes[i].A >= o.B })
			if i == len(c.reads) || j == len(c.writes) {
				continue
			}
			count++
			ts := []int64{o.T0, o.T1, o.T2, c.reads[i].T0, c.writes[j].T0, o.T3}
			part[0] += float64(o.T3 - o.T0)
			for k := range 5 {
				part[k+1] += float64(ts[k+1] - ts[k])
			}
			phase[o.T0%5e6/5e5]++
			windows[o.T0/2e7]++
			for k := range 2 {
				a, b := ts[2+k], ts[3+k]
				for _, l := range [][]trc.Rec{c.n.runs, c.n.pauses} {
					for x := sort.Search(len(l), func(i int) bool { return l[i].T1 >= a }); x < len(l) && l[x].T0 < b; x++ {
						cl := l[x].A
						if l[x].K == trc.Pause {
							cl = 6
						}
						over[k][cl] += float64(max(0, min(b, l[x].T1)-max(a, l[x].T0)))
					}
				}
			}
		}
		for _, l := range [][]float64{part[:], over[0][:], over[1][:]} {
			for _, v := range l {
				fmt.Printf("%.2f ", v/float64(count)/1e6)
			}
			fmt.Print("| ")
		}
		for _, v := range phase {
			fmt.Print(100*v/max(count, 1), " ")
		}
		var w []int
		for _, v := range windows {
			w = append(w, -v)
		}
		slices.Sort(w)
		top := 0
		for _, v := range w[:min(len(w), int(secs*5))] {
			top -= v
		}
		fmt.Printf("| %d%% in worst 10%% windows\n", 100*top/max(count, 1))
	}
	var byPhase [6][10]float64
	var dur [6][]int64
	var late, waits, syncs []int64
	var dirtyAt, dirtyFor [10]float64
	var roles [4]float64
	missed, size := 0, 0.0
	for _, n := range nodes {
		for _, r := range n.runs {
			if r.T0 > from && r.T0 < to {
				for t := r.T0; t < r.T1; t += 5e5 - t%5e5 {
					byPhase[r.A][t%5e6/5e5] += float64(min(r.T1, t+5e5-t%5e5) - t)
				}
				dur[r.A] = append(dur[r.A], r.T1-r.T0)
				roles[r.B] += float64(r.T1 - r.T0)
				size += float64(r.T1-r.T0) * float64(r.T2)
			}
		}
		for _, r := range n.pauses {
			if r.T0 > from && r.T0 < to && r.A < 1e7 && r.T1-r.T0 > r.A {
				late = append(late, r.T1-r.T0-max(r.A, 0))
			}
		}
		for _, r := range n.dirty {
			if r.T0 > from && r.T0 < to {
				waits = append(waits, r.T1-r.T0)
				dirtyAt[r.T0%5e6/5e5]++
				dirtyFor[r.T0%5e6/5e5] += float64(r.T1 - r.T0)
			}
		}
		for _, r := range n.synced {
			if r.T0 > from && r.T0 < to {
				syncs = append(syncs, (r.T0-1875000)%5e6)
				missed += int(r.A)
			}
		}
	}
	ns := secs * float64(len(nodes))
	for c, name := range []string{"exch", "sync", "link", "wcon", "rcon", "othr"} {
		fmt.Printf("%s %.0f/s %s busy%%", name, float64(len(dur[c]))/ns, q(dur[c], .5, .9, .99, .999))
		for _, v := range byPhase[c] {
			fmt.Printf(" %.0f", v/ns/1e6)
		}
		fmt.Println()
	}
	fmt.Printf("roles %.2f %.2f %.2f crew %.2f; overslept %s; syncs %.0f/s %s missed %.0f/s\ndirty %.0f/s %s by phase", roles[1]/ns/1e9, roles[2]/ns/1e9, roles[3]/ns/1e9, size/(roles[1]+roles[2]+roles[3]), q(late, .5, .9, .99, .999), float64(len(syncs))/ns, q(syncs, .5, .9, .99), float64(missed)/ns, float64(len(waits))/ns, q(waits, .5, .9, .99))
	for i := range 10 {
		fmt.Printf(" %.0f:%.1f", dirtyAt[i]/ns, dirtyFor[i]/dirtyAt[i]/1e6)
	}
	fmt.Println()
}
