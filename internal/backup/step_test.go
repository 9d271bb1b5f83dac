package backup

import (
	"bytes"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
)

func TestALoneHeadsClockIsOutvoted(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond)
	const year = 365 * 24 * time.Hour
	for _, off := range [][3]time.Duration{{}, {year, 0, 0}, {-year, 0, 0}, {0, year, 0}, {0, 0, -year}} { // the head, the command, a manager
		state := kv.NewMemory()
		state.Apply(kv.RestoreStep(kv.Restoration{Backup: "b"}, nil))
		last := &step{request: request{Action: actFill, Backup: "b", Last: true, AfterLoss: true, Clocks: []time.Time{now.Add(off[1]), now.Add(off[2])}}}
		effects, err := last.fill(state, kv.Turn{Time: kv.Timestamp(now.Add(off[0]).UnixMilli())})
		if state.Apply(effects); err != nil || !command.Horizon(state).Equal(now) {
			t.Errorf("with clocks that are off by %v, the horizon is off by %v (%v)", off, command.Horizon(state).Sub(now), err)
		}
	}
}

func TestACallerCannotPassAnActionOffAsAScrub(t *testing.T) {
	conn, other := net.Pipe()
	defer conn.Close()
	defer other.Close()
	for act := range audited {
		var log bytes.Buffer
		if audit(slog.New(slog.NewTextHandler(&log, nil)), conn, request{Action: act, Scrub: true}); (log.Len() == 0) != (act == actDigest) {
			t.Errorf("%s is logged as %q", act, &log)
		}
	}
}
