package backup_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// Chain 2's feed shows the transfers as whole. Chain 3 has their slot since, and is restored ahead of chain 0, which is in a merge.
//
//ci:long
func TestALeftOutChainLearnsWhichHalvesAnEarlierRestoreHasUndone(t *testing.T) {
	const bob, filler, dan, ann = "{b}coins", "{f118}", "{c}coins", "{a}coins" // They end up in chains 0, 1, 2 and 3.
	config := unreplicated(4, 1)
	config.Prepare = func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--copy-rate=64KiB")
		}
	}
	s := start(t, config)
	split := func(id, at int) {
		s.expectOutput(nil, "chain", "split", fmt.Sprint(id), fmt.Sprint("--at=", at))
		s.reshape(id+2, func() {})
	}
	split(0, 3301)
	split(1, 3400)
	s.commit(client.NewTxn().Set(bob, "100"))
	dir := s.backUp()
	for _, transfer := range []*client.Transfer{gift("sent", bob, ann, 10), gift("got", ann, bob, 3), gift("half", bob, dan, 1)} {
		must(t, s.store.Transfer(clustertest.Context(t), transfer))
	}
	split(2, 10000)
	s.awaitOwnNodes()
	for i := range 200 { // With these, the merge takes minutes.
		save := make([]byte, 64<<10)
		rand.Read(save)
		s.commit(client.NewTxn().Set(fmt.Sprint(filler, i), string(save)))
	}
	s.expectOutput(nil, "settings", "--chains=3")
	status := s.awaitStatus(func(s *control.Status) bool { return len(s.Moves) > 0 && s.Moves[0].Ordered })
	var doomed []*cluster.Process
	for _, id := range []view.ChainID{0, 1, 3} {
		doomed = append(doomed, s.Process(status.Chain(id).Members[0]))
	}
	s.wipe(doomed)
	s.awaitStatus(func(s *control.Status) bool { return s.Chain(0).Lost && s.Chain(1).Lost && s.Chain(3).Lost })

	s.expectExit(3, "restored chain 3", "restore", dir, "--chain=1,3", "--partial")
	s.awaitStatus(func(s *control.Status) bool { return len(s.Moves) == 0 })
	mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, 0, nil)
	must(t, err)
	s.expectUndone(mended, map[string]string{"sent": "both", "got": "both", "half": "home"})
	s.expectNumber(bob, 100)
	s.expectNumber(ann, 0)
}
