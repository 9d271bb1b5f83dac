// Package trc is a throw-away trace of where a read spends its time. Each process appends to a mapped file in $TRACE.
package trc

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type Rec struct {
	K, Port        int32
	T0, T1, T2, T3 int64
	A, B           int64
}

const (
	Run = iota + 1
	Read
	Write
	Pause
	Dirty
	Op
	Synced
	CPU
)

const most = 4 << 20

var recs []Rec
var next atomic.Int64

func init() {
	if dir := os.Getenv("TRACE"); dir != "" {
		f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid()))
		size := most * int(unsafe.Sizeof(Rec{}))
		f.Truncate(int64(size))
		b, _ := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		recs = unsafe.Slice((*Rec)(unsafe.Pointer(&b[0])), most)
	}
}

func Now() int64 { return time.Now().UnixNano() }

func Add(r Rec) {
	if i := next.Add(1) - 1; i < int64(len(recs)) {
		recs[i] = r
	}
}

func Knob(name string, usual int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return usual
}

// The variants take turns, by the time of day, so that all meet the same disk and host.
const Spell, Variants = 160e6, 6

var variant atomic.Int32

func V() int32 { return variant.Load() }

func VariantAt(t int64) int {
	return int((uint64(t/Spell) + uint64(t/Spell/Variants)*0x9E3779B97F4A7C15>>40) % Variants)
}

func init() {
	if os.Getenv("TRACE") == "" {
		return
	}
	go func() {
		for {
			time.Sleep(time.Duration(Spell - Now()%Spell))
			variant.Store(int32(VariantAt(Now())))
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			gc := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
			metrics.Read(gc)
			Add(Rec{B: int64(gc[0].Value.Uint64()), K: CPU, T0: Now(), A: u.Utime.Nano() + u.Stime.Nano()})
		}
	}()
}
