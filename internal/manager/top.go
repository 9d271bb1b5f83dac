package manager

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/top"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

const (
	// topTimeout leaves time for the answer within a call of the admin API.
	topTimeout = 1500 * time.Millisecond
	// topAtOnce bounds the handshakes that could keep a manager from its own work.
	topAtOnce = 64
	// A report serves all who ask for a second, and longer in a large cluster, so that watching costs the same at any size.
	topKept, topKeptPerNode = time.Second, 20 * time.Millisecond
	// maxTopBytes is far above a node's report.
	maxTopBytes = 8 << 20
)

// lastTop is the latest report. The nodes are asked only while somebody watches, so this adds nothing to their own reports.
type lastTop struct {
	mu     sync.Mutex
	report top.Report
	good   time.Time
}

// busiest asks every node. Any manager can, with a leader or without.
func (m *manager) busiest(ctx context.Context, _ struct{}) (top.Report, error) {
	if err := m.ready(); err != nil {
		return top.Report{}, err
	}
	cluster := m.machine.state().Plan
	last := &m.lastTop
	last.mu.Lock()
	defer last.mu.Unlock()
	if time.Now().Before(last.good) {
		return last.report, nil
	}

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), topTimeout) // Others will share the report.
	defer cancel()
	mesh := peer.NewMesh(ctx, peer.Options{Network: m.Network, Cluster: cluster.Settings.Cluster, Lookup: m.locate})
	var tally top.Tally
	var silent []string
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(topAtOnce)
	for name, node := range cluster.Nodes {
		if node.Lost {
			continue
		}
		asking.Go(func() error {
			report, err := askBusiest(ctx, mesh, name)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				tally.Merge(report)
			} else {
				silent = append(silent, name)
			}
			return nil
		})
	}
	asking.Wait()
	const rows = 10
	last.report = tally.Report(rows)
	last.report.Silent = slices.Sorted(slices.Values(silent))
	last.good = time.Now().Add(max(topKept, topKeptPerNode*time.Duration(len(cluster.Nodes))))
	return last.report, nil
}

func askBusiest(ctx context.Context, mesh *peer.Mesh, node string) (report top.Report, err error) {
	conn, err := mesh.Dial(ctx, node, transport.Top)
	if err != nil {
		return report, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	err = json.NewDecoder(io.LimitReader(conn, maxTopBytes)).Decode(&report)
	return report, err
}

func (m *manager) serveBusiest(w http.ResponseWriter, r *http.Request) {
	report, err := m.busiest(r.Context(), struct{}{})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(w, report)
}
