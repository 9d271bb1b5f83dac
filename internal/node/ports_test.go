package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestClientsAreRefusedWhileTheStoreOpens(t *testing.T) {
	id := os.Getpid()
	addr := fmt.Sprintf("127.%d.%d.%d:7900", 128+id>>16&63, id>>8&255, id&255) // No other process has it.
	errEnough := errors.New("the test has seen enough")
	dial := sync.OnceValue(func() error {
		for _, port := range []view.Port{view.HeadPort, view.ReplicaPort} {
			conn, err := net.Dial("tcp", port.At(addr))
			if err == nil {
				conn.Close()
			}
			if !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("a client of %s got %v", port.At(addr), err)
			}
		}
		return errEnough
	})
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error { return dial() }))
	err := Run(t.Context(), Options{Listen: addr, Dir: t.TempDir(), FS: disk, CacheBytes: 32 << 20, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler)})
	if !errors.Is(err, errEnough) {
		t.Errorf("the node ended with %v", err)
	}
}
