package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/node/operator"
)

// A tag that is too large for one entry is restored while it is sealed. The player must not
// depend on the command for the end of that, so the head is given all the rows first, and takes the steps by itself.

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
	began, err := operator.TakeTagSteps(r, chunks, tombstone, func(r request, rows kv.Batch) (reply, error) {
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
