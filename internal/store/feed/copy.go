package feed

import (
	"errors"
	"io"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A chain's feed travels with its snapshot to a new replica. Otherwise a reader that had
// paused would fall off once all the members had been replaced (F2). The stream is
// blocks in order, each after its size (4), and then a size of zero.

// maxBlockBytes leaves room for the largest entry.
const maxBlockBytes = 32 << 20

var errBadCopy = errors.New("the copy of the change feed is malformed")

// Others returns some entries in a row from another member's feed. They start at from, or else at the next entry that any member gives.
type Others func(from view.Seq) []kv.Entry

// Send writes the entries, at least up to the given one. It takes those that it lacks from others, if that is not nil.
func (c *Chain) Send(w io.Writer, upTo view.Seq, others Others) error {
	var out []byte
	for next := c.firstToSend(); next <= upTo && c.store.opts.Retention > 0; {
		entries := c.EntriesOrLater(next)
		if others != nil && (len(entries) == 0 || entries[0].Seq > next) {
			theirs := c.unexpired(others(next))
			if len(theirs) > 0 && theirs[0].Seq >= next && (len(entries) == 0 || theirs[0].Seq < entries[0].Seq) {
				entries = theirs
			}
		}
		if len(entries) == 0 {
			break
		}
		next = entries[len(entries)-1].Seq + 1
		out = AppendBlock(out[:0], entries)
		if _, err := w.Write(out); err != nil {
			return err
		}
	}
	_, err := w.Write(AppendBlock(nil, nil))
	return err
}

// firstToSend returns the first entry that is not known to have expired. Damage or lack of room may have taken it here.
func (c *Chain) firstToSend() view.Seq {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.blocks) > 0 { // A restore numbers the entries afresh.
		return min(c.expired.Seq, c.blocks[0].prev.Seq) + 1
	}
	return c.expired.Seq + 1
}

// EntriesOrLater is Entries, but starts at the next entry that it has if it lacks that one.
func (c *Chain) EntriesOrLater(from view.Seq) []kv.Entry {
	entries := c.blockFrom(from)
	if len(entries) > 0 && entries[0].Seq < from {
		return entries[from-entries[0].Seq:]
	}
	return entries
}

// AppendBlock appends entries in a row as a block of the stream, or with none its end.
func AppendBlock(out []byte, entries []kv.Entry) []byte {
	start := len(out)
	out = be.AppendUint32(out, 0)
	if len(entries) > 0 {
		out = appendBlock(out, entries, nil)
		be.PutUint32(out[start:], uint32(len(out)-start-4))
	}
	return out
}

// Copy is a chain's feed as another replica had it. It is in the files, but no reader sees it until Replace.
type Copy struct {
	store  *Store // nil in an empty or released one
	blocks []*block
}

// Release must follow a Receive, after Replace or instead of it.
func (c *Copy) Release() {
	if c.store != nil {
		c.store.copies.Add(-1)
		*c = Copy{}
	}
}

// Receive reads what Send wrote, and no further, and keeps the entries up to the given one.
// The Copy is for the chain's next generation.
func (c *Chain) Receive(r io.Reader, upTo view.Seq) (Copy, error) {
	c.store.copies.Add(1)
	blocks, err := c.receive(r, upTo)
	return Copy{c.store, blocks}, err
}

func (c *Chain) receive(r io.Reader, upTo view.Seq) (blocks []*block, err error) {
	c.mu.Lock()
	generation := c.generation + 1
	c.mu.Unlock()
	var written, unwrittenBytes int
	for last := view.Seq(0); ; {
		entries, err := ReadBlock(r)
		if err != nil {
			return nil, err
		} else if len(entries) == 0 {
			c.store.writePiece(blocks[written:])
			return blocks, nil
		} else if entries[0].Seq <= last {
			return nil, errBadCopy
		}
		last = entries[len(entries)-1].Seq
		entries = slices.DeleteFunc(entries, func(e kv.Entry) bool { return e.Seq > upTo })
		for len(entries) > 0 && c.store.opts.Retention > 0 {
			b, now := &block{chain: c.id, generation: generation}, c.store.running()
			for len(entries) > 0 && b.ran == 0 { // A release of format 8 ends no block at a running time.
				b.add(entries[0], now)
				entries = entries[1:]
			}
			blocks = append(blocks, b)
			unwrittenBytes += b.bytes
		}
		if unwrittenBytes >= c.store.opts.pieceBytes() {
			c.store.writePiece(blocks[written:])
			written, unwrittenBytes = len(blocks), 0
		}
	}
}

// ReadBlock returns no entries and no error at the end of the stream.
func ReadBlock(r io.Reader) ([]kv.Entry, error) {
	var size [4]byte
	if _, err := io.ReadFull(r, size[:]); err != nil || be.Uint32(size[:]) == 0 {
		return nil, err
	} else if be.Uint32(size[:]) > maxBlockBytes {
		return nil, errBadCopy
	}
	data := make([]byte, be.Uint32(size[:]))
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, err
	}
	entries := parseBlock(data)
	if len(entries) == 0 || hasRefs(data) || slices.ContainsFunc(entries, func(e kv.Entry) bool { return !e.Effects.Valid() }) {
		return nil, errBadCopy
	}
	return entries, nil
}

// Replace makes the copy the chain's feed. The store must have been synced since it was received.
func (c *Chain) Replace(with Copy, generation uint64) {
	c.store.writing.Lock()
	defer c.store.writing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.store.replaced.Store(true)
	c.generation, c.open, c.lingering = generation, nil, nil
	c.blocks = slices.DeleteFunc(with.blocks, func(b *block) bool {
		return !c.store.files.has(b.place.file) || c.hasExpired(view.Position{View: b.lastView, Seq: b.last})
	})
	c.expireByLog()
}
