package traffic

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Client is who is on a connection. It never changes: a login or a new name makes another.
type Client struct {
	ID                            int64
	Addr, LocalAddr               string
	Name, Library, LibraryVersion string
	User                          string
	Keys                          *acl.Keys // the user's
	Protocol                      command.Protocol
	IsNode                        bool // another node, which forwards its clients' requests
}

// Calls counts one command. Its time is how long each reply kept its connection waiting, once the one before had been made.
type Calls struct {
	Command                 string
	Count, Failed, Rejected uint64
	Time                    time.Duration
}

// Usage is what a connection has done. Its times are the node's uptime.
type Usage struct {
	*Client
	Opened, Answered  time.Duration
	BytesIn, BytesOut uint64
	Calls             []Calls
	Last              int  // in Calls
	Blocked           bool // in its last command
}

// Observers are what all of a node's meters report to.
type Observers struct {
	Sampler Sampler
	Recent  Recent
	SlowLog SlowLog
	// LatePeer, if set, names a node that has been late beside its peers within so long, or returns "" (A1).
	LatePeer func(within time.Duration) string
	Clock    interface {
		Uptime() time.Duration
		Timing() view.Timing
	}
}

// Meter counts one connection's requests. It takes no lock for each: its task publishes the counts once for a batch of replies.
type Meter struct {
	Usage
	Observers *Observers
	// hints are places in Calls, by a hash of the command. With mixed commands, the processor cannot predict where a search ends.
	hints  [32]uint16
	random uint64

	mu        sync.Mutex
	published Usage
}

// Publish shows the counts to other goroutines.
func (m *Meter) Publish() {
	m.mu.Lock()
	calls := append(m.published.Calls[:0], m.Calls...)
	m.published = m.Usage
	m.published.Calls = calls
	m.mu.Unlock()
}

// Published may be called from any goroutine.
func (m *Meter) Published() Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	usage := m.published
	usage.Calls = slices.Clone(usage.Calls)
	return usage
}

func (m *Meter) callsOf(command string) *Calls {
	hint := &m.hints[(len(command)*9+int(command[0])+3*int(command[len(command)-2]))%len(m.hints)]
	if int(*hint) >= len(m.Calls) || m.Calls[*hint].Command != command {
		*hint = uint16(m.find(command))
	}
	m.Last = int(*hint)
	return &m.Calls[m.Last]
}

func (m *Meter) find(command string) int {
	if i := slices.IndexFunc(m.Calls, func(calls Calls) bool { return calls.Command == command }); i >= 0 {
		return i
	}
	m.Calls = append(m.Calls, Calls{Command: command})
	return len(m.Calls) - 1
}

// Reject counts a command that was not started.
func (m *Meter) Reject(command string) { m.callsOf(command).Rejected++ }

// Block shows that the connection waits in a command, which is counted once it has been answered.
func (m *Meter) Block(command string) {
	m.callsOf(command)
	m.Blocked = true
	m.Publish()
}

// Reply is what became of a request.
type Reply struct {
	Arrived, Made time.Duration
	Bytes         int
	Failed        bool
}

// count returns the time that the reply took. The requests behind a slow one are not blamed for it.
func (m *Meter) count(command string, reply *Reply) time.Duration {
	took := max(0, reply.Made-max(reply.Arrived, m.Answered))
	m.Answered = max(m.Answered, reply.Made)
	m.BytesOut += uint64(reply.Bytes)
	calls := m.callsOf(command)
	calls.Count++
	calls.Time += took
	if reply.Failed {
		calls.Failed++
	}
	return took
}

// CountOwn counts one of the server's own commands. With no words, it stays out of the slow log.
func (m *Meter) CountOwn(command string, words [][]byte, reply *Reply) {
	if took := m.count(command, reply); took >= slowRead && words != nil {
		m.logIfSlow(words, slowRequest{}, nil, took, slowRead)
	}
}

// CountData counts a data command, whose words take so many bytes.
func (m *Meter) CountData(request *command.Request, call Request, words [][]byte, size int, reply *Reply) {
	// After an AUTH in mid-pipeline, the log would show one user's request to the next.
	if took := m.count(request.Name(), reply); took >= slowRead && request.User().Keys() == m.Keys {
		limit := slowRead
		if request.IsWrite() {
			limit = slowWrite
		}
		m.logIfSlow(words, slowRequest{id: request.ID(), key: request.FirstKey()}, call, took, limit)
	}
	if draw := m.draw(); m.isSampled(draw, size+reply.Bytes, reply.Made) {
		m.sample(draw, request.Name(), request.FirstKey(), request.Slot(), request.IsWrite(), size, reply)
	}
}

// CountLookup is CountData for a read that a batch has answered.
func (m *Meter) CountLookup(read *command.Lookup, words [][]byte, reply *Reply) {
	size := 0
	if took := m.count(read.Name(), reply); took >= slowRead {
		m.logIfSlow(words, slowRequest{key: words[1]}, nil, took, slowRead)
	}
	for _, word := range words {
		size += len(word)
	}
	if draw := m.draw(); m.isSampled(draw, size+reply.Bytes, reply.Made) {
		m.sample(draw, read.Name(), words[1], read.Slot(), false, size, reply)
	}
}

// draw returns a random number, by wyrand. A fixed stride would lock on to a client's pattern.
func (m *Meter) draw() uint64 {
	if m.random == 0 {
		m.random = rand.Uint64()
	}
	m.random += 0xa0761d6478bd642f
	high, low := bits.Mul64(m.random, m.random^0xe7037ed1a0b428db)
	return high ^ low
}

func (m *Meter) isSampled(draw uint64, bytes int, now time.Duration) bool {
	return draw%SampleEvery == 0 || m.Observers.Recent.wants(bytes, uint32(draw>>32), now)
}

func (m *Meter) sample(draw uint64, name string, key []byte, slot view.Slot, write bool, size int, reply *Reply) {
	o := m.Observers
	if draw%SampleEvery == 0 && !m.IsNode {
		o.Sampler.Add(key, write, reply.Arrived, o.Clock.Uptime())
	}
	if draw := uint32(draw >> 32); o.Recent.wants(size+reply.Bytes, draw, reply.Made) {
		o.Recent.add(sample{m.Client, name, string(key), slot, draw, size, reply.Bytes}, reply.Made)
	}
}

// logIfSlow follows count. The call is nil for a request that was answered where it arrived, in one step.
func (m *Meter) logIfSlow(words [][]byte, slow slowRequest, call Request, took, limit time.Duration) {
	o := m.Observers
	if m.IsNode || took < limit+o.Clock.Timing().Write() {
		return
	}
	slow.user, slow.from, slow.to = m.User, m.Answered-took, m.Answered
	if call != nil {
		slow.course = call.Course()
	}
	if o.LatePeer != nil && (slow.course.AwaitedMates || slow.course.Via != "") {
		slow.latePeer = o.LatePeer(took)
	}
	o.SlowLog.add(m.Client, words, slow, took)
}
