package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

func TestALeaderCountsOnlyNodesWhoseReportsArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := NewHub(HubOptions{OnReport: func() {}})
		sub := &subscriber{due: wait.NewSignal()}
		sub.Node.Name = "n1"
		expectAfterRedials := func(redials, want int, what string) {
			for range redials {
				time.Sleep(silenceLimit)
				hub.remove(sub)
				if ok, err := hub.tryAdmit(sub, time.Now()); !ok {
					t.Fatal(err)
				}
			}
			if got := hub.Connected(); got != want {
				t.Errorf("%s counts %d nodes", what, got)
			}
		}
		expectAfterRedials(10, 1, "a follower, which is sent no reports,")
		hub.Lead(1)
		expectAfterRedials(3, 1, "a leader with a slow node")
		expectAfterRedials(3, 0, "a leader that gets no report")
		hub.Lead(0)
		expectAfterRedials(10, 0, "a follower that got no report while it led")
		time.Sleep(forgiveAfter)
		expectAfterRedials(0, 1, "that follower, much later,")
		hub.Lead(2)
		expectAfterRedials(6, 0, "a leader that again gets no report")
		if err := hub.receive(sub, fromNode{Report: []byte("{}"), Watch: true}); err != nil {
			t.Fatal(err)
		}
		expectAfterRedials(0, 1, "a leader that has had one")
	})
}

func TestAFollowerThatMissedAllReportsOutdoesALeaderWithAMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := NewHub(HubOptions{OnReport: func() {}})
		hub.Lead(1)
		for _, name := range []string{"n1", "n2", "n3", "n4", "n5"} {
			sub := &subscriber{due: wait.NewSignal()}
			sub.Node.Name = name
			if ok, err := hub.tryAdmit(sub, time.Now()); !ok {
				t.Fatal(err)
			}
		}
		time.Sleep(reportWithin)
		leading := hub.Connected()
		hub.Lead(0)
		if following := hub.Connected(); leading != 0 || following != 3 {
			t.Errorf("it counts %d nodes as the leader, and then %d", leading, following)
		}
	})
}
