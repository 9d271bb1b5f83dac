package operator

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store"
)

// emptyLearner is a replica whose first copy has yet to arrive.
type emptyLearner struct{ Replica }

func (emptyLearner) Status() chain.Status { return chain.Status{Role: chain.Learner} }

type quietDisk struct{}

func (quietDisk) Synced(view.ChainID, uint64) {}
func (quietDisk) Failed(err error)            { panic(err) }

func TestAPurgeDoesNotPassOverACopyThatIsComing(t *testing.T) {
	disk, err := store.Open(store.Options{Dir: "node", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler), Events: quietDisk{}})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	conn, command := net.Pipe()
	defer conn.Close()
	go io.Copy(io.Discard, command)
	succeeds := func(patience time.Duration, replica Replica) bool {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := purge(ctx, conn, disk, func(view.ChainID) Replica { return replica })
		return err == nil
	}
	if succeeds(time.Second, emptyLearner{}) {
		t.Error("it passed over a learner")
	}

	var stream bytes.Buffer
	if err := disk.Chain(1).WriteSnapshot(&stream); err != nil {
		t.Fatal(err)
	}
	received, err := disk.Chain(1).ReceiveSnapshot(&stream, nil)
	if err != nil {
		t.Fatal(err)
	}
	if succeeds(time.Second, nil) {
		t.Error("it passed over a snapshot that may yet be installed")
	}
	if received.Discard(); !succeeds(time.Minute, nil) {
		t.Error("it failed with no copy under way")
	}
}
