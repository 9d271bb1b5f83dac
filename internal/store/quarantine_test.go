package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestACrashAtAnyStepOfSettingAsideLeavesAllOrNothing(t *testing.T) {
	for _, ownDisk := range []bool{false, true} {
		disk := vfs.NewCrashableMem()
		s := open(t, testOptions(disk))
		must(t, s.Claim("blue", "n1"))
		s.commit(1, entry(1, put("dtables", "", noise(1, 5000))))
		must(t, s.flush())
		s.commit(1, entry(2, put("dlog", "", []byte("logged"))))
		must(t, s.Close())

		var crashes []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 2))
		must(t, Quarantine(testOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpFileSync {
				for _, kept := range []int{0, 100} {
					crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
				}
			}
			if ownDisk && op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, leavingDir) {
				ownDisk = false
				return syscall.EXDEV
			}
			return nil
		})))))

		for step, crashed := range append(crashes, disk) {
			opts := testOptions(crashed)
			s, err := tryOpen(t, opts)
			if errors.Is(err, ErrDamaged) { // as a node does
				must(t, Quarantine(opts))
				s, err = tryOpen(t, opts)
			}
			must(t, err)
			if cluster, node := s.Identity(); cluster != "blue" || node != "n1" {
				t.Errorf("after crash %d, it is %s of %s", step, node, cluster)
			}
			if len(s.Chains()) == 0 {
				wantError(t, s.Purge(t.Context()), "has data that was set aside")
			} else if s.get(1, "dtables", "") != string(noise(1, 5000)) || s.get(1, "dlog", "") != "logged" {
				t.Errorf("after crash %d, it opens with part of its data", step)
			}
			must(t, s.Close())
			if len(filesWith(t, crashed, opts.Dir, string(noise(1, 5000)))) == 0 {
				t.Errorf("after crash %d, the data is nowhere", step)
			}
		}
	}
}
