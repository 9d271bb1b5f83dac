package server

import (
	"encoding/binary"
	"math"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// lapsing is a replica whose lease runs out during a read, as it would if its node were paused there.
type lapsing struct {
	backend.Replica
	leaseEnds *atomic.Int64
}

func (r lapsing) Attach(g backend.Glance) {
	r.Replica.Attach(g)
	g.(*fakeGlance).closing = func() { r.leaseEnds.CompareAndSwap(math.MaxInt64, clock.Add(1)) }
}

func (r lapsing) ConfirmAt(now chain.Time, _ chain.Ticket) bool {
	return int64(now) < r.leaseEnds.Load()
}

func (r lapsing) Confirm(ticket chain.Ticket) bool {
	return r.ConfirmAt(chain.Time(clock.Load()), ticket)
}

func TestTheLeasesClockIsReadAfterTheRead(t *testing.T) { // R1
	for _, read := range []string{"GET b", "EXISTS b", "OBJECT ENCODING b"} { // a row, another short read, and the general path
		simulate(t, func(t *testing.T, c *cluster) {
			replica := lapsing{c.nodes["c"].replicas[0], new(atomic.Int64)}
			replica.leaseEnds.Store(math.MaxInt64)
			c.nodes["c"].replicas[0] = replica
			c.chains[0].hold()
			c.connect("c").send(read).want("-UNAVAILABLE...")
		})
	}
}

func TestAReadOfASlotThatItsChainHasGivenAwayIsLeftToTheReplica(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].slots = view.EvenSlots(1, len(c.chains))
		c.chains[0].hold()
		c.connect("c").send("GET b", "EXISTS f")
		c.chains[0].wantWaiting(t, 0, 2)
	})
}

func TestAForwardedReadNeitherPassesARefusedWriteNorLeavesItsLaneStopped(t *testing.T) { // P3
	const afresh, behind = 7, 7 | 1<<63
	noted := func(client uint64, words ...string) string {
		note := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{byte(forward.Request)}, client), resp.Small)
		return wire(append([]string{string(note)}, words...)...)
	}
	simulate(t, func(t *testing.T, c *cluster) {
		ours, theirs := net.Pipe()
		go c.nodes["a"].server.ServeForwarded(theirs)
		link, f := newClient(t, ours).send("PING").want("+PONG"), c.chains[0]

		f.locked(func() { f.refusal = chain.ErrNoMajority })
		link.send(noted(afresh, "SET", "b", "1")).want(":1", "-UNAVAILABLE...")
		f.locked(func() { f.refusal = nil })
		link.send(noted(behind, "GET", "b")).want(":2", "-BEHIND...")
		link.send(noted(afresh, "GET", "b")).want(":3", "$-1")
		link.send(noted(behind, "SET", "b", "2")).want(":4", "+OK")
	})
}
