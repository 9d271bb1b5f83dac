package backup

import (
	"bytes"
	"errors"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

func TestASnapshotGoesOnAfterAChunkThatIsLeftOutWhole(t *testing.T) {
	var moved, receipts kv.Batch
	moved.Add(kv.Op{Kind: kv.Put, Key: []byte("moved")})
	receipts.Add(kv.Op{Kind: kv.Put, Key: []byte("receipt")})
	var sent, stored bytes.Buffer
	out, err := snapshot.NewWriter(&sent, snapshot.Header{})
	if err := errors.Join(err, out.Chunk(moved), out.Chunk(receipts), out.Finish()); err != nil {
		t.Fatal(err)
	}
	in, err := snapshot.NewReader(&sent, 0)
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{rate: rate.NewLimiter(rate.Inf, 0)}
	copied := c.copyStream(t.Context(), &stored, in, func(rows kv.Batch) kv.Batch { return bytes.TrimPrefix(rows, moved) })

	var got kv.Batch
	_, err = snapshot.Scan(&stored, 0, func(rows kv.Batch) error {
		got = append(got, rows...)
		return nil
	})
	if err := errors.Join(copied, err); err != nil || !bytes.Equal(got, receipts) {
		t.Errorf("the backup has %q, and %d bytes after its end: %v", got, stored.Len(), err)
	}
}
