package test

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// The last release's examples, and its Go client in its shop, buy through outages while the cluster is being rolled.
//
//ci:long
func TestReleasedProgramsBuyOnceThroughARoll(t *testing.T) {
	t.Parallel()
	source := t.TempDir()
	run(t, "bash", "-o", "pipefail", "-c", `git -C .. archive "$0" | tar -x -C "$1"`, lastRelease, source)
	run(t, "go", "-C", source, "build", "-trimpath", "-buildvcs=false", "-o", "shop", "./examples/shop")
	examples, shop := buildExamplesOf(t, source), source+"/shop"
	c := clustertest.StartRelease(t, lastRelease, cluster.Config{Settings: view.Settings{Chains: 1}})
	old, this, nodes := c.Config().Binary, clustertest.Binary(t), c.Nodes()
	seed := nodes[0].Addr
	host, port, _ := net.SplitHostPort(seed)
	isNew := func(p *cluster.Process) bool { return p.Argv[0] != old }
	// A node that restarts comes back as the tail, so the one that has run for longest heads the chain.
	install := func(binary string, processes ...*cluster.Process) {
		for _, p := range processes {
			must(t, p.Stop())
			p.Argv[0] = binary
			must(t, p.Start())
			run(t, old, "status", "--wait", clustertest.Patience.String(), "--managers", managers(c))
		}
	}
	store := redis.NewClient(&redis.Options{Addr: seed})
	defer store.Close()

	var days []string
	openShop := func() {
		said, err := exec.CommandContext(t.Context(), shop, "-addr", seed).CombinedOutput()
		days = append(days, string(said))
		if err != nil || string(said) != days[0] {
			t.Errorf("the shop ended with %v, and said:\n%s\nIt first said:\n%s", err, said, days[0])
		}
	}
	// beginOutage checks the word of each node but the last, which it freezes.
	beginOutage := func(tag string, newHead bool) (resume func()) {
		eventually(t, func(ctx context.Context) error { return store.Set(ctx, tag+":wallet", 1000, 0).Err() })
		head := c.Process(await(t, c, "the chain is whole", (*control.Status).Whole).Chains[0].Members[0])
		if isNew(head) != newHead || head == nodes[4] {
			t.Fatalf("the head is %s", head.Name)
		}
		resume = pauseChain(t, c, []*cluster.Process{head, nodes[4]}, tag+":probe")
		for _, node := range nodes[:4] {
			if got := refusalAt(t, node, tag); got != "UNAVAILABLE" {
				t.Errorf("%s says %s", node.Name, got)
			}
		}
		return resume
	}
	buyThroughOutage := func(number int, newHead bool) {
		resume := beginOutage(player(number), newHead)
		var buyers sync.WaitGroup
		for language, command := range examples {
			buyers.Go(func() {
				argv := slices.Concat(command, []string{host, port, fmt.Sprint(number), language, "sword", "300"})
				if said, _ := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput(); !strings.Contains(string(said), "bought; ") {
					t.Errorf("%s said %q", language, said)
				}
			})
		}
		buyers.Go(openShop)
		time.Sleep(5 * time.Second) // It outlasts the libraries' own retries.
		resume()
		buyers.Wait()
		awaitWhole(t, c)
		expectOnEveryReplica(t, c, player(number)+":wallet", "400")
	}

	install(this, nodes[0], nodes[1])
	install(old, nodes[2], nodes[3], nodes[4])
	buyThroughOutage(1001, true)
	install(this, nodes[0], nodes[1], nodes[4])
	buyThroughOutage(1002, false)
	install(this, nodes[2], nodes[3], nodes[4])
	install(this, c.Managers()...)
	buyThroughOutage(1003, true)

	picket(t, c, "upgrade")
	buyThroughOutage(1004, true)
}

// refusalAt returns the first word of a node's refusal of a TXN.
func refusalAt(t *testing.T, node *cluster.Process, tag string) string {
	conn := redis.NewClient(&redis.Options{Addr: node.Addr, MaxRetries: -1})
	defer conn.Close()
	word, _, _ := strings.Cut(fmt.Sprint(conn.Do(t.Context(), "TXN", tag, "probe", 2, "INCR", tag+":probe").Err()), " ")
	return word
}
