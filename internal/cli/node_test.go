package cli

import (
	"context"
	"testing"
	"time"
)

func TestASignalThatCameEarlyStillStopsANode(t *testing.T) {
	signalled, signal := context.WithCancel(t.Context())
	signal()
	_, leave := awaitSignals(signalled)
	select {
	case <-leave:
	case <-time.After(10 * time.Second):
		t.Fatal("the node would run on")
	}
}
