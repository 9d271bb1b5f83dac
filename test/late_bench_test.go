package test

import (
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// BenchmarkLateReplies has the Go client read and write in calm, beside a node that keeps pausing, and beside one whose
// clients lose 2% of their packets. Run it as
//
//	TEST_IN_OWN_NETWORK=1 unshare -Urn go test ./test -run - -bench LateReplies -benchtime 1x
func BenchmarkLateReplies(b *testing.B) {
	if os.Getenv(ownNetwork) == "" {
		b.Skip("this needs a network namespace of its own")
	}
	run(b, "ip", "link", "set", "lo", "up")
	c := clustertest.Start(b, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 10, Lease: time.Second}})
	awaitWhole(b, c)
	store, victim := dial(b, c), c.Nodes()[3]
	read := func(p int) error { _, err := store.GetInt(b.Context(), player(p)); return err }
	write := func(p int) error {
		_, err := store.Commit(b.Context(), client.NewTxn().IncrBy(player(p), 1))
		return err
	}
	timeCalls(b, time.Second, 16, read)
	timeCalls(b, time.Second, 4, write)

	b.Log("calm reads:", timeCalls(b, 3*time.Second, 16, read))
	b.Log("calm reads, one at a time:", timeCalls(b, 2*time.Second, 1, read))

	_, port, _ := net.SplitHostPort(victim.Addr)
	run(b, "nft", fmt.Sprintf("add table inet loss; add chain inet loss in { type filter hook input priority 0; };"+
		"add rule inet loss in tcp sport %[1]s numgen random mod 50 0 drop; add rule inet loss in tcp dport %[1]s numgen random mod 50 0 drop", port))
	b.Log("reads amid loss:", timeCalls(b, 3*time.Second, 2, read))
	b.Log("writes amid loss:", timeCalls(b, 4*time.Second, 4, write))
	run(b, "nft", "flush ruleset")

	var pauses sync.WaitGroup
	pauses.Go(func() {
		for range 3 {
			time.Sleep(700 * time.Millisecond)
			victim.Pause()
			time.Sleep(300 * time.Millisecond)
			victim.Resume()
		}
	})
	b.Log("reads amid pauses:", timeCalls(b, 3*time.Second, 16, read))
	pauses.Wait()
}

// timeCalls has each of the callers rest for a millisecond between its calls.
func timeCalls(b *testing.B, lasts time.Duration, callers int, call func(player int) error) string {
	cpu := func() time.Duration {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	each, end, before := make([][]time.Duration, callers), time.Now().Add(lasts), cpu()
	var all sync.WaitGroup
	for i := range each {
		all.Go(func() {
			for p := i; time.Now().Before(end); p += callers {
				began := time.Now()
				if err := call(p % 1000); err != nil {
					b.Error(err)
				}
				each[i] = append(each[i], time.Since(began))
				time.Sleep(time.Millisecond)
			}
		})
	}
	all.Wait()
	took := slices.Sorted(slices.Values(slices.Concat(each...)))
	quick, _ := slices.BinarySearch(took, 100*time.Millisecond)
	return fmt.Sprintf("%d calls, %v of CPU each, p99 %v, worst %v, %d over 100 ms",
		len(took), (cpu()-before)/time.Duration(len(took)), took[len(took)*99/100], took[len(took)-1], len(took)-quick)
}
