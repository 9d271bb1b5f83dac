package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
)

// pass names every key that may differ between the two sides: first all that the source has, and then the ledger's
// others, which the source has lost.
type pass struct {
	id      uint64
	ledger  *ledger
	cursors map[*shard]uint64 // of the scans that have not ended
	row     []byte            // of the ledger, and nil after its last
	scanned int64
}

func newPass(src *source, l *ledger) *pass {
	p := &pass{id: rand.Uint64(), ledger: l, cursors: map[*shard]uint64{}, row: row(rowRecord, "")}
	for _, s := range src.shards {
		p.cursors[s] = 0
	}
	return p
}

func (p *pass) isOver() bool { return p.row == nil }

// next returns about so many more keys, or fewer.
func (p *pass) next(ctx context.Context, count int) (keys []string, err error) {
	if len(p.cursors) == 0 && !p.isOver() {
		keys, p.row, err = p.ledger.unvisited(p.id, p.row)
		return keys, err
	}
	for len(p.cursors) > 0 && len(keys) < count {
		for s, cursor := range p.cursors {
			page, next, err := s.scanKeys(ctx, cursor)
			if err != nil {
				return nil, fmt.Errorf("scanning %s: %w", s.addr, err)
			}
			keys, p.cursors[s] = append(keys, page...), next
			if next == 0 {
				delete(p.cursors, s)
			}
		}
	}
	p.scanned += int64(len(keys))
	return keys, nil
}
