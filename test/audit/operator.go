package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/net/control"
)

// leaveInTurn stops nodes on request, the last two together.
func (a *audit) leaveInTurn() {
	leavers := a.some(a.Nodes(), 3)
	must(leavers[0].Stop())
	must(leavers[0].Start())
	var stopping sync.WaitGroup
	for _, p := range leavers[1:] {
		stopping.Go(func() { must(p.Stop()) })
	}
	stopping.Wait()
}

// losePowerInTurn has the chains go on without the first machines, and then brings all back apart.
// The first to go returns on an old disk, and some fail again as they start.
func (a *audit) losePowerInTurn() {
	all := len(a.Processes())
	restore, err := a.some(a.Nodes(), 1)[0].SaveDisk()
	must(err)
	a.mend()
	must(restore())
	a.sleep(2 * lease)
	for _, p := range a.some(a.Processes(), all) {
		p.Kill()
		a.sleep(2 * lease / 3)
	}
	for _, p := range a.some(a.Processes(), all) {
		must(p.Start())
		if a.sleep(lease / 2); a.rand.IntN(3) == 0 {
			must(p.Restart())
		}
	}
}

// resize changes replicas and min-replicas amid faults (L8), and then changes them back.
func (a *audit) resize() {
	set := func(replicas, least int) {
		fmt.Printf("%10s %d replicas, and at least %d\n", "", replicas, least)
		ctx, cancel := patiently()
		defer cancel()
		must(a.Admin().Configure(ctx, control.SettingsRequest{Replicas: &replicas, MinReplicas: &least}))
	}
	for range 3 {
		some := a.some(a.Nodes(), 1+a.rand.IntN(3))
		size := 1 + a.rand.IntN(nodes)
		set(size, min(1+a.rand.IntN(3), size))
		a.sleep([]time.Duration{lease / 20, 2 * lease}[a.rand.IntN(2)])
		switch a.rand.IntN(3) {
		case 0:
			a.cut(some, slices.DeleteFunc(a.Processes(), func(p process) bool { return slices.Contains(some, p) }))
		case 1:
			some[0].Pause()
		case 2:
			some[0].Kill()
		}
		time.Sleep(5 * lease / 2)
		a.heal()
	}
	set(replicas, 1)
	// The next episode may wipe all but one member, so the old sizes must be gone. A chain takes up new ones as soon as its view is open.
	for range 2 {
		time.Sleep(lease)
		a.await(func(s *control.Status) bool {
			return !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return !c.Open || len(c.Members) != replicas })
		})
	}
}

// changeReleases restarts a few processes, each with the release that it does not have. So they are upgraded and rolled back in every order.
func (a *audit) changeReleases() {
	if *earlierRelease == "" {
		return
	}
	for _, p := range a.some(a.Processes(), 3) {
		if a.rand.IntN(2) == 0 {
			must(p.Stop())
		}
		if p.Kill(); p.Argv[0] == a.Config().Binary {
			p.Argv[0] = earlierBinary()
		} else {
			p.Argv[0] = a.Config().Binary
		}
		a.mend()
	}
}

func earlierBinary() string { return filepath.Join(*earlierRelease, "picket-lab") }
