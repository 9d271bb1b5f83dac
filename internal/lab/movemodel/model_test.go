package movemodel

import (
	"fmt"
	"slices"
	"testing"
)

// reaches reports whether steps of these actors alone can lead to a world that is good.
func (m model) reaches(from world, good func(*world) bool, actors ...actor) bool {
	seen, queue := map[world]bool{from: true}, []world{from}
	for ; len(queue) > 0; queue = queue[1:] {
		if good(&queue[0]) {
			return true
		}
		m.steps(queue[0], func(by actor, name string, next world) {
			if slices.Contains(actors, by) && name != "order" && !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		})
	}
	return false
}

func (m model) writable(w *world) bool {
	return m.takesWrites(&w.chains[0]) || m.takesWrites(&w.chains[1])
}

// broken names the promise that a world breaks, if any.
func (m model) broken(w world) string {
	readers := 0
	for i := range w.chains {
		if c := &w.chains[i]; m.servesReads(&w, c) {
			readers++
			if c.value != w.acked && !w.oldDisks {
				return "a read is stale"
			}
		}
	}
	now := w.decisions[w.epoch]
	// A move that has been cancelled needs the manager, which is why that is asked only after a restart.
	undisturbed := w.chains[0].restarts+w.chains[1].restarts == 0 && now.moving && w.epoch == 1 &&
		(w.chains[1].settled == 0 || w.chains[1].stage == owning)
	ended := func(w *world) bool { return m.writable(w) && !w.decisions[w.epoch].moving }
	switch {
	case readers > 1:
		return "two chains serve the range"
	case undisturbed && readers == 0:
		return "reads wait for a commit"
	case undisturbed && !m.reaches(w, m.writable, chain0, chain1):
		return "writes wait for the manager"
	case undisturbed && w.chains[0].stage == frozen && !m.reaches(w, m.writable, chain0):
		return "the source's writes wait for the target"
	case !w.oldDisks && !m.reaches(w, ended, chain0, chain1, manager):
		return "the move never ends"
	}
	return ""
}

// search tries every order of steps, and returns the shortest story that breaks a promise.
func (m model) search() (worlds int, failure string) {
	type arrival struct {
		from int32
		by   actor
		name string
	}
	all, how := []world{start()}, []arrival{{}}
	seen := map[world]bool{all[0]: true}
	for i := int32(0); int(i) < len(all); i++ {
		if promise := m.broken(all[i]); promise != "" {
			var story []string
			for ; i > 0; i = how[i].from {
				story = append(story, fmt.Sprintf("%s (%d)", how[i].name, how[i].by))
			}
			slices.Reverse(story)
			return len(all), fmt.Sprintf("%s, after %q", promise, story)
		}
		m.steps(all[i], func(by actor, name string, next world) {
			if !seen[next] {
				seen[next], all, how = true, append(all, next), append(how, arrival{i, by, name})
			}
		})
	}
	return len(all), ""
}

//ci:long
func TestEveryOrderOfStepsKeepsThePromises(t *testing.T) {
	worlds, failure := model{}.search()
	if failure != "" {
		t.Fatal(failure)
	}
	t.Log(worlds, "states")
}

func TestEachRuleOfAMoveIsNeeded(t *testing.T) {
	for _, r := range []rule{freezeStopsWrites, readyNamesFreeze, sourceMayThaw, readsWhileFrozen, readsWhileReady,
		viewsCarryEpoch, reportsSinceStart, outcomeHasOwnEpoch, cancelNeedsTarget} {
		_, failure := model{without: r}.search()
		if failure == "" {
			t.Errorf("nothing breaks without the rule that %s", r)
		}
		t.Logf("%s: %s", r, failure)
	}
}
