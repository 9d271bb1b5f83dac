package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A bundle that cannot be read from its file is cut out: its range becomes a Hole, and then its row is emptied.
// A crash between the two leaves the row to be cut out again.

func chainOfRow(row []byte) view.ChainID { return view.ChainID(binary.BigEndian.Uint16(row[1:])) }

func (e *Engine) suspectBundle(row []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.suspectBundles[string(row)] = true
	e.cutter.Wake()
}

// cutOutBundles goes by what the rows are now, since a suspect may have been read by an old reference.
// It takes the bad bundles that follow one too. The caller holds cutting.
func (e *Engine) cutOutBundles() {
	e.mu.Lock()
	suspects := slices.Sorted(maps.Keys(e.suspectBundles))
	clear(e.suspectBundles)
	e.mu.Unlock()
	if len(suspects) == 0 {
		return
	}
	it, err := e.db.NewIter(nil)
	e.check(err)
	var reader bundleReader
	defer reader.close()
	lost, emptied, last, damage := holes{}, e.db.NewBatch(), "", error(nil)
	for _, suspect := range suspects {
		if suspect <= last {
			continue
		}
		chain, run := chainOfRow([]byte(suspect)), Span{}
		it.SetBounds([]byte(suspect), prefixEnd(sectionIDs, chain))
		for it.First(); it.Valid() && isRef(it.Value()); it.Next() {
			_, err := reader.follow(e, it.Key(), parseRef(it.Key(), it.Value()))
			if err == nil {
				break
			}
			ids := bundleRange(it.Key())
			if run.To = ids.To; run.From == nil {
				run.From = ids.From
			}
			last, damage = string(it.Key()), cmp.Or(damage, err)
			e.check(emptied.Set(it.Key(), record.Empty, nil))
		}
		if e.isDamage(it.Error()); run.From != nil {
			lost[chain] = append(lost[chain], run)
		}
	}
	e.isDamage(it.Close())
	if damage != nil {
		e.ids.seal(func(epoch) bool { return true }) // One that is being appended to may be gone.
		e.addHoles(lost)
		e.check(emptied.Commit(pebble.NoSync))
		e.opts.Damaged(disk.Damaged("%d chains have lost request IDs, which have been cut out: %v", lost.chains(), damage))
	}
	e.check(emptied.Close())
}

// refsPerStep are of about a megabyte of IDs.
const refsPerStep = 256

type rowRef struct {
	row []byte
	ref bundleRef
}

// walkRefs gives step the references that all chains have throughout among some IDs, a few at a time.
// It reports whether it came to their end, and was stopped neither by step, nor by damage, nor by ctx.
func (e *Engine) walkRefs(ctx context.Context, ids Span, step func([]rowRef) (more bool)) bool {
	for from := []byte{sectionIDs}; from != nil; {
		var refs []rowRef
		var err error
		if refs, from, err = e.refsFrom(from, ids); err != nil || ctx.Err() != nil || !step(refs) {
			return false
		}
	}
	return true
}

// refsFrom also returns the key from which to go on, if any.
func (e *Engine) refsFrom(from []byte, ids Span) (refs []rowRef, next []byte, err error) {
	r := e.Read(0)
	defer r.Close()
	r.it.SetBounds(from, []byte{sectionIDs + 1})
	var bundles Span // of the chain that it has come to
	r.it.First()
	for rows := 0; r.it.Valid() && next == nil; rows++ {
		row := r.it.Key()
		if !bytes.HasPrefix(bundles.From, row[:prefixLen]) {
			bundles = Span{bundlesFrom(chainOfRow(row), ids.From), bundlesFrom(chainOfRow(row), ids.To)}
		}
		switch {
		case rows == refsPerStep:
			next = bytes.Clone(row)
		case bytes.Compare(row, bundles.From) < 0:
			r.it.SeekGE(bundles.From)
		case bytes.Compare(row, bundles.To) >= 0:
			r.it.SeekGE(prefixEnd(sectionIDs, chainOfRow(row)))
		default:
			if value, err := r.it.ValueAndErr(); r.ok(err) && isRef(value) {
				refs = append(refs, rowRef{bytes.Clone(row), parseRef(row, value)})
			}
			r.it.Next()
		}
	}
	r.ok(r.it.Error())
	return refs, next, r.err
}

// checkBundles is CheckTables for the files of IDs. Damage to a table ends it, and the scrub that follows the cut does the rest.
func (e *Engine) checkBundles(ctx context.Context, pace func(bytes int)) {
	if !e.opts.IDsInFiles() {
		return
	}
	var reader bundleReader
	defer reader.close()
	e.walkRefs(ctx, timedKeys, func(refs []rowRef) bool {
		size := 0
		for _, r := range refs {
			if _, err := reader.follow(e, r.row, r.ref); err != nil {
				e.suspectBundle(r.row)
			}
			size += int(r.ref.size)
		}
		pace(size)
		return true
	})
}
