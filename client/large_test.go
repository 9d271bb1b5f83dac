package client

import (
	"strings"
	"testing"
	"time"
)

func TestAPurchaseIsNotSentBehindASave(t *testing.T) {
	const applied = "*1\r\n:1"
	node := &scriptedNode{script: []string{silence, applied}, giveUp: func() {}}
	c := node.start(t).dial(t)
	c.links.timeout = time.Hour
	go c.Commit(t.Context(), NewTxn().Set("k", strings.Repeat("s", largeWriteBytes)))
	for arrived := 0; arrived == 0; time.Sleep(time.Millisecond) {
		node.mu.Lock()
		arrived = len(node.requests)
		node.mu.Unlock()
	}
	if _, err := c.Commit(t.Context(), NewTxn().IncrBy("k", 1)); err != nil {
		t.Error(err)
	}
}
