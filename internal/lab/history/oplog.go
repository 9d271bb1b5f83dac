package history

import (
	"iter"
	"slices"
)

const opsPerBlock = 1 << 12

// opLog never moves an op. Growing one slice of a million stops the whole process for up to a second, which its clients would blame on the cluster.
type opLog [][]Op

func (l *opLog) add(op Op) {
	if len(*l) == 0 || len((*l)[len(*l)-1]) == opsPerBlock {
		*l = append(*l, make([]Op, 0, opsPerBlock))
	}
	last := &(*l)[len(*l)-1]
	*last = append(*last, op)
}

// after yields the ops so far, from the first block that ends after a time. More may be added meanwhile.
func (l *opLog) after(t Time) iter.Seq[*Op] {
	blocks := slices.Clone(*l)
	for len(blocks) > 0 && blocks[0][len(blocks[0])-1].Return <= t {
		blocks = blocks[1:]
	}
	return func(yield func(*Op) bool) {
		for _, block := range blocks {
			for i := range block {
				if !yield(&block[i]) {
					return
				}
			}
		}
	}
}
