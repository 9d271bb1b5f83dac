package control

import (
	"context"
	"testing"
)

func TestAQuestionThatAwaitsALeaderGetsItsAnswer(t *testing.T) {
	hub, addr := newTestHub(t, func(context.Context) error { return nil })
	session, _ := run(t, nodeAt("a:1"), addr)
	answer := make(chan error)
	go func() {
		session.AwaitLeader(t.Context())
		answer <- session.ConfirmMajority(t.Context())
	}()
	eventually(t, "with no leader, the manager hears the node", heardFrom(hub, "a:1", 0))
	hub.Lead(2)
	if err := <-answer; err != nil {
		t.Fatal(err)
	}
}
