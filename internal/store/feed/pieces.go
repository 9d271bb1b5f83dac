package feed

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Copies come one chain after another, so the order of their files is not that of their entries' ages. Each is
// therefore cut into pieces with a pair of files of their own, and a feed that is too large loses the oldest piece first.

const (
	// piecesKept is how many a full feed has, if it is all copies.
	piecesKept = 1024
	// maxPieceBytes bounds what a copy holds in memory.
	maxPieceBytes = 8 << 20
)

func (l Limits) pieceBytes() int { return int(min(max(l.Bytes/piecesKept, blockBytes), maxPieceBytes)) }

// writePiece writes blocks of a copy, and keeps the feed within its limits.
func (s *Store) writePiece(blocks []*block) {
	if len(blocks) == 0 {
		return
	}
	defer s.Trim()
	s.writing.Lock()
	defer s.writing.Unlock()
	for _, b := range blocks {
		b.made = 1
		for _, e := range b.entries {
			if len(e.Effects) > 0 { // A view's marker has no date that can be trusted.
				b.made = max(b.made, e.Time)
			}
		}
	}
	s.opts.Check(s.files.finish())
	for len(blocks) > 0 {
		places, err := s.files.write(blocks)
		s.opts.Check(err)
		for i, at := range places {
			blocks[i].entries, blocks[i].place = nil, at
		}
		blocks = blocks[len(places):]
	}
	s.opts.Check(s.files.finish())
}

// contents is what decides when a pair goes for lack of room.
type contents struct {
	chains map[view.ChainID]bool
	newest kv.Timestamp
	piece  bool
}

// add takes the date of the block's label.
func (c *contents) add(b *block, date kv.Timestamp) {
	if c.chains == nil {
		c.chains = map[view.ChainID]bool{}
	}
	c.chains[b.chain], c.piece = true, b.made != 0
	if c.piece {
		date = b.made
	}
	c.newest = max(c.newest, date)
}

// firstToGo returns the index of the first pair, or of a piece that ends earlier. No chain loses an entry before an older one.
func (f *files) firstToGo() (oldest int) {
	seen := map[view.ChainID]bool{}
	for i, pair := range f.all {
		for id := range pair.chains {
			if pair.piece && !seen[id] && pair.newest < f.all[oldest].newest {
				oldest = i
			}
			seen[id] = true
		}
	}
	return oldest
}
