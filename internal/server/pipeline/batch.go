package pipeline

import (
	"hash/maphash"
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/server/traffic"
)

// Batch is the next requests of a connection's input, which have been split and not yet consumed.
//
// Most of a read's time goes on waiting for memory, and the processor can wait for many places at once. So all the reads
// of a batch take each step together:
//
//  1. Each asks for its key's place in the cache's table, and for its gate.
//  2. A few reads before its turn, each asks for its item, and then for the part that has its field.
//  3. Each read of one key is admitted, and answered from where its item lies, straight into the output.
//  4. One reading of the clock confirms them all (R1).
//
// Any other request, and a read that is dirty or unusual, is handed to the connection in its turn, and the batch goes on
// behind it. So requests start in the order in which they came (P1). If a limit stops the connection, the rest of the batch
// is dropped, and is split again later.
type Batch struct {
	input       *resp.RequestReader
	next, count int
	// Memory has been asked for on behalf of so many requests.
	itemsAsked, fieldsAsked int
	words                   [][]byte
	requests                [maxBatch]request
	scratch                 command.Scratch
}

// request is one of a Batch.
type request struct {
	words [][]byte
	size  int // in the input, or 0 if it has been consumed

	// The rest is for a read.
	replica backend.Replica // nil if the batch cannot answer it
	own     [][]byte        // its words, without those that another node puts first
	chain   view.ChainID
	laneKey uint64
	room    int // for its reply
	lookup  command.Lookup
	glance  backend.Glance
	ticket  chain.Ticket
	end     int  // of its reply in the output
	failed  bool // That is an error.
}

const (
	// maxBatch reads ask for about as much memory as the processor's nearest cache holds.
	maxBatch = 32
	// maxUnconfirmed bytes of replies are made between two looks at the connection's limits.
	maxUnconfirmed = 16 << 10
)

var batches = sync.Pool{New: func() any { return &Batch{words: make([][]byte, 0, resp.FewWords)} }}

// NewBatch borrows an empty one. Close must follow before the connection waits for input.
func NewBatch(input *resp.RequestReader) *Batch {
	b := batches.Get().(*Batch)
	b.input = input
	return b
}

// Close gives the batch back, and leaves the requests that it has not begun in the input.
func (b *Batch) Close() {
	b.empty()
	b.input = nil
	batches.Put(b)
}

// empty lets go of the input's buffer, which may be large.
func (b *Batch) empty() {
	clear(b.words)
	b.requests[0].words, b.requests[0].own = nil, nil // They may be the reader's own list.
	b.next, b.count, b.itemsAsked, b.fieldsAsked, b.words = 0, 0, 0, 0, b.words[:0]
}

// Take consumes the next request, and returns its words. They are valid until the next LookAhead.
func (b *Batch) Take() [][]byte {
	r := &b.requests[b.next]
	b.next++
	b.input.Consume(r.size)
	return r.words
}

// LookAhead fills the batch, unless it has requests left, and reports whether it has any. One of AnswerReads and Take must
// then follow. The errors are those of resp.RequestReader.Next.
func (p *Pipeline) LookAhead(b *Batch) (found bool, err error) {
	if b.next < b.count {
		return true, nil
	}
	b.empty()
	m := p.node.Map()
	// A connection that only writes is often held up, and gains nothing from a look past its first request.
	for at := 0; b.count < maxBatch && (b.count != 1 || b.requests[0].own != nil); {
		words, size := b.input.Peek(at, b.words)
		if size == 0 {
			break
		}
		p.add(b, m, words[len(b.words):len(words):len(words)], size)
		b.words, at = words, at+size
	}
	if b.count == 0 {
		words, err := b.input.Next()
		if words == nil {
			return false, err
		}
		p.add(b, m, words, 0)
	}
	p.findReplicas(b.requests[:b.count])
	return true, nil
}

// add parses a request as far as the key that it reads, if any, and asks for that key's place in the cache.
func (p *Pipeline) add(b *Batch, m *view.Map, words [][]byte, size int) {
	r, note := &b.requests[b.count], forward.Note{Credit: resp.Small}
	b.count++
	r.words, r.size, r.own, r.replica = words, size, nil, nil
	if p.conn.FromNode {
		words, note = p.forwarded(words)
	}
	if words != nil && len(words) <= resp.FewWords && m != nil && len(m.Chains) > 0 && r.lookup.Parse(words) {
		r.own, r.chain, r.laneKey = words, m.ChainOf(r.lookup.Slot()), laneKey(note.ID, r.lookup.Slot())
		r.room = min(note.Credit, resp.Small)
		r.glance = p.node.Aim(r.glance, r.chain, r.lookup.Keys()[0])
	}
}

// findReplicas has two short loops, so that the waits of each overlap.
func (p *Pipeline) findReplicas(requests []request) {
	for i := range requests {
		if r := &requests[i]; r.own != nil {
			r.replica = p.node.Replica(r.chain)
		}
	}
	for i := range requests {
		if r := &requests[i]; r.replica != nil {
			r.replica.Attach(r.glance)
		}
	}
}

// fetchFor asks for the items of the reads that come soon after one. Asking for all at once would stall the processor,
// which can have only a dozen misses open, and would leave the memory idle while the reads run.
func (b *Batch) fetchFor(present int) {
	const itemsAhead, fieldsAhead = 6, 3
	for ; b.itemsAsked < min(present+itemsAhead, b.count); b.itemsAsked++ {
		if r := &b.requests[b.itemsAsked]; r.replica != nil {
			whole, _ := r.lookup.Needs()
			r.glance.Fetch(whole)
		}
	}
	for ; b.fieldsAsked < min(present+fieldsAhead, b.count); b.fieldsAsked++ {
		if r := &b.requests[b.fieldsAsked]; r.replica != nil {
			if _, field := r.lookup.Needs(); len(field) > 0 {
				r.glance.FetchField(field)
			}
		}
	}
}

// forwarded returns the words and the note of another node's request, or nil unless a batch may answer it.
// Whether one that was sent behind others may run depends on those (P3).
func (p *Pipeline) forwarded(words [][]byte) (own [][]byte, _ forward.Note) {
	note, found := forward.ParseNote(words[0])
	if !found || note.Kind != forward.Request || note.Behind || len(words) == 1 {
		return nil, note
	}
	_, own, _ = p.conn.Users.Cut(words[1:]) // The client's own node has checked its rules.
	return own, note
}

// turnedBack is a read that has to wait. A batch notes it, so that the general path need not find that out again.
type turnedBack struct {
	number uint64
	step   step
}

// Terms are what a session's reads go by.
type Terms struct {
	Protocol command.Protocol
	Rights   command.Rights // none, if its reads must take the general path
	User     *acl.User
}

// AnswerReads answers and consumes as many of the batch's next requests as it can, and returns their number.
func (p *Pipeline) AnswerReads(b *Batch, terms Terms) int {
	reads := b.requests[b.next:b.count]
	if reads[0].replica == nil || terms.Rights == 0 {
		return 0
	}
	out := p.destination()
	start, count, mostWork := out.Len(), 0, p.work+mostFetches*workPerFetch
	for ; count < len(reads) && out.Len()-start < maxUnconfirmed && p.work < mostWork; count++ {
		b.fetchFor(b.next + count)
		r := &reads[count]
		reply, ok := p.answer(b, r, &terms, p.number+uint64(count), out.AvailableBuffer())
		if !ok {
			r.replica = nil
			break
		}
		out.Write(reply)
		r.end = out.Len()
	}
	if count == 0 {
		return 0
	}

	now, end, consumed := p.node.NoEarlierThanNow(), start, 0
	for i := range count {
		r := &reads[i]
		if !r.replica.ConfirmAt(now, r.ticket) {
			out.Truncate(end)
			r.replica, count, p.turnedBack = nil, i, turnedBack{p.number + uint64(i), readMemory}
			break
		}
		if p.conn.FromNode {
			p.stops.Admit(r.laneKey, false)
		}
		if r.failed {
			p.count(out.Bytes()[end:r.end], false)
		}
		p.conn.Meter.CountLookup(&r.lookup, r.own, &traffic.Reply{Arrived: p.arrived, Made: p.now, Bytes: r.end - end, Failed: r.failed})
		end, consumed = r.end, consumed+r.size
	}
	b.next += count
	b.input.Consume(consumed)
	if !p.conn.FromNode { // The node that the client reached has counted them.
		p.conn.Counters.Reads.Add(uint64(count))
	}
	p.number += uint64(count)
	p.work += count + consumed>>7
	p.added(end - start)
	return count
}

// answer appends the reply to a read of one key that is clean and in memory. It counts once the read's ticket is confirmed.
func (p *Pipeline) answer(b *Batch, r *request, terms *Terms, number uint64, out []byte) (_ []byte, ok bool) {
	if r.replica == nil || p.hasLane(r.laneKey) {
		return nil, false
	}
	isRow := r.lookup.IsRow(r.own, terms.Rights, terms.User.Keys())
	if !isRow && r.lookup.NamesSeveral(r.own) {
		return p.answerSeveral(b, r, terms, number, out)
	} else if !isRow && !r.lookup.MayRun(r.own) {
		return nil, false
	}
	if r.ticket, ok = p.admitAtOnce(r.replica, r.lookup.Keys(), r.lookup.Slot()); !ok {
		p.turnedBack = turnedBack{number, readMemory}
		return nil, false
	}
	if !r.glance.Open() && !(r.glance.IsCold() && p.fetchAtOnce(r.replica, r.chain, r.lookup.Keys(), number) && r.glance.Open()) {
		return nil, false
	}
	out = p.label(out, number)
	start := len(out)
	if isRow {
		out, ok = r.lookup.Answer(r.own, r.glance, r.replica, terms.Protocol, r.room, out)
	} else {
		out, ok = r.lookup.Run(&b.scratch, r.own, terms.User, p.seedOf(number), r.glance, r.replica, terms.Protocol, r.room, out)
	}
	sufficed := r.glance.Close()
	if isRow && ok && !sufficed { // Its value is not in the page cache.
		p.turnedBack = turnedBack{number, readDisk}
	}
	r.failed = ok && out[start] == '-'
	return out, ok && sufficed
}

// answerSeveral is answer for a read of several keys, which it takes as of one instant.
func (p *Pipeline) answerSeveral(b *Batch, r *request, terms *Terms, number uint64, out []byte) (_ []byte, ok bool) {
	keys := b.scratch.Prepare(r.own, terms.User, 0)
	if keys == nil {
		return nil, false
	}
	if r.ticket, ok = p.admitAtOnce(r.replica, keys, r.lookup.Slot()); !ok {
		p.turnedBack = turnedBack{number, readMemory}
		return nil, false
	}
	state := r.replica.Peek(keys...)
	defer state.Close()
	out, ok = b.scratch.Run(state, r.replica, terms.Protocol, r.room, p.label(out, number))
	r.failed = false
	p.work += len(keys) / 4
	switch {
	case state.Err() != nil:
	case !ok && b.scratch.Outgrown():
		p.turnedBack = turnedBack{number, readLarge}
	case state.Missed():
		p.turnedBack = turnedBack{number, readDisk}
	default:
		return out, ok
	}
	return nil, false
}

// seedOf decides a read's random picks. It goes by the request's number, so a read that is split again picks the same.
func (p *Pipeline) seedOf(number uint64) uint64 { return maphash.Comparable(p.seeds, number) }

// hasLane reports whether calls are under way that a read must not pass.
func (p *Pipeline) hasLane(key uint64) bool { return len(p.lanes) > 0 && p.lanes[key] != nil }
