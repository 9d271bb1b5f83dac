package manager

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
)

// raftLogger passes the library's warnings on to slog. During an outage it repeats
// itself many times a second, so each message gets through only now and then.
func raftLogger(logger *slog.Logger) hclog.Logger {
	library := hclog.NewInterceptLogger(&hclog.LoggerOptions{Level: hclog.Off, Output: io.Discard})
	library.RegisterSink(&raftSink{logger: logger, last: map[string]time.Time{}})
	return library
}

type raftSink struct {
	logger *slog.Logger
	mu     sync.Mutex
	last   map[string]time.Time // by message; the library has a few dozen
}

func (s *raftSink) Accept(_ string, level hclog.Level, message string, args ...any) {
	if level < hclog.Warn || slices.Contains(args, any(errOvertaken)) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.last[message]) < 10*time.Second {
		return
	}
	s.last[message] = time.Now()
	var attrs []slog.Attr
	for i := 0; i+1 < len(args); i += 2 {
		attrs = append(attrs, slog.String(fmt.Sprint(args[i]), fmt.Sprint(args[i+1])))
	}
	s.logger.LogAttrs(context.Background(), slog.LevelWarn, "raft: "+message, attrs...)
}
