package operator

import (
	"bytes"
	"errors"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// Seeded is where a restored chain's log begins.
var Seeded = view.Position{Seq: 1}

// seed gives a node's empty replica a state that is sealed, and has nothing else. The manager then recovers
// the chain from that as from any disk (C3). It is older than every real one, so it can never win against one.
func seed(replica Replica, r Request) error {
	var stream bytes.Buffer
	out, err := snapshot.NewWriter(&stream, snapshot.Header{Chain: r.Chain, Position: Seeded})
	if err == nil {
		err = errors.Join(out.Chunk(kv.RestoreStep(kv.Restoration{Backup: r.Backup}, nil)), out.Finish())
	}
	if err != nil {
		return err
	}
	return replica.Seed(&stream)
}
