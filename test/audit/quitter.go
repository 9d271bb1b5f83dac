package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// quitter is a client that sends a deep pipeline of writes to one account, and then ends its connection in one way or another.
// The writes are a mix of those whose keys are in memory, those that must fetch them first, and those whose replies outgrow their room.
type quitter struct {
	*traffic
	sent [][]op
}

func (a *audit) newQuitter(p process, random *rand.Rand) *quitter {
	return &quitter{traffic: &traffic{Rand: random, recorder: a.recorder, conn: a.connect(p, false)}}
}

func (q *quitter) run(ctx context.Context, pause time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(time.Duration(q.Int64N(int64(2 * pause)))) {
		ops := q.batch()
		if q.conn.dial() && q.quit(ops) {
			q.add(ops)
			q.sent = append(q.sent, ops)
		}
		q.conn.close()
		q.conn.between = nil // A login must be read to its end.
	}
}

func (q *quitter) batch() []op {
	account := fmt.Sprint("quitter", 8*int(q.now()/(2*time.Second))+q.IntN(8))
	key, ops := keysOf(account), make([]op, 2+q.IntN(1<<(2+q.IntN(6))))
	for i := range ops {
		switch token := newToken(); q.IntN(12) {
		case 0, 1, 2:
			ops[i] = logged(account, []string{"MSET", key("new-" + token), token})
		case 3:
			ops[i] = txn(account, q.uuid(time.Now()), []string{"APPEND", key("log"), token}, []string{"SET", key("log"), "", "NX", "GET"})
		default:
			ops[i] = op{account: account, args: []string{"APPEND", key("log"), token}}
		}
	}
	return ops
}

// quit reads some of the replies, or all of them after it has only stopped sending.
func (q *quitter) quit(ops []op) bool {
	socket, wanted := q.conn.tcp, q.IntN(2)*q.IntN(len(ops))
	stopSending := q.IntN(3) == 0
	if stopSending && q.IntN(2) == 0 {
		wanted = len(ops)
	} else if q.IntN(2) == 0 {
		socket.SetLinger(0)
	}
	q.conn.between = func(replies int) (goOn bool) {
		if replies == 0 && stopSending {
			socket.CloseWrite()
		}
		if replies == wanted {
			time.Sleep(time.Duration(q.IntN(2) * q.IntN(int(3*time.Millisecond))))
		}
		return replies < wanted
	}
	sent := q.conn.send(ops)
	ops[len(ops)-1].awaited = wanted == len(ops)
	return sent
}

// quitAtOnce has no faults, so no write is turned away. What takes effect of each pipeline must then be its beginning, in order.
func (a *audit) quitAtOnce() {
	var before []chainView
	for began := a.now(); !slices.Equal(before, a.views()) && a.now()-began < patience; time.Sleep(3 * lease) { // until evening out has ended
		before = a.views()
	}
	ctx, stop := context.WithTimeout(context.Background(), 4*time.Second)
	defer stop()
	var quitters []*quitter
	var running sync.WaitGroup
	for _, p := range a.Nodes() {
		q := a.newQuitter(p, rand.New(rand.NewPCG(a.rand.Uint64(), 0)))
		quitters = append(quitters, q)
		running.Go(func() { q.run(ctx, 20*time.Millisecond) })
	}
	running.Wait()

	c, logs := a.connect(a.Nodes()[0], false), map[string][]string{}
	defer c.close()
	var pipelines [][]op
	for _, q := range quitters {
		pipelines = append(pipelines, q.sent...)
	}
	for _, ops := range pipelines {
		if account := ops[0].account; logs[account] == nil {
			read := []op{{account: account, args: []string{"GET", keysOf(account)("log")}}}
			insist(c, read)
			for token := range slices.Chunk([]byte(strings.TrimPrefix(read[0].reply, "$")), tokenLen) {
				logs[account] = append(logs[account], string(token))
			}
		}
	}
	after, judged, cutShort := a.views(), 0, 0
	for _, ops := range pipelines {
		if chain := a.ChainOf(ops[0].args[1]); before[chain] == after[chain] {
			applied, err := appliedPrefix(ops, logs[ops[0].account])
			a.failures = append(a.failures, err)
			judged, cutShort = judged+1, cutShort+count(0 < applied && applied < len(ops))
		}
	}
	fmt.Printf("%10s of %d pipelines, %d were dropped part of the way through\n", "", judged, cutShort)
	if cutShort == 0 {
		a.failures = append(a.failures, errors.New("no pipeline was dropped part of the way through, on a chain whose view stayed the same"))
	}
}

// appliedPrefix returns how many of a pipeline's writes are in the log.
func appliedPrefix(ops []op, log []string) (applied int, err error) {
	last := -1
	for i := range ops {
		switch o, at := &ops[i], slices.Index(log, tokenOf(ops[i].args)); {
		case o.awaited && o.reply == lost:
			return applied, fmt.Errorf("not served to the end: %v", o)
		case at < 0:
		case applied < i || at < last:
			return applied, fmt.Errorf("applied without the write before it: %v", o)
		default:
			applied, last = applied+1, at
		}
	}
	return applied, nil
}
