// Package feed keeps the entries that a node has applied, for readers of the change feed
// and for nodes that have been away for longer than the log reaches.
//
// The log cannot serve them: it is sized for crashes and brief absences, has a place in memory for every
// entry, and starts empty on a replica that has copied its chain. So each chain gathers its applied entries
// into blocks, and one goroutine appends all chains' blocks to shared files, which are removed oldest first.
//
// Nothing here is needed to serve a chain, and nothing waits for a reader. A block that is gone or
// damaged is only a gap, which a reader fills from another replica.
//
// files.go has the format, values.go how large values are shared with the store,
// and copy.go how a new replica gets the entries from before its time.
package feed

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

// Limits say what is kept. An entry goes once it is older than Retention, or sooner
// if the files of all chains take more than Bytes. With no Retention, nothing is kept.
type Limits struct {
	Retention time.Duration
	Bytes     int64
}

// Options configure a Store. All are required.
type Options struct {
	Limits
	Dir    string
	FS     vfs.FS
	Blobs  *blob.Store
	Logger *slog.Logger
	// Damaged is told once of each block that is found to be bad.
	Damaged func(error)
	// Check is given the outcome of writes. It must not return if that is an error.
	Check func(error)
}

const (
	// blockBytes is what a chain gathers in memory, and about what one read of the disk brings.
	blockBytes = 64 << 10
	// usualEntries saves a block from growing step by step.
	usualEntries = 64
	// Files go whole, so each is to hold about this share of the bytes and of the time.
	filesKept = 32
	// maxFileBytes keeps the removal of one file quick.
	maxFileBytes = 256 << 20
	// clocksApart is more than clocks that work ever differ by.
	clocksApart = kv.Timestamp(10 * time.Second / time.Millisecond)
)

// Store is the feeds of a node's chains. It is safe for concurrent use.
type Store struct {
	opts    Options
	wake    wait.Signal
	stop    func() // and wait for that
	backlog atomic.Int64
	// copies counts those that have been begun and not released. Their blocks are in no chain yet.
	copies atomic.Int64
	// replaced says that the oldest files may have nothing that any chain still has.
	replaced atomic.Bool
	agreed   atomic.Pointer[agreedTime]
	opened   time.Time
	// marking keeps a step of the time from coming amid noteMisdated. It comes between writing and mu.
	marking sync.Mutex

	// writing is held during I/O on the files. It comes before mu.
	writing sync.Mutex
	files   files
	found   []*block // by Open, until Start

	mu     sync.Mutex
	chains map[view.ChainID]*Chain
	queue  []*block // to be written, in order
}

// Open opens the folder, or creates it. Only Sync and Close may come before Start.
func Open(opts Options) (*Store, error) {
	s := &Store{opts: opts, opened: time.Now(), wake: wait.NewSignal(), stop: func() {}, files: files{opts: opts}, chains: map[view.ChainID]*Chain{}}
	return s, s.files.open(func(b *block) { s.found = append(s.found, b) })
}

// Start makes each chain's feed end at its checkpoint, if not before. The caller adds the later entries again as it replays them.
func (s *Store) Start(checkpoints map[view.ChainID]disk.Checkpoint) {
	for _, b := range s.found {
		if c := s.Chain(b.chain); b.generation == checkpoints[b.chain].Generation {
			c.blocks = append(upTo(c.blocks, b.prev.Seq), b) // A replay or a copy may have written some entries anew.
		}
	}
	for id, at := range checkpoints {
		s.Chain(id).generation = at.Generation
	}
	var firstUnused uint32
	for _, c := range s.allChains() {
		c.blocks = upTo(c.blocks, checkpoints[c.id].Seq) // Later ones may not have been synced.
		for _, b := range c.blocks {
			firstUnused = max(firstUnused, b.place.file+1)
		}
	}
	// The log's replay writes those again. On a full disk, each start that failed would otherwise leave less room for the next.
	s.opts.Check(s.files.trimFrom(firstUnused))
	s.found = nil
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.run(ctx) })
	s.stop = func() { cancel(); running.Wait() }
}

// Close closes the files. What has not been synced may be lost.
func (s *Store) Close() error {
	s.stop()
	return s.files.close()
}

// Chain returns a chain's feed, which is empty at first.
func (s *Store) Chain(id view.ChainID) *Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.chains[id] == nil {
		s.chains[id] = &Chain{store: s, id: id}
	}
	return s.chains[id]
}

// Backlog is the size of the blocks that are overdue to be written.
func (s *Store) Backlog() int64 { return max(s.backlog.Load()-2*disk.SyncBytes, 0) }

// Size is what the files counted for at the last Trim.
func (s *Store) Size() int64 { return s.files.bytes.Load() }

// Stretch lets the files take so many bytes, if that is more than the Limits say.
func (s *Store) Stretch(bytes int64) { s.files.stretched.Store(bytes) }

// Sync makes every sealed block outlast a crash.
func (s *Store) Sync() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.writeQueue()
	s.opts.Check(s.files.sync())
}

// Flush writes the sealed blocks.
func (s *Store) Flush() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.writeQueue()
}

func (s *Store) run(ctx context.Context) {
	for s.wake.Wait(ctx, time.Second) {
		s.Trim()
	}
}

// Trim writes the sealed blocks, and removes what is over the limits.
func (s *Store) Trim() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.writeQueue()
	if s.agreed.Load() != nil {
		s.files.noteAhead(s.now())
		s.noteMisdated()
	}
	firstKept, removed, err := s.files.trim(s.oldestKept(), s.firstFileInUse())
	if s.opts.Check(err); !removed {
		return
	}
	for _, c := range s.allChains() {
		c.mu.Lock()
		c.blocks = slices.DeleteFunc(c.blocks, func(b *block) bool { return b.entries == nil && b.place.file < firstKept })
		c.mu.Unlock()
	}
}

// noteMisdated remembers the blocks that reach into the future, since nothing shows that once their time has come.
func (s *Store) noteMisdated() {
	s.marking.Lock()
	defer s.marking.Unlock()
	limit := s.now() + clocksApart
	s.eachBlock(func(b *block) { b.misdated = b.misdated || b.newest > limit })
}

func (s *Store) eachBlock(do func(*block)) {
	for _, c := range s.allChains() {
		c.mu.Lock()
		for _, b := range c.blocks {
			do(b)
		}
		c.mu.Unlock()
	}
}

// firstFileInUse lets a node that has been drained give its room back. It may say 0 for any. The caller holds writing.
func (s *Store) firstFileInUse() uint32 {
	if s.copies.Load() > 0 || !s.replaced.Swap(false) {
		return 0
	}
	first := s.files.next
	for _, c := range s.allChains() {
		c.mu.Lock()
		if len(c.blocks) > 0 && c.blocks[0].entries == nil {
			first = min(first, c.blocks[0].place.file)
		}
		c.mu.Unlock()
	}
	return first
}

func (s *Store) allChains() []*Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.chains))
}

// agreedTime is what SetTime was told, and when.
type agreedTime struct {
	time kv.Timestamp
	at   time.Time
}

// SetTime gives the chains' time (E1), by which entries age from then on. This node's own clock may be wrong.
func (s *Store) SetTime(now kv.Timestamp) {
	if before := s.now(); now > before+clocksApart { // It was the time that was behind, and not those blocks that were ahead.
		s.marking.Lock()
		defer s.marking.Unlock()
		s.eachBlock(func(b *block) { b.misdated = b.misdated && b.newest <= before })
	}
	s.agreed.Store(&agreedTime{now, time.Now()})
}

func (s *Store) now() kv.Timestamp {
	if agreed := s.agreed.Load(); agreed != nil {
		return agreed.time + kv.Timestamp(time.Since(agreed.at).Milliseconds())
	}
	return kv.Timestamp(time.Now().UnixMilli())
}

func (s *Store) oldestShown() kv.Timestamp {
	return s.now() - kv.Timestamp(s.opts.Retention.Milliseconds())
}

// oldestKept is oldestShown for what cannot be undone. This node's clock may be far ahead, so until
// the time is agreed, nothing is too old unless the retention has passed since Open, by the steady clock.
func (s *Store) oldestKept() kv.Timestamp {
	if s.agreed.Load() == nil && time.Since(s.opened) < s.opts.Retention {
		return 0
	}
	return s.oldestShown()
}

// hasData is false for a view's marker. Its time is not to be trusted, since a head makes it before it has compared
// clocks. It shows nothing, so it may be served at any age, and is kept as if it had been made when it arrived.
func hasData(e kv.Entry) bool { return len(e.Effects) > 0 }

func (s *Store) enqueue(b *block) {
	s.mu.Lock()
	s.queue = append(s.queue, b)
	s.mu.Unlock()
	if s.backlog.Add(int64(b.bytes)) >= disk.SyncBytes {
		s.wake.Wake()
	}
}

// writeQueue moves the sealed blocks from memory to the files. The caller holds writing.
func (s *Store) writeQueue() {
	s.mu.Lock()
	queue := s.queue
	s.queue = nil
	s.mu.Unlock()
	if slices.ContainsFunc(queue, func(b *block) bool { return len(b.refs) > 0 }) {
		s.opts.Blobs.Flush()
	}
	for len(queue) > 0 {
		places, err := s.files.write(queue)
		s.opts.Check(err)
		for i, at := range places {
			b, c := queue[i], s.Chain(queue[i].chain)
			c.mu.Lock()
			b.entries, b.refs, b.place = nil, nil, at
			c.mu.Unlock()
			s.backlog.Add(-int64(b.bytes))
		}
		queue = queue[len(places):]
	}
}

// block is some entries in a row. Its chain's mu guards it.
type block struct {
	chain      view.ChainID
	generation uint64 // see disk.Checkpoint
	prev       view.Position
	last       view.Seq
	newest     kv.Timestamp
	misdated   bool // newest has been in the future, so its entries say nothing of the age of later ones

	entries []kv.Entry  // until it has been written; they are only ever appended to
	bytes   int         // of those
	refs    []reference // for their values that are blob.Wanted, in order; none in a Copy
	place   place       // from then on
}

func (s *Store) addTo(b *block, e kv.Entry) {
	if len(b.entries) == 0 {
		b.prev = e.Prev()
	}
	b.entries, b.bytes = append(b.entries, e), b.bytes+e.Size()
	if b.last = e.Seq; hasData(e) {
		b.newest = max(b.newest, e.Time)
	} else {
		b.newest = max(b.newest, s.now())
	}
}

// search returns the index of the first block that ends at seq or later.
func search(blocks []*block, seq view.Seq) int {
	i, _ := slices.BinarySearchFunc(blocks, seq, func(b *block, seq view.Seq) int { return cmp.Compare(b.last, seq) })
	return i
}

// upTo returns the blocks that have no entry after seq.
func upTo(blocks []*block, seq view.Seq) []*block { return blocks[:search(blocks, seq+1)] }

// Chain is one chain's feed.
type Chain struct {
	store *Store
	id    view.ChainID

	mu         sync.Mutex // never held during I/O
	generation uint64
	blocks     []*block // in order, perhaps with gaps
	open       *block   // the last of those, if it takes more entries
}

// Add takes the entry that is being applied, with a reference for each value that
// is blob.Wanted. It keeps the entry's Effects, and does no I/O.
func (c *Chain) Add(e kv.Entry, refs []blob.Ref) {
	if c.store.opts.Retention == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		c.open = &block{chain: c.id, generation: c.generation, entries: make([]kv.Entry, 0, usualEntries)}
		c.blocks = append(c.blocks, c.open)
	}
	for _, ref := range refs {
		c.open.refs = append(c.open.refs, reference{e.Seq, ref})
	}
	if c.store.addTo(c.open, e); c.open.bytes >= blockBytes {
		c.seal()
	}
}

// Seal ends the block that is being gathered, so that the next Sync covers all that has been added.
// The caller must do so at each checkpoint.
func (c *Chain) Seal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seal()
}

func (c *Chain) seal() {
	if c.open != nil {
		c.store.enqueue(c.open)
		c.open = nil
	}
}

// Entries returns some entries in a row, starting at from. It returns none if it does not have that one.
func (c *Chain) Entries(from view.Seq) []kv.Entry {
	entries := c.blockFrom(from, 0)
	if len(entries) == 0 || entries[0].Seq > from {
		return nil
	}
	entries = entries[from-entries[0].Seq:]
	since := c.store.oldestShown()
	expired := slices.IndexFunc(entries, func(e kv.Entry) bool { return hasData(e) && e.Time < since })
	switch {
	case expired < 0:
		return entries
	case slices.ContainsFunc(entries[:expired], hasData):
		return entries[:expired:expired] // The next call judges that one.
	case c.hasCurrentBefore(entries[expired].Seq):
		return entries
	}
	return nil
}

func (c *Chain) isMisdated(seq view.Seq) bool {
	b, _ := c.find(seq, 0)
	return b.misdated
}

// isCurrent reports whether an entry has data, and a time that is within the retention and not in the future.
// No later entry has expired then, whatever its own time says: a clock that was behind has dated that.
func (s *Store) isCurrent(e kv.Entry) bool {
	return hasData(e) && e.Time >= s.oldestShown() && e.Time <= s.now()
}

// hasCurrentBefore reads no block as a rule, or else the one with the oldest entry that has not expired.
func (c *Chain) hasCurrentBefore(seq view.Seq) bool {
	since, now := c.store.oldestShown(), c.store.now()
	for next := view.Seq(0); ; {
		b, found := c.find(next, since)
		if !found || b.prev.Seq+1 >= seq {
			return false
		}
		if next = b.last + 1; b.misdated {
			continue
		} else if b.entries == nil && b.newest <= now {
			b.entries = c.store.files.read(&b)
		}
		if slices.ContainsFunc(b.entries, func(e kv.Entry) bool { return e.Seq < seq && c.store.isCurrent(e) }) {
			return true
		}
	}
}

// Oldest returns the position before the oldest entry from which the feed leads to the newest, if there is any.
// A reader that started before a gap which every member has would fall off there, and start over, for good.
func (c *Chain) Oldest(newest view.Seq) (oldest view.Position, ok bool) {
	since := c.store.oldestShown()
	for next := c.afterLastGap(newest); ; {
		entries := c.blockFrom(next, since)
		if len(entries) == 0 {
			return oldest, ok && next > newest
		}
		for _, e := range entries {
			if !ok || e.Seq != next {
				oldest = e.Prev()
			}
			if next, ok = e.Seq+1, !hasData(e) || e.Time >= since; ok && hasData(e) && !c.isMisdated(e.Seq) {
				return oldest, true
			}
		}
	}
}

// GiveUp makes a gap of the entry's block, if that is damaged. Until then Oldest passes over it, since another member may have it.
func (c *Chain) GiveUp(seq view.Seq) {
	b, found := c.find(seq, 0)
	if !found || b.entries != nil || b.prev.Seq >= seq {
		return
	}
	if _, err := c.store.files.tryRead(&b); errors.Is(err, disk.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.blocks = slices.DeleteFunc(c.blocks, func(other *block) bool { return other.place == b.place })
	}
}

func (c *Chain) afterLastGap(newest view.Seq) view.Seq {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range slices.Backward(c.blocks) {
		if b.last < newest {
			break
		}
		newest = min(newest, b.prev.Seq)
	}
	return newest + 1
}

// blockFrom returns the entries of the first readable block that reaches both the entry and the time.
func (c *Chain) blockFrom(seq view.Seq, since kv.Timestamp) []kv.Entry {
	for {
		b, found := c.find(seq, since)
		if !found || b.entries != nil {
			return slices.Clip(b.entries)
		}
		if entries := c.store.files.read(&b); entries != nil {
			return entries
		}
		seq = b.last + 1
	}
}

func (c *Chain) find(seq view.Seq, since kv.Timestamp) (_ block, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range c.blocks[search(c.blocks, seq):] {
		if b.newest >= since {
			return *b, true
		}
	}
	return block{}, false
}
