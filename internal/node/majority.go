package node

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

const (
	maxMajorityQuestions = 1 << 14
	majorityTimeout      = 500 * time.Millisecond
)

type majorityQuestion struct {
	asker *replica
	chain.MajorityQuestion
}

// askMajority may drop the question. The head asks again.
func (n *node) askMajority(asker *replica, q chain.MajorityQuestion) {
	if n.Map().Timing().Distant() {
		n.nearby.add(majorityQuestion{asker, q})
	}
	select {
	case n.majorityQuestions <- majorityQuestion{asker, q}:
	default:
	}
}

// confirmMajorities puts the questions of all this node's chains to the manager
// as one (W5). Only those asked before the call began share its answer.
func (n *node) confirmMajorities(ctx context.Context) {
	var asked []majorityQuestion
	for {
		select {
		case q := <-n.majorityQuestions:
			asked = append(asked[:0], q)
		case <-ctx.Done():
			return
		}
		// The questions wait here, so that a new leader gets them at once, and not at each head's next beat.
		election, stop := context.WithTimeout(ctx, majorityTimeout)
		n.session.AwaitLeader(election)
		stop()
		for range len(n.majorityQuestions) {
			asked = append(asked, <-n.majorityQuestions)
		}
		call, cancel := context.WithTimeout(ctx, n.Map().Timing().Confirmation(majorityTimeout))
		err := n.session.ConfirmMajority(call)
		cancel()
		if err == nil {
			n.tellMajority(asked)
		}
	}
}

func (n *node) tellMajority(asked []majorityQuestion) {
	for _, q := range asked {
		q.asker.step(func(logic *chain.Replica) { logic.MajorityConfirmed(now(), q.MajorityQuestion) })
	}
	n.flush()
}
