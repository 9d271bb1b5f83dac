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
// files.go has the format, age.go when entries expire, linger.go which are served a moment longer,
// values.go how large values are shared with the store, and copy.go how a new replica gets the entries from before its time.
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
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Limits say what is kept. An entry goes after Retention of running time, or sooner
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
	// quickestTrims is the least time between them, however short the retention is.
	quickestTrims = 250 * time.Millisecond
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
	// ranBefore is the node's running time when the store was opened.
	ranBefore time.Duration
	opened    time.Time
	// unaged says that no running time was on record then, so that the folder is new or from a release of format 8.
	unaged bool

	// writing is held during I/O on the files. It comes before mu.
	writing sync.Mutex
	files   files
	found   []*block      // by Open, until Start
	savedAt time.Duration // the running time when the ages were last saved

	mu     sync.Mutex
	chains map[view.ChainID]*Chain
	queue  []*block // to be written, in order
}

// Open opens the folder, or creates it. Only Sync and Close may come before Start.
func Open(opts Options) (*Store, error) {
	s := &Store{opts: opts, opened: time.Now(), wake: wait.NewSignal(), stop: func() {}, files: files{opts: opts}, chains: map[view.ChainID]*Chain{}}
	err := s.files.open(func(b *block) { s.found = append(s.found, b) })
	s.loadAges()
	s.files.lostUpTo.Store(int64(s.ranBefore))
	if len(s.files.all) > 0 { // Only the end of the oldest file is known.
		s.files.lostUpTo.Store(int64(s.files.all[0].stored))
	}
	return s, err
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
		c.blocks = slices.DeleteFunc(c.blocks, func(b *block) bool { return c.hasExpired(view.Position{View: b.lastView, Seq: b.last}) })
		c.expireByLog()
		c.expireByNode(s.ranBefore)
		c.expireByDates()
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

// Reach returns the running time for which the node has kept every entry, and whether the limit on size has made that less than the retention.
func (s *Store) Reach() (reach time.Duration, cutShort bool) {
	reach = max(0, min(s.opts.Retention, s.running()-time.Duration(s.files.lostUpTo.Load())))
	return reach, reach < s.opts.Retention && s.files.cutShort.Load()
}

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

func (o Options) trimEvery() time.Duration { return min(max(o.grain(), quickestTrims), time.Second) }

func (s *Store) run(ctx context.Context) {
	for s.wake.Wait(ctx, s.opts.trimEvery()) {
		s.Trim()
	}
}

// Trim writes the sealed blocks, and removes what is over the limits.
func (s *Store) Trim() {
	s.writing.Lock()
	defer s.writing.Unlock()
	now := s.running()
	for _, c := range s.allChains() {
		c.mu.Lock()
		c.expireByNode(now)
		c.mu.Unlock()
	}
	s.writeQueue()
	s.saveAges(now)
	// A file must not go before its entries' expiry is saved, or a replay would bring them back.
	since := s.savedAt - s.opts.Retention
	s.loadLingering(since)
	removed, err := s.files.trim(since, s.firstFileInUse())
	if s.opts.Check(err); !removed {
		return
	}
	for _, c := range s.allChains() {
		c.mu.Lock()
		c.blocks = slices.DeleteFunc(c.blocks, func(b *block) bool { return b.entries == nil && !s.files.has(b.place.file) })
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
	// The fields that adding an entry changes come first: see Chain.Prefetch.
	entries  []kv.Entry // until it has been written, or once it lingers with no file; they are only ever appended to
	bytes    int        // of those
	last     view.Seq
	lastView view.Number
	// stored is the node's running time when the last entry was added.
	stored time.Duration
	// ran is the chain's running time that the last entry logs, if it does. Such an entry ends its block.
	ran time.Duration

	chain      view.ChainID
	generation uint64 // see disk.Checkpoint
	prev       view.Position
	// dated is the time of day that stored stands for, in a block that was found with no stamp.
	dated kv.Timestamp
	// made is the date of its newest entry, in a block of a copy. Otherwise it is 0.
	made kv.Timestamp
	// mayLinger says that this process has applied the block's entries, so that it knows their age.
	mayLinger bool

	refs  []reference // for the entries' values that are blob.Wanted, in order; none in a Copy
	place place       // once it has been written
}

func (b *block) add(e kv.Entry, now time.Duration) {
	if len(b.entries) == 0 {
		b.prev = e.Prev()
	}
	b.entries, b.bytes = append(b.entries, e), b.bytes+e.Size()
	b.last, b.lastView, b.stored, b.ran = e.Seq, e.View, now, kv.RunningTimeIn(e.Effects)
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

	// mu guards all but store and id, and is never held during I/O. What Add needs lies in one line of memory with it.
	mu        sync.Mutex
	open      *block        // the last of the blocks, if it takes more entries
	openSince time.Duration // the node's running time at its first entry
	next      *kv.Entry     // the open block's next place, if it has one, so that Prefetch need not wait for the block
	expired   view.Position // the last entry that has

	id         view.ChainID
	generation uint64
	blocks     []*block // in order, perhaps with gaps
	lingering  []*block // the last that have expired, in order
	lastCount  int      // of the entries in the block before the open one
}

// Prefetch asks for the memory that Add will need.
func (c *Chain) Prefetch() {
	if c.mu.TryLock() {
		if c.open != nil {
			prefetch.Bytes(unsafe.Slice((*byte)(unsafe.Pointer(c.open)), unsafe.Offsetof(c.open.chain)))
			prefetch.Value(c.next)
		}
		c.mu.Unlock()
	}
}

// Add takes the entry that is being applied, with a reference for each value that
// is blob.Wanted. It keeps the entry's Effects, and does no I/O.
func (c *Chain) Add(e kv.Entry, refs []blob.Ref) {
	if c.store.opts.Retention == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hasExpired(e.Position) {
		return
	}
	now := c.store.running()
	if now-c.openSince > c.store.opts.grain() {
		c.seal()
	}
	if c.open == nil {
		c.open = &block{chain: c.id, generation: c.generation, mayLinger: true, entries: make([]kv.Entry, 0, max(usualEntries, c.lastCount+c.lastCount/8))}
		c.blocks, c.openSince = append(c.blocks, c.open), now
	}
	for _, ref := range refs {
		c.open.refs = append(c.open.refs, reference{e.Seq, ref})
	}
	c.open.add(e, now)
	c.next = nil
	if room := c.open.entries[len(c.open.entries):]; cap(room) > 0 {
		c.next = &room[:1][0]
	}
	if c.open.ran > 0 {
		c.seal()
		c.expireByLog()
	} else if c.open.bytes >= blockBytes {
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
		c.lastCount = len(c.open.entries)
		c.store.enqueue(c.open)
		c.open, c.next = nil, nil
	}
}

// Entries returns some entries in a row, starting at from. It returns none if it does not have that one.
func (c *Chain) Entries(from view.Seq) []kv.Entry {
	entries := c.blockFrom(from)
	if len(entries) == 0 || entries[0].Seq > from {
		return nil
	}
	return entries[from-entries[0].Seq:]
}

// Oldest returns the position before the oldest entry from which the feed leads to the newest, if there is any.
// A reader that started before a gap which every member has would fall off there, and start over, for good.
func (c *Chain) Oldest(newest view.Seq) (oldest view.Position, ok bool) {
	if entries := c.blockFrom(c.afterLastGap(newest)); len(entries) > 0 {
		return entries[0].Prev(), true
	}
	return oldest, false
}

// ReachesBackTo reports whether the feed leads from this entry to the newest. Unlike Oldest it reads no block, and so counts damaged ones too.
func (c *Chain) ReachesBackTo(seq, newest view.Seq) bool {
	first, found := c.find(c.afterLastGap(newest))
	return found && first.prev.Seq < seq
}

// GiveUp makes a gap of the entry's block, if that is damaged. Until then Oldest passes over it, since another member may have it.
func (c *Chain) GiveUp(seq view.Seq) {
	b, found := c.find(seq)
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

// blockFrom returns the entries of the first readable block that reaches the entry.
func (c *Chain) blockFrom(seq view.Seq) []kv.Entry {
	for {
		b, found := c.find(seq)
		if !found || b.entries != nil {
			return slices.Clip(b.entries)
		}
		if entries := c.unexpired(c.store.files.read(&b)); len(entries) > 0 {
			return entries
		}
		seq = b.last + 1
	}
}

// unexpired is for the blocks of a release of format 8, which may have expired in part.
func (c *Chain) unexpired(entries []kv.Entry) []kv.Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(entries) > 0 && c.hasExpired(entries[0].Position) {
		entries = entries[1:]
	}
	return entries
}

func (c *Chain) find(seq view.Seq) (_ block, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := search(c.blocks, seq); i < len(c.blocks) {
		return *c.blocks[i], true
	}
	return block{}, false
}
