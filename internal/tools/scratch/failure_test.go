package scratch

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAFullDiskIsAnError(t *testing.T) {
	for _, logged := range []bool{true, false} {
		t.Run(fmt.Sprint("logged ", logged), func(t *testing.T) {
			var full atomic.Bool
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			}))
			table, err := open(disk, "table", logged)
			if err != nil {
				t.Fatal(err)
			}
			full.Store(true)
			value := make([]byte, 1<<20)
			rand.Read(value)
			for i := 0; i < 200 && err == nil; i++ {
				err = table.Set([]byte{byte(i)}, value, pebble.NoSync)
			}
			for _, err := range []error{err, table.Close()} {
				if !errors.Is(err, ErrFailed) || !errors.Is(err, syscall.ENOSPC) {
					t.Errorf("got %v", err)
				}
			}
		})
	}
}
