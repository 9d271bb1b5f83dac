package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// nearbyGap lets the questions of a busy node share messages.
const nearbyGap = time.Millisecond

// nearbyQuestions are W5's questions on their way to the manager of this node's region. Many are in flight at once.
type nearbyQuestions struct {
	news     wait.Signal
	answered atomic.Uint64

	mu     sync.Mutex
	unsent []majorityQuestion
}

func (q *nearbyQuestions) add(question majorityQuestion) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.unsent) < maxMajorityQuestions {
		q.unsent = append(q.unsent, question)
	}
	q.news.Wake()
}

func (q *nearbyQuestions) take() (unsent []majorityQuestion) {
	q.mu.Lock()
	defer q.mu.Unlock()
	unsent, q.unsent = q.unsent, nil
	return unsent
}

func (q *nearbyQuestions) answer(number uint64) {
	q.answered.Store(number)
	q.news.Wake()
}

// confirmNearby runs beside confirmMajorities, whose slower answers still come if the region has no manager.
func (n *node) confirmNearby(ctx context.Context) {
	type batch struct {
		number    uint64
		sent      time.Time
		questions []majorityQuestion
	}
	var inFlight []batch
	for wait.Sleep(ctx, nearbyGap) && n.nearby.news.Wait(ctx, time.Minute) {
		if questions := n.nearby.take(); len(questions) > 0 {
			inFlight = append(inFlight, batch{n.session.AskNearby(), time.Now(), questions})
		}
		answered, tooOld := n.nearby.answered.Load(), time.Now().Add(-n.Map().Timing().Exchange(majorityTimeout))
		inFlight = slices.DeleteFunc(inFlight, func(b batch) bool {
			if b.number <= answered {
				n.tellMajority(b.questions)
			}
			return b.number <= answered || b.sent.Before(tooOld)
		})
	}
}
