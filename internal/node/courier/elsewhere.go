package courier

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A caller's head may move to another node, or its slot to another chain, once the goods are taken. To turn the request away would
// say that it had no effect (T1). So the caller repeats it at the new head by itself, and heeds no answer but an outcome.

// askEvery is how often a caller looks whether its head has moved, and then asks the new one.
const askEvery = 25 * time.Millisecond

// Portable is a client's write that another node can answer.
type Portable interface {
	Words() [][]byte
	// ReplaceReply comes before Done. A transfer's reply is the same in both versions of RESP.
	ReplaceReply([]byte)
}

func (c *caller) headHasMoved() bool {
	node := c.courier.node
	members := node.View(c.chain).Members
	return len(members) == 0 || members[0].Node != node.Name || c.courier.chainOf(c.request.Slot()) != c.chain
}

// askNewHead waits as long as any request may for a chain that is changing. A new head has to begin its deliveries again.
func (c *caller) askNewHead() error {
	write, ok := c.Write.(Portable)
	if !ok {
		return stillPending{}
	}
	timing := c.courier.latest.Load().Timing()
	ctx, cancel := context.WithDeadline(context.Background(), c.began.Add(max(timing.Patience(), timing.Transfer(outcomeWithin))))
	defer cancel()
	words := slices.Clone(write.Words())
	for i := range words { // A link may still have them when the client's call is used again.
		words[i] = bytes.Clone(words[i])
	}
	for ctx.Err() == nil {
		if reply, err := c.courier.send(ctx, c.courier.chainOf(c.request.Slot()), words); err == nil && isOutcome(reply) {
			write.ReplaceReply(reply)
			return nil
		}
		wait.Sleep(ctx, askEvery)
	}
	return stillPending{}
}

// isOutcome reports whether a repeat's reply is that of a settled transfer. Each refusal names its step, and a script's may start with any word.
func isOutcome(reply []byte) bool {
	return string(reply) == "+DONE\r\n" || bytes.HasPrefix(reply, []byte("-REFUSED ")) ||
		bytes.HasPrefix(reply, []byte("-")) && bytes.Contains(reply, []byte(" (TXN step "))
}

// awaitedPause is the longest between two tries of a delivery for which a caller may be waiting.
const awaitedPause = 50 * time.Millisecond

func pauseWhileAwaited(d Delivery, pause time.Duration) time.Duration {
	if age := time.Since(d.Number.Taken().Time()); age >= 0 && age < (view.Timing{}).Patience() {
		return min(pause, awaitedPause)
	}
	return pause
}
