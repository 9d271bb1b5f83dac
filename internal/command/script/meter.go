package script

import (
	"context"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sync/semaphore"
)

const (
	// stepsPerReport is how often the host hears of a run.
	stepsPerReport = 1024
	// bytesPerStep are copied, compared or hashed in a step.
	bytesPerStep = 32
	// LongAfter is the number of steps after which a run may have to wait for other long ones.
	// A host that must not wait has to stop it sooner.
	LongAfter = 128 << 10
)

// longRuns has a token for each. However many scripts are sent, they leave half of the cores to the rest of the
// process, and only that many take more memory than LongAfter steps can.
var longRuns = sync.OnceValue(func() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
})

func beginLongRun() { longRuns().Acquire(context.Background(), 1) }
func endLongRun()   { longRuns().Release(1) }

// meter counts a run's steps and memory.
//
// It is also the interpreter's context, whose Done is called before each instruction. That is not documented, and a test pins it.
type meter struct {
	context.Context
	host     Host
	steps    int
	reported int
	memory   int
	long     bool // it holds one of longRuns
	// weight is the steps of one instruction: see machine.closure.
	weight int
	// halted is why the script must end. No pcall catches it.
	halted error
}

var closed = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

func (m *meter) Done() <-chan struct{} {
	if m.steps += m.weight; m.steps-m.reported >= stepsPerReport {
		m.report()
	}
	if m.halted != nil {
		return closed
	}
	return nil
}

func (m *meter) Err() error { return context.Canceled }

func (m *meter) report() {
	if m.halted == nil && m.steps > MaxSteps {
		m.halted = ErrTooManySteps
	} else if m.halted == nil {
		m.halted = m.host.Spend(m.steps - m.reported)
	}
	m.reported = m.steps
	m.takeTurnFor(m.steps)
}

// beforeCompiling tells the host of that work. It is no part of the run's steps, or the limit would depend on the cache.
func (m *meter) beforeCompiling(source []byte) {
	work := stepsToCompile * len(source)
	m.halted = m.host.Spend(work)
	m.takeTurnFor(m.steps + work)
}

func (m *meter) takeTurnFor(steps int) {
	if m.halted == nil && steps > LongAfter && !m.long {
		beginLongRun()
		m.long = true
	}
}

// halt ends the script.
func (m *machine) halt(why error) {
	if m.halted == nil {
		m.halted = why
	}
	m.state.RaiseError("halted")
}

// step comes before work of so many steps.
func (m *machine) step(steps int) {
	if m.steps += steps; m.steps-m.reported >= stepsPerReport {
		if m.report(); m.halted != nil {
			m.halt(nil)
		}
	}
}

// scan comes before a quick pass over so many bytes.
func (m *machine) scan(bytes int) { m.step(1 + bytes/bytesPerStep) }

// crawl comes before a pass that looks at so many bytes one by one.
func (m *machine) crawl(bytes int) { m.step(1 + bytes/8) }

// allocate comes before so many bytes are made.
func (m *machine) allocate(bytes int) {
	if bytes > MaxMemory-m.memory {
		m.halt(ErrTooMuchMemory)
	}
	m.memory += bytes
	m.scan(bytes)
}

// stringOverhead is the header that a string needs to be a value.
const stringOverhead = 16

// buffer builds a string, and charges for its room as that grows.
type buffer struct {
	m     *machine
	bytes []byte
}

func (b *buffer) reserve(more int) {
	if more > cap(b.bytes)-len(b.bytes) {
		room := max(len(b.bytes)+more, 2*cap(b.bytes), 32)
		b.m.allocate(room)
		b.bytes = append(make([]byte, 0, room), b.bytes...)
	}
}

func (b *buffer) add(s string) {
	b.reserve(len(s))
	b.bytes = append(b.bytes, s...)
}

func (b *buffer) addByte(c byte) {
	b.reserve(1)
	b.bytes = append(b.bytes, c)
}

// String takes no copy. That is safe since a buffer only ever grows.
func (b *buffer) String() string { return unsafe.String(unsafe.SliceData(b.bytes), len(b.bytes)) }

// is reports whether s is what String has last returned, and not just equal to it.
func (b *buffer) is(s string) bool {
	return len(s) == len(b.bytes) && unsafe.StringData(s) == unsafe.SliceData(b.bytes)
}
