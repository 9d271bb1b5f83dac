package test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// apartPlayers are two players whose chains share no node, in a cluster whose links can be cut.
type apartPlayers struct {
	*cluster.Cluster
	board      *fault.Board
	ann, bob   string
	home, away []*cluster.Process
}

func startApartPlayers(t *testing.T) *apartPlayers {
	board, err := fault.NewBoard()
	must(t, err)
	t.Cleanup(board.Close)
	lab := clustertest.LabBinary(t)
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 6, Settings: view.Settings{Chains: 2, Replicas: 3}, Prepare: func(p *cluster.Process) {
		p.Argv = append(p.Argv, "--faults", board.Addr())
		p.Argv[0] = lab
	}})
	p := &apartPlayers{Cluster: c, board: board, ann: player(0), bob: player(1)}
	for n := 2; c.ChainOf(p.ann) == c.ChainOf(p.bob); n++ {
		p.bob = player(n)
	}
	eventually(t, func(ctx context.Context) (err error) {
		if p.home, err = c.Members(ctx, p.ann); err == nil {
			p.away, err = c.Members(ctx, p.bob)
		}
		if err == nil && (len(p.home)+len(p.away) != 6 || slices.ContainsFunc(p.home, func(n *cluster.Process) bool { return slices.Contains(p.away, n) })) {
			err = fmt.Errorf("the chains are on %v and %v", p.home, p.away)
		}
		return err
	})
	return p
}

func (p *apartPlayers) cut(from *cluster.Process, addr string) {
	p.board.Change([]string{from.Name}, func(_ string, f *fault.Faults) {
		f.Links[addr] = fault.Link{Out: fault.Lane{Cut: true}, In: fault.Lane{Cut: true}}
	})
}

func (p *apartPlayers) expectAGiftToArrive(t *testing.T) {
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: p.NodeAddrs()})
	defer stock.Close()
	eventually(t, func(ctx context.Context) error { return stock.Set(ctx, p.ann+"coins", 1000, 0).Err() })
	eventually(t, func(ctx context.Context) error {
		reply, err := stock.Do(ctx, "TRANSFER", p.ann, "gift", 4, "GIVE", p.ann+"coins", p.bob+"coins", 300).Text()
		if coins := stock.Get(ctx, p.bob+"coins").Val(); err == nil && (reply != "DONE" || coins != "300") {
			err = fmt.Errorf("the gift is %s, and its payee has %q coins", reply, coins)
		}
		return err
	})
}

//ci:long
func TestATransferGoesRoundACutLinkBetweenItsHeads(t *testing.T) {
	t.Parallel()
	p := startApartPlayers(t)
	p.cut(p.home[0], view.PeerPort.At(p.away[0].Addr))
	p.expectAGiftToArrive(t)
}

//ci:long
func TestAHeadThatReachesNoManagerLearnsNewAddresses(t *testing.T) {
	t.Parallel()
	p := startApartPlayers(t)
	p.cut(p.home[0], p.Managers()[0].Addr)
	for i, node := range p.away {
		must(t, node.Stop())
		await(t, p.Cluster, node.Name+" has left", func(s *control.Status) bool { return replicasOn(s, node) == 0 })
		host, _, _ := net.SplitHostPort(node.Addr)
		moved := net.JoinHostPort(host, fmt.Sprint(7400+10*i))
		for at, arg := range node.Argv {
			node.Argv[at] = strings.ReplaceAll(arg, node.Addr, moved)
		}
		node.Addr = moved
		must(t, node.Start())
		await(t, p.Cluster, "the chain is whole", func(s *control.Status) bool {
			chain := s.Chains[p.ChainOf(p.bob)]
			return chain.Writable && len(chain.Members) == 3
		})
	}
	p.expectAGiftToArrive(t)
}

//ci:long
func TestATransferGoesRoundCutLinksToAWholeChain(t *testing.T) {
	t.Parallel()
	p := startApartPlayers(t)
	for _, node := range p.away {
		p.cut(p.home[0], view.PeerPort.At(node.Addr))
	}
	p.expectAGiftToArrive(t)
}
