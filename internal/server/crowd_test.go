package server

import (
	"slices"
	"testing"
	"time"
)

// crowdOf returns enough unlike reads of the key "b" to make a crowd, and their replies once it is 1.
func crowdOf() (reads, replies []string) {
	return slices.Repeat([]string{"GET b", "STRLEN b"}, crowdAt), slices.Repeat([]string{"$1 1", ":1"}, crowdAt)
}

func TestACrowdsTicketEndsAtAWriteAndWithItsBatch(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		reads, replies := crowdOf()
		client := c.connect("a").send(slices.Concat([]string{"PING"}, reads, []string{"PING"})...)
		c.chains[0].wantWaiting(t, 1, 1)
		c.chains[0].commit()
		client.want(slices.Concat([]string{"+PONG"}, replies, []string{"+PONG"})...)

		c.dirty(t)
		client.send(slices.Concat(reads, []string{"SET b 2", "GET b"})...)
		c.chains[0].wantWaiting(t, 1, 1) // The old ticket is not used.
		c.chains[0].commit()
		client.want(replies...)
		c.chains[0].wantWaiting(t, 2, 0)
		c.chains[0].commit()
		client.want("+OK", "$1 2")
	})
}

func TestAStuckCrowdDelaysOtherChainsOnlyBriefly(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		c.chains[1].hold()
		reads, replies := crowdOf()
		client := c.connect("a").send(append(reads, "SET a 1")...)
		c.chains[1].wantWaiting(t, 0, 0)
		time.Sleep(crowdPatience)
		c.chains[1].wantWaiting(t, 1, 0)
		c.chains[0].commit()
		c.chains[1].commit()
		client.want(append(replies, "+OK")...)
	})
}
