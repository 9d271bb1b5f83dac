package drill

import (
	"context"
	"errors"
	"os"
	"regexp"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

// judge stops the traffic and checks all that was recorded.
func (r *run) judge() history.Record {
	r.note("checking")
	r.timeline.end = history.Now()
	r.stopNoise()
	r.stopTraffic()
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	record := r.probe.Finish(ctx)
	r.findings = append(r.findings, history.Check(record)...)
	for _, players := range r.players {
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		err := players.Check(ctx).Err()
		cancel()
		r.claim(history.Durable, "the store workload's answers, wallets and inventories match its ledger").Case(err == nil, "%v", err)
	}
	r.checkViews()
	for _, p := range r.cluster.Processes() {
		r.checkAlive(p)
		r.checkLog(p)
	}
	return record
}

// checkViews holds the leading managers' statuses against each other (V1, M3).
func (r *run) checkViews() {
	claim := r.claim(history.Fenced, "no leading manager forgets a view, or issues its number twice")
	r.timeline.mu.Lock()
	defer r.timeline.mu.Unlock()
	addCases(claim, &r.timeline.views)
}

func (r *run) checkAlive(p *cluster.Process) {
	err := p.Crashed()
	r.claim(history.Recovers, "no process crashes").Case(err == nil, "%v", err)
}

var alarming = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

// checkLog finds the crashes of processes that were killed or expected to stop anyway.
func (r *run) checkLog(p *cluster.Process) {
	log, err := os.ReadFile(p.LogPath())
	if line := alarming.Find(log); line != nil {
		err = errors.New(string(line))
	}
	r.claim(history.Recovers, "no process crashes").Case(err == nil, "%s: %v", p.LogPath(), err)
}

// addCases takes in what was counted away from the script's goroutine.
func addCases(to, from *history.Finding) {
	to.Cases, to.Failures = to.Cases+from.Cases, to.Failures+from.Failures
	if len(to.Examples) == 0 {
		to.Examples = from.Examples
	}
}
