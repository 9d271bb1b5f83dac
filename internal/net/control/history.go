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

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/sys/wait"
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

// keepHistory writes the history to disk as it grows. Only a bar or a notice waits for that,
// since a view that has opened meanwhile is on disk already, in its members' logs.
func (s *Session) keepHistory(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.followed:
		}
		if err := s.saveHistory(); err != nil {
			return err
		}
		wait.Sleep(ctx, historyGap)
	}
}

// remember returns once the history on disk has reached this one, though its map may not have come.
// The zero History is that of an earlier release.
func (s *Session) remember(sent view.History) error {
	s.mu.Lock()
	if s.history != nil && sent.Ahead(*s.history) {
		s.follow(sent)
	}
	s.mu.Unlock()
	if sent.Version <= s.savedVersion.Load() {
		return nil
	}
	return s.saveHistory()
}

// takeNotice reports whether the history on disk has reached this one, and has not forked from it (M11).
func (s *Session) takeNotice(sent view.History) bool {
	s.mu.Lock()
	follows := s.history != nil && s.history.Cluster == sent.Cluster && s.follow(sent)
	s.mu.Unlock()
	return follows && s.remember(sent) == nil
}

func (s *Session) saveHistory() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	history := s.history
	s.mu.Unlock()
	if s.options.Dir == "" || history == nil || history.Version == s.savedVersion.Load() {
		return nil
	}
	if err := durable.ReplaceFile(filepath.Join(s.options.Dir, historyFile), durable.Seal(encodeLine(history))); err != nil {
		return fmt.Errorf("storing the map's history: %w", err)
	}
	s.savedVersion.Store(history.Version)
	return nil
}
