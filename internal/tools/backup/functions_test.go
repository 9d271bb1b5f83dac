package backup_test

import (
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// B4
//
//ci:long
func TestARestoreKeepsTheFunctionsThatOtherChainsRun(t *testing.T) {
	s := startInPairs(t, 2)
	expectVersion := func(want int64) {
		t.Helper()
		reply, err := s.store.FCallRO(clustertest.Context(t), "version", []string{anns})
		must(t, err)
		if got := reply.Int(); got != want {
			t.Errorf("version %d runs, and not %d", got, want)
		}
	}
	load := func(version int64) {
		source := fmt.Sprintf("#!lua name=shop\nredis.register_function{function_name='version', callback=function() return %d end, flags={'no-writes'}}", version)
		must(t, s.store.LoadFunctions(clustertest.Context(t), source))
		expectVersion(version)
	}
	s.awaitOwnNodes()
	load(1)
	dir := s.backUp()
	load(2)
	s.loseOnly(0)
	s.expectOutput(nil, "restore", dir, "--chain=0")
	expectVersion(2)
}
