package engine

import (
	"bytes"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/record"
)

// The store's own tests never walk records backwards, which is when Pebble calls MergeNewer.
func TestTheNewerRecordWinsInEitherOrder(t *testing.T) {
	older, newer := record.NewWhole(nil).Add(nil, []byte("old")), record.NewWhole(nil).Add(nil, []byte("new"))
	forwards, _ := newMerger(nil, newer)
	forwards.MergeOlder(older)
	backwards, _ := newMerger(nil, older)
	backwards.MergeNewer(newer)
	first, _, _ := forwards.Finish(true)
	second, _, _ := backwards.Finish(true)
	if !bytes.Equal(first, newer) || !bytes.Equal(second, newer) {
		t.Fatalf("got %q and %q", first, second)
	}
}
