package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/tools/jsonline"
)

// UndoneWrites are what a restore undoes, other than transfers.
type UndoneWrites struct {
	// Txns are in the order in which they ran.
	Txns []UndoneTxn
	// Plain counts, for each key, the changes that have no request ID: plain commands, scripts and expiries.
	Plain map[string]int
}

// UndoneTxn is an entry with a request ID. That stays spent, so a repeat gets the first reply and applies nothing.
type UndoneTxn struct {
	command.TagWrite
	// SameRestored says that a tag of its slot has been restored since, which may have undone it already.
	SameRestored bool
}

func (u *UndoneWrites) note(effects kv.Batch, tag []byte) { u.add(command.TagWriteIn(effects, tag)) }

func (u *UndoneWrites) add(w command.TagWrite, found bool) {
	if !found {
		return
	} else if len(w.IDs) > 0 {
		u.Txns = append(u.Txns, UndoneTxn{TagWrite: w})
		return
	}
	if u.Plain == nil {
		u.Plain = map[string]int{}
	}
	for _, key := range w.Keys {
		u.Plain[key]++
	}
}

func (u *UndoneWrites) noteRestore() {
	for i := range u.Txns {
		u.Txns[i].SameRestored = true
	}
}

// liveTag follows a tag's keys in the cluster, up to the restore that replaces them. It begins at a snapshot of the
// chain, and not at the backup, so it has them even if the feed does not reach back to the cut.
type liveTag struct {
	tag       []byte
	requestID string // of the restore
	chain     view.ChainID
	at        view.Position
	excerpt   *command.Excerpt

	isSaved, isReplaced, hasMoved bool
}

func (c *cluster) readLiveTag(ctx context.Context, tag []byte, requestID string) (live *liveTag, _ error) {
	id := c.status.Load().Layout().ChainOf(command.SlotOfTag(tag))
	err := c.retry(ctx, id, func(members []string, attempt int) error {
		live = &liveTag{tag: tag, requestID: requestID, chain: id, excerpt: command.NewExcerpt(tag)}
		return c.talk(ctx, members[len(members)-1-attempt%len(members)], func(l link) error {
			if _, err := l.call(request{Action: actSnapshot, Chain: id}, nil); err != nil {
				return err
			}
			rows, err := snapshot.NewReader(l.stream(), id)
			if err != nil {
				return err
			}
			live.at = rows.Position
			return rows.Chunks(func(chunk kv.Batch) error {
				live.excerpt.Apply(chunk)
				return c.rate.WaitN(ctx, len(chunk))
			})
		})
	})
	return live, err
}

// catchUp reads the chain's entries since the last call, but none from the restore on.
func (t *liveTag) catchUp(ctx context.Context, c *cluster) (err error) {
	t.at, err = c.replay(ctx, t.chain, t.at, func(effects kv.Batch) error {
		changes := command.ChangesTag(effects, t.tag)
		switch {
		case t.isReplaced || t.hasMoved:
		case command.RestoresTag(effects, t.tag, t.requestID), changes && kv.IsRestoreStep(effects):
			t.isReplaced = true
		case changes && command.MovesRows(effects):
			t.hasMoved = true
		case changes:
			t.excerpt.Apply(effects)
			t.isSaved = false
		}
		return nil
	})
	return err
}

// save passes the keys on as the lines of an export, unless they are as at the last call.
func (t *liveTag) save(store func(lines []byte) error) (err error) {
	if t.isSaved {
		return nil
	}
	var out bytes.Buffer
	lines, state := jsonline.Writer{Out: &out}, t.excerpt.State().(*kv.Memory)
	state.Keys([]byte{kv.SpaceData}, func(key []byte) bool {
		if key[0] != kv.SpaceData {
			return false
		}
		command.ExportKey(state, key, func(words [][]byte) { err = cmp.Or(err, lines.Write(jsonWords(words))) })
		return true
	})
	if err = cmp.Or(err, lines.Finish()); err == nil {
		err = store(out.Bytes())
	}
	t.isSaved = err == nil
	return err
}

// saveBefore comes just before the restore. A feed that cannot be read only leaves the copy as old as the snapshot,
// which saveAfter then reports.
func (t *liveTag) saveBefore(ctx context.Context, c *cluster) error {
	if t == nil {
		return nil
	}
	_ = t.catchUp(ctx, c)
	if t.hasMoved || c.status.Load().Layout().ChainOf(command.SlotOfTag(t.tag)) != t.chain {
		return errors.New("its slot has just moved to another chain; run this again")
	}
	return t.save(c.SaveReplaced)
}

// saveAfter adds what clients wrote between saveBefore and the restore.
func (t *liveTag) saveAfter(ctx context.Context, c *cluster) error {
	if t == nil {
		return nil
	}
	err := t.catchUp(ctx, c)
	if t.isReplaced {
		err = nil
	} else if err == nil {
		err = errors.New("the restore ran in another chain")
	}
	if err = cmp.Or(t.save(c.SaveReplaced), err); err != nil {
		return fmt.Errorf("the saved keys may lack the last writes before the restore: %w", err)
	}
	return nil
}
