package node

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/durable"
)

const lastBackupFile = "last-backup"

// lastBackup is when a command last told this node of a backup or a cut that it had stored. Only people act on it.
// It is kept in a file, or a rolling restart would make a cluster with nightly backups seem never to have had one.
type lastBackup struct {
	at atomic.Int64 // in seconds since 1970, or 0

	mu     sync.Mutex
	stored time.Time
}

func (l *lastBackup) load(dir string) {
	text, _ := os.ReadFile(filepath.Join(dir, lastBackupFile))
	at, _ := strconv.ParseUint(string(text), 10, 40)
	l.at.Store(int64(at))
}

// note writes the file at most once a minute, however often an archive cuts.
func (l *lastBackup) note(dir string, now time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at.Store(now.Unix())
	if now.Sub(l.stored) < time.Minute {
		return nil
	}
	l.stored = now
	return durable.ReplaceFile(filepath.Join(dir, lastBackupFile), strconv.AppendInt(nil, now.Unix(), 10))
}
