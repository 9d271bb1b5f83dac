package test

import (
	"context"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
)

// For all that such managers can tell, the four have gone on without the fifth, in a view that the copies lack.
func TestManagersOnRestoredFoldersLetNoLoneMemberTakeOver(t *testing.T) {
	t.Parallel()
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 1}})}
	awaitWhole(t, f.Cluster)
	f.set("old")
	lone, away := f.Nodes()[0], f.Nodes()[1:]
	kill(f.Managers()...)
	kill(away...)
	for _, m := range f.Managers() {
		restore, err := m.SaveDisk()
		must(t, err)
		must(t, restore())
	}
	startEach(t, f.Managers()...)

	awaitAdvice(t, f.Cluster, "the rest cannot take over")
	node := direct(f.Cluster, lone)
	defer node.Close()
	if value, err := node.Get(t.Context(), forgottenKey).Result(); err == nil {
		t.Fatalf("the lone member answers %q", value)
	}
	for _, n := range away {
		eventually(t, func(ctx context.Context) error { return f.Admin().Lost(ctx, n.Name) })
	}
	f.set("new")
}
