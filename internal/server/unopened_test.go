package server

import (
	"context"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// These tests are of a view that cannot open: a member died as it was issued, and no manager can replace it.

// markerInDoubt admits what a real replica then does (TestAMarkerInDoubtHoldsUpOnlyReadsOfTheLog, in chain).
type markerInDoubt struct{ backend.Replica }

func (markerInDoubt) Admit([][]byte, chain.Time) (chain.Ticket, bool) { return 0, false }

func (markerInDoubt) Await(read chain.Read) {
	var scan kindOfRead
	if chain.AwaitScan(context.Background(), &scan); reflect.TypeOf(read) == scan.Type {
		read.Ready(1, nil)
	} else {
		read.Ready(0, chain.ErrMemberMissing)
	}
}

type kindOfRead struct{ reflect.Type }

func (k *kindOfRead) Await(read chain.Read) {
	k.Type = reflect.TypeOf(read)
	read.Ready(1, nil)
}

func TestAMarkerInDoubtHoldsUpNoPageOfTheFeed(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		log := loggedWrites{{Position: view.Position{View: 1, Seq: 1}}, kv.Entry{Position: view.Position{View: 2, Seq: 2}, PrevView: 1}}
		c.nodes["a"].Map().Settings.Chains = len(c.chains)
		newestOn := func(node string) string {
			page := c.connect(node).send("PICKET FEED 0 NEWEST").reply()
			if !strings.HasPrefix(page, "*3 ") {
				t.Fatalf("node %s answers %q", node, page)
			}
			return strings.Fields(page)[2]
		}
		tail := c.nodes["c"]
		tail.replicas[0] = replicaWithFeed{tail.replicas[0], log}
		marker := newestOn("c")

		tail.cut(true)
		for _, name := range []string{"a", "b"} {
			c.nodes[name].replicas[0] = markerInDoubt{replicaWithFeed{c.nodes[name].replicas[0], log[:1]}}
		}
		for _, node := range []string{"a", "b", "d"} {
			c.connect(node).send("PICKET FEED 0 " + newestOn(node)).want("*3...")
			// The tail has committed the marker, so its cursor is good.
			c.connect(node).send("PICKET FEED 0 " + marker).want("-UNAVAILABLE...")
		}
	})
}

// newcomer is a member that is not proven, and so turns reads away.
type newcomer struct{ backend.Replica }

func (newcomer) Admit([][]byte, chain.Time) (chain.Ticket, bool) { return 0, false }
func (newcomer) Await(read chain.Read)                           { read.Ready(0, chain.ErrElsewhere) }

func TestAForwardedReadGetsPastANewcomerAndADeadHead(t *testing.T) {
	for _, headLostAgo := range []time.Duration{0, time.Minute} {
		for _, headIsMute := range []bool{false, true} {
			simulate(t, func(t *testing.T, c *cluster) {
				c.nodes["a"].mute = headIsMute
				c.nodes["a"].cut(!headIsMute)
				c.nodes["c"].replicas[0] = newcomer{c.nodes["c"].replicas[0]}
				c.chains[0].headLostAt.Store(new(time.Now().Add(-headLostAgo)))
				if headIsMute { // This finds that out.
					for range 3 {
						c.connect("d").send("GET b").reply()
					}
				}
				for range 6 { // Each connection starts its search at another member.
					began := time.Now()
					c.connect("d").send("GET b", "GET b").want("$-1", "$-1")
					if waited := time.Since(began); waited > 100*time.Millisecond {
						t.Errorf("a read took %v", waited)
					}
				}
			})
		}
	}
}

// Members that have restarted are named until the managers can say otherwise.
func TestAForwardedReadGetsPastTheFirstTwoMembers(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		for _, name := range []string{"a", "b"} {
			c.nodes[name].replicas[0] = newcomer{c.nodes[name].replicas[0]}
		}
		for range 3 {
			for _, node := range []string{"a", "b", "d"} {
				c.connect(node).send("GET b").want("$-1")
			}
		}
	})
}
