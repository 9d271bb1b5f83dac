package backup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A tag that is too large for one entry is restored while it is sealed. The player must not
// depend on the command for the end of that, so the head is given all the rows first, and takes the steps by itself.

// maxStaged bounds what a node holds of such rows. For a larger tag, the command takes the steps.
const maxStaged = 256 << 20

// errHalfDone marks a failure that leaves the chain sealed.
var errHalfDone = &refusal{Why: "only a part of its keys is in", Final: true}

// checkRoom comes before the seal. Of a disk that is not nearly full, the rows may use half of what is free, and they are written twice.
func checkRoom(status *control.Status, id view.ChainID, bytes int) error {
	need := 4 * int64(bytes)
	for _, node := range status.Nodes {
		if node.Disk.SizeBytes > 0 && node.Disk.FreeBytes < need && slices.Contains(chainIn(status, id).Members, node.Name) {
			return final(fmt.Errorf("node %s has %d MiB free, and needs %d for it", node.Name, node.Disk.FreeBytes>>20, need>>20))
		}
	}
	return nil
}

// takeTagSteps seals the chain, removes the tag's keys, and adds the chunks. To do it again under the same name carries on.
func takeTagSteps(r request, chunks []kv.Batch, tombstone kv.Batch, take func(request, kv.Batch) (reply, error)) (began bool, _ error) {
	r.Action, r.Chunk, r.Last = actSealTag, 0, false
	answer, err := take(r, tombstone)
	if err != nil {
		return false, err
	}
	for r.Resume = true; err == nil && answer.More; {
		answer, err = take(r, tombstone)
	}
	for i := 0; err == nil && i < len(chunks); i++ {
		r.Action, r.Chunk, r.Last = actFillTag, uint64(i), i == len(chunks)-1
		_, err = take(r, chunks[i])
	}
	return true, err
}

// replaceTag is the command's side. It does not heed the rate, since an earlier run may have left the chain sealed.
func (c *cluster) replaceTag(ctx context.Context, r request, rows, tombstone kv.Batch) error {
	chunks, err := inChunks(rows)
	if err != nil {
		return final(err)
	}
	shown := 0
	show := func(chunk uint64) {
		for ; shown <= int(chunk); shown++ {
			c.report(Progress{Stage: "restoring", Done: int64(len(chunks[shown])), Total: int64(len(rows)), InBytes: true})
		}
	}
	err = errNotStaged
	if len(rows) <= maxStaged {
		c.standBy(ctx, r, chunks, tombstone)
		err = c.retry(ctx, r.Chain, func(members []string, _ int) error {
			return c.talk(ctx, members[0], func(l link) error { return stageTag(l, r, chunks, tombstone, show) })
		})
	}
	if !errors.Is(err, errNotStaged) {
		return err
	}
	began, err := takeTagSteps(r, chunks, tombstone, func(r request, rows kv.Batch) (reply, error) {
		answer, err := c.askHead(ctx, r, rows)
		if err == nil && r.Action == actFillTag {
			show(r.Chunk)
		}
		return answer, err
	})
	if began && err != nil {
		return fmt.Errorf("%w: %w", errHalfDone, err)
	}
	return err
}

// errNotStaged is for a tag that is too large, or a node that will not hold it.
var errNotStaged = &refusal{Why: "the head cannot hold the tag's rows", Final: true}

func stageChunks(l link, r request, chunks []kv.Batch, show func(chunk uint64)) error {
	r.Action = actStageTag
	for i, chunk := range chunks {
		r.Chunk = uint64(i)
		if _, err := l.call(r, chunk); isFinal(err) {
			return errNotStaged
		} else if err != nil {
			return err
		}
		show(r.Chunk)
	}
	return nil
}

func stageTag(l link, r request, chunks []kv.Batch, tombstone kv.Batch, show func(chunk uint64)) error {
	if err := stageChunks(l, r, chunks, show); err != nil {
		return err
	}
	r.Action, r.Chunk, r.Last = actStageTag, uint64(len(chunks)), true
	answer, err := l.call(r, tombstone)
	if err == nil && answer.Unfinished != "" {
		return fmt.Errorf("%w: %s", errHalfDone, answer.Unfinished)
	}
	return err
}

// staging is held by the one connection of this node that has rows.
var staging sync.Mutex

// stagedTag is the node's side, for one connection.
type stagedTag struct {
	chunks []kv.Batch
	bytes  int
}

func (s *stagedTag) add(r request, rows kv.Batch) error {
	switch {
	case r.Chunk != uint64(len(s.chunks)) || !command.ValidRows(rows) || len(rows) == 0 && r.Chunk > 0:
		return errMalformed
	case s.bytes+len(rows) > maxStaged:
		return errNotStaged
	case len(s.chunks) == 0 && !staging.TryLock():
		return errors.New("the node is restoring another large tag")
	}
	s.chunks, s.bytes = append(s.chunks, rows), s.bytes+len(rows)
	return nil
}

func (s *stagedTag) drop() {
	if len(s.chunks) > 0 {
		*s = stagedTag{}
		staging.Unlock()
	}
}

// restore goes on whether or not the command still listens.
func (s *stagedTag) restore(ctx context.Context, conn net.Conn, head Replica, r request, tombstone kv.Batch) (reply, error) {
	defer s.drop()
	if r.Chunk == 0 || r.Chunk != uint64(len(s.chunks)) {
		return reply{}, errMalformed
	}
	var answer reply
	done := make(chan error, 1)
	go func() {
		attempts := maxAttempts
		began, err := takeTagSteps(r, s.chunks, tombstone, func(r request, rows kv.Batch) (reply, error) {
			defer func() { attempts = attemptsWhileSealed }()
			return insist(ctx, head, r, rows, attempts)
		})
		if began && isFinal(err) { // After any other failure, the command goes on with the next head.
			answer.Unfinished, err = err.Error(), nil
		}
		done <- err
	}()
	for {
		select {
		case err := <-done:
			return answer, err
		case <-time.After(workingEvery):
			respond(conn, reply{Working: true}, nil)
		}
	}
}

// attemptsWhileSealed take about ten minutes.
const attemptsWhileSealed = 600

// insist takes a step, and waits out the failure of any other member.
func insist(ctx context.Context, head Replica, r request, rows kv.Batch, attempts int) (reply, error) {
	for attempt, pause := 0, firstPause; ; attempt, pause = attempt+1, min(2*pause, maxPause) {
		answer, err := runStep(ctx, head, r, rows)
		if err == nil || isFinal(err) || errors.Is(err, chain.ErrElsewhere) || errors.Is(err, command.ErrTagBusy) || attempt == attempts || !wait.Sleep(ctx, pause) {
			return answer, err
		}
	}
}
