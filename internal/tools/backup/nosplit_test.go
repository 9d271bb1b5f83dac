package backup_test

import (
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// expectNoSplits is for a cluster whose restore has been interrupted. A split would wait for that, and keep it from being run again.
func expectNoSplits(t *testing.T, s *shop) {
	ctx := clustertest.Context(t)
	status, err := s.Await(ctx, func(status *control.Status) bool {
		return status.Leader != "" && slices.ContainsFunc(status.Chains, func(c control.ChainStatus) bool { return c.Health == "restoring" })
	})
	must(t, err)
	expectError(t, s.Admin().Configure(ctx, control.SettingsRequest{Chains: new(len(status.Chains) + 1)}), "being restored")
	expectError(t, s.Admin().Split(ctx, control.SplitRequest{Chain: 0, At: 1}), "being restored")
}
