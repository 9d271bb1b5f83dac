package manager

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// pulsesPerTrip sets how much longer than half a round trip a short chain's write waits.
const pulsesPerTrip = 48

// datedStance is where a manager stood, no earlier than at.
type datedStance struct {
	control.Stance
	at time.Time
}

func (m *manager) stance() control.Stance {
	stance := control.Stance{Manager: m.Name, Group: m.machine.state().Group}
	if r := m.raft.Load(); r != nil && !m.writes.hung() {
		term := r.CurrentTerm()
		if _, leader := r.LeaderWithID(); leader != "" {
			stance.Term, stance.Leads = term, string(leader) == m.Name && m.majority.leading()
		}
	}
	return stance
}

// followStances lets any manager of a cluster that spans regions answer W5's question, until ctx ends.
func (m *manager) followStances(ctx context.Context) {
	var mu sync.Mutex
	latest := map[string]datedStance{}
	gap := func() time.Duration {
		if m.hub.IsAsked() {
			return max(m.timing().Trip/pulsesPerTrip, majorityGap)
		}
		return managerRefresh
	}
	var callers sync.WaitGroup
	for _, name := range m.roster.others() {
		heard := func(stance control.Stance, at time.Time) {
			if stance.Manager != name { // I2
				return
			}
			mu.Lock()
			defer mu.Unlock()
			latest[name], latest[m.Name] = datedStance{stance, at}, datedStance{at: time.Now(), Stance: m.stance()}
			m.hub.MajorityStood(majorityStoodAt(latest[m.Name].Stance, slices.Collect(maps.Values(latest)), len(m.Peers)))
		}
		callers.Go(func() {
			for wait.Sleep(ctx, managerRefresh) {
				if m.Region != "" && m.timing().Distant() {
					control.Pulse(ctx, m.Network, m.roster.addr(name), gap, heard) // The notes' calls log a manager that is out of reach.
				}
			}
		})
	}
	callers.Wait()
}

// majorityStoodAt returns the latest time after which most of the managers, the leader among them, were in this one's term. It is zero if there is none.
func majorityStoodAt(own control.Stance, stances []datedStance, managers int) time.Time {
	stances = slices.DeleteFunc(stances, func(s datedStance) bool { return s.Term == 0 || s.Term != own.Term || s.Group != own.Group })
	slices.SortFunc(stances, func(a, b datedStance) int { return b.at.Compare(a.at) })
	leader := slices.IndexFunc(stances, func(s datedStance) bool { return s.Leads })
	if leader < 0 || len(stances) <= managers/2 {
		return time.Time{}
	}
	return stances[max(leader, managers/2)].at
}
