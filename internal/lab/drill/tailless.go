package drill

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A chain whose tail has died serves all but the keys that its head
// wrote before it knew (R2). The head has so many leases to find out. A link that misses its
// connection's end takes three beats of the eight to find a node gone, and silence alone would take over four.
const noticeLeases = 0.4

func (o *outage) headsNotice() *history.Finding {
	return o.claim(history.Frozen, "their heads log no write once they could know of the death")
}

// writeOnceNoticed sends a write to each chain that has just lost its tail, as soon as its head
// must know. The probes would miss a late head: each is still waiting for its first write.
func (o *outage) writeOnceNoticed() (expectRefusals func()) {
	type lateWrite struct {
		chain view.ChainID
		head  *line
		reply string
		err   error
	}
	var writes []*lateWrite
	for _, c := range o.before.Chains {
		if o.failed.anyIn(c.Members[len(c.Members)-1:]) && !o.failed.anyIn(c.Members[:1]) {
			writes = append(writes, &lateWrite{chain: c.ID, head: o.direct(o.cluster.Process(c.Members[0]))})
		}
	}
	since := o.since
	finish := o.background(func(context.Context) {
		var writing sync.WaitGroup
		for _, w := range writes {
			writing.Go(func() {
				request := encode("SET", o.keyOn(w.chain), "late")
				for notice := o.leases(noticeLeases); o.untilOver(since, notice) > 0; {
					time.Sleep(o.untilOver(since, notice))
				}
				w.reply, w.err = w.head.ask(request)
			})
		}
		writing.Wait()
	})
	return func() {
		finish()
		for _, w := range writes {
			o.headsNotice().Case(strings.HasPrefix(w.reply, "-UNAVAILABLE"), "the head of chain %d answered %q: %v", w.chain, w.reply, w.err)
		}
	}
}

// leftInDoubt reports whether a head may have logged this very attempt at a write. Even a repeat is logged, if the first attempt
// never reached the head, and only then does it end INDOUBT (W4). A head that died along with the tail could not answer at all.
func (o *outage) leftInDoubt(op *history.Op) bool {
	diedAsHead := o.wentToFailed(op) && o.cluster.Process(o.before.Chains[op.Chain].Members[0]).Addr == op.Node
	return op.Kind == history.Write && op.Outcome == history.InDoubt || isNewWrite(op) && op.Outcome == history.Unanswered && diedAsHead
}

// expectOnlyDirtyKeysRefused excuses a chain only for a write that its head logged before it could
// know of the tail's death. How many chains have one is chance. What counts is that it was still
// unanswered, not when it was sent: a slow disk may keep a write under way for any time.
func (o *outage) expectOnlyDirtyKeysRefused(served map[view.ChainID]bool) {
	dirty := map[view.ChainID]bool{}
	for op := range o.opsSince(0) {
		if _, tailless := served[op.Chain]; tailless && op.Return >= o.planned && o.leftInDoubt(op) {
			dirty[op.Chain] = true
			o.headsNotice().Case(o.inTime(o.since, op.Call.Sub(o.since), o.leases(noticeLeases)), "%v", op)
		}
	}
	var serving, unexplained []view.ChainID
	for id, ok := range served {
		if ok {
			serving = append(serving, id)
		} else if !dirty[id] {
			unexplained = append(unexplained, id)
		}
	}
	o.claim(history.Frozen, "those chains serve their reads, unless a write was under way as the tail died").
		Case(len(serving) > 0 && len(unexplained) == 0, "%v served, and %v did not although no write was in doubt", serving, unexplained)
}
