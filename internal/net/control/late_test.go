package control

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// A2: a replica that waits for the disk holds up the node's next report, but not its word that it is late.
func TestLatenessIsToldWhileAReportHangs(t *testing.T) {
	hub, addr := newTestHub(t, nil)
	var reports atomic.Int32
	release := make(chan struct{})
	session := NewSession(SessionOptions{Managers: []string{addr}, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler),
		OnMap: func(*view.Map) error { return nil },
		Report: func() view.NodeReport {
			report := nodeAt("a:1")
			if report.Stalls = uint64(reports.Add(1)); report.Stalls > 1 {
				<-release
			}
			report.Replicas = []view.Report{{Chain: 7}}
			return report
		}})
	go session.Run(t.Context())
	hears := func(cause view.Cause, fresh bool) func() bool {
		return func() bool {
			return slices.ContainsFunc(hub.Heard(), func(h Heard) bool {
				return h.Report.Late.Cause == cause && len(h.Report.Replicas) == 1 && h.Report.Stalls > 1 == fresh
			})
		}
	}
	eventually(t, "the first report", hears("", false))
	session.Changed()
	eventually(t, "the second report hangs", func() bool { return reports.Load() > 1 })
	session.SetLate(view.Lateness{Cause: view.StalledDisk})
	eventually(t, "the word comes with the first report", hears(view.StalledDisk, false))
	close(release)
	eventually(t, "a report that was begun earlier has the word too", hears(view.StalledDisk, true))
	session.SetLate(view.Lateness{})
	eventually(t, "the word is taken back", hears("", true))
}
