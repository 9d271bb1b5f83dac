package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// feedOfOneCut adds a cut with these entries to a backup of two empty chains, and returns the values that its feed sets.
func feedOfOneCut(t *testing.T, entries map[view.ChainID][]kv.Batch, renewed ...view.ChainID) (values string, _ Fed, _ error) {
	ctx, h := t.Context(), handMade{t, [2]*kv.Memory{kv.NewMemory(), kv.NewMemory()}}
	dir := h.backUp(func(*Manifest) {})
	files, err := openStorage(ctx, dir, true)
	cut := Cut{At: time.UnixMilli(3000), Changes: map[view.ChainID][]File{}, Snapshots: map[view.ChainID]File{},
		Layout: view.Layout{{Chain: 0, Range: view.EvenSlots(0, 2)}, {Chain: 1, Range: view.EvenSlots(1, 2)}}}
	for _, id := range renewed {
		cut.Snapshots[id] = File{}
	}
	for id, effects := range entries {
		file, failed := File{FromStart: true, Position: view.Position{View: 1, Seq: 9}}, error(nil)
		file.Content, failed = files.putStream(ctx, changesName(id, file), nil, func(out io.Writer) error {
			w, err := snapshot.NewWriter(out, snapshot.Header{Chain: id})
			for _, e := range effects {
				err = errors.Join(err, w.Chunk(e))
			}
			return errors.Join(err, w.Finish())
		})
		cut.Changes[id], err = []File{file}, errors.Join(err, failed)
	}
	if err := errors.Join(err, files.putJSON(ctx, cutName(1), cut), files.Close()); err != nil {
		t.Fatal(err)
	}
	fed, err := Feed(ctx, Options{ForFeed: true, Parallel: 1}, dir, Period{}, func(e ArchivedEntry) error {
		values += e.Changes[0][2]
		return nil
	})
	return values, fed, err
}

func TestAnArchivesFeedFollowsSlotsThereAndBackWithinOneCut(t *testing.T) {
	set := func(value string) kv.Batch {
		var r command.Request
		if err := r.Parse(bytes.Fields([]byte("SET {b} " + value))); err != nil {
			t.Fatal(err)
		}
		effects, _ := r.Execute(kv.NewMemory(), kv.Turn{Time: 1000, Format: format.Known.Newest}, command.RESP2, nil)
		return effects
	}
	own, moved := view.EvenSlots(0, 2), view.EvenSlots(0, 4)
	split, merge := view.Move{Epoch: 1, From: 0, To: 2, Slots: moved}, view.Move{Epoch: 3, From: 2, To: 0, Slots: moved}
	step := func(move view.Move, stage view.Stage, slots view.Range) kv.Batch {
		return kv.MoveStep(view.Tenure{Slots: slots, Move: move, Stage: stage}, nil)
	}
	source := []kv.Batch{set("1"), step(split, view.Released, own.Without(moved)), step(merge, view.Acquired, own), set("3")}
	target := []kv.Batch{step(split, view.Acquired, moved), set("2"), step(merge, view.Released, view.NoSlots)}
	unborn := []kv.Batch{kv.MoveStep(view.Tenure{Slots: view.NoSlots, Unborn: true, Stage: view.Copying}, nil)}

	for _, renewed := range [][]view.ChainID{nil, {2}} { // A new snapshot from before the acquire hides no change.
		values, fed, err := feedOfOneCut(t, map[view.ChainID][]kv.Batch{0: source, 2: target, 3: unborn}, renewed...)
		if err != nil || values != "123" || fmt.Sprint(fed.Cursors[2:]) != "[END FIRST]" {
			t.Errorf("got %q, %v and %v", values, fed.Cursors, err)
		}
	}
	for name, entries := range map[string]map[view.ChainID][]kv.Batch{
		"the target":         {0: source},
		"the acquire":        {0: source, 2: target[1:]},
		"the second release": {0: source, 2: target[:2]},
		"the first release":  {0: source[2:], 2: target},
	} {
		if _, _, err := feedOfOneCut(t, entries); err == nil || !strings.Contains(err.Error(), "does not cover") {
			t.Errorf("without %s: %v", name, err)
		}
	}
	if values, _, err := feedOfOneCut(t, map[view.ChainID][]kv.Batch{0: source, 2: target}, 1); values != "" || err == nil {
		t.Errorf("with a new snapshot of a chain that had slots: %q and %v", values, err)
	}
}
