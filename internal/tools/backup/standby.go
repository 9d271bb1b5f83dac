package backup

import (
	"context"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// The head may fail as well as the command. So the members that would succeed it are given a large
// tag's rows too, and one that becomes the head of a chain that is sealed for them finishes the restore.

const standbys = 2

// standBy is the command's side. The restore works without them, so it takes no notice of a failure.
func (c *cluster) standBy(ctx context.Context, r request, chunks []kv.Batch, tombstone kv.Batch) {
	members := c.chain(r.Chain).Members
	for i := 1; i <= standbys && i < len(members); i++ {
		c.talk(ctx, members[i], func(l link) error {
			err := stageChunks(l, r, chunks, func(uint64) {})
			if err == nil {
				r.Action, r.Chunk = actStandBy, uint64(len(chunks))
				_, err = l.call(r, tombstone)
			}
			return err
		})
	}
}
