package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/durable"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

const (
	historyFile = "history.json"
	// historyGap is the least time between two writes of that file.
	historyGap = 250 * time.Millisecond
)

// load reads what an earlier run kept in a file, or returns nil. A damaged file counts
// as none: it is replaced with the first map, and every other node has a copy.
func load[T any](dir, file string) (*T, error) {
	if dir == "" {
		return nil, nil
	}
	data, err := os.ReadFile(filepath.Join(dir, file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	kept := new(T)
	if durable.CheckSeal(data) != nil || json.Unmarshal(data, kept) != nil {
		return nil, nil
	}
	return kept, nil
}

// follow reports whether the node may act on a map with this history (M4).
func (s *Session) follow(sent view.History) bool {
	next, ok := cmp.Or(s.history, &sent).Follow(sent)
	if !ok {
		s.options.Logger.Error("ignoring a map from managers that have forgotten what this node knows; see `picket status`", "version", sent.Version)
		return false
	}
	s.history = &next
	s.followed.Wake()
	return true
}

// keepHistory writes the history to disk as it grows. No failover waits for that,
// since a view that has opened meanwhile is on disk already, in its members' logs.
func (s *Session) keepHistory(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.followed:
		}
		s.mu.Lock()
		history := s.history
		s.mu.Unlock()
		if s.options.Dir != "" {
			if err := durable.ReplaceFile(filepath.Join(s.options.Dir, historyFile), durable.Seal(encodeLine(history))); err != nil {
				return fmt.Errorf("storing the map's history: %w", err)
			}
		}
		wait.Sleep(ctx, historyGap)
	}
}
