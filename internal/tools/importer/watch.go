package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"
)

// watch hears the name of every key that changes in the source. It uses what Redis has for clients' caches, CLIENT TRACKING
// with BCAST, which needs no setting changed and no administrator's command.
type watch struct {
	// No connection is ever made anew, so one that answers has missed nothing.
	conns   map[*shard]rueidis.DedicatedClient
	closers []func()
	flushed atomic.Bool
	heard
}

// heard gathers the names of keys that have changed.
type heard struct {
	mu      sync.Mutex
	changed map[string]struct{}
	bytes   int
	missed  error
}

// maxChangedBytes bounds the names that wait. Beyond it they are dropped, and all keys are compared again.
const maxChangedBytes, nameOverhead = 256 << 20, 64

var errTooMany = errors.New("more keys have changed than this command can keep in memory")

// startWatch also has every later read of the source check that the watch is unbroken.
func startWatch(ctx context.Context, src *source) (*watch, error) {
	w := &watch{conns: map[*shard]rueidis.DedicatedClient{}, heard: heard{changed: map[string]struct{}{}}}
	for _, s := range src.shards {
		if err := w.add(ctx, s); err != nil {
			w.close()
			return nil, fmt.Errorf("asking %s for its changes, with HELLO 3 and CLIENT TRACKING: %w", s.addr, err)
		}
	}
	return w, nil
}

func (w *watch) add(ctx context.Context, s *shard) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	options := s.options
	options.AlwaysRESP2 = false
	pool, err := rueidis.NewClient(options)
	if err != nil {
		return err
	}
	conn, _ := pool.Dedicate()
	w.conns[s], s.watch = conn, w
	w.closers = append(w.closers, conn.Close, pool.Close)
	conn.SetOnInvalidations(w.hear)
	// The library would silently do without RESP3, and Redis would then accept the tracking and send nothing.
	replies := conn.DoMulti(ctx, conn.B().Arbitrary("HELLO", "3").Build(),
		conn.B().Arbitrary("CLIENT", "TRACKING", "ON", "BCAST").Build(), conn.B().Arbitrary("INFO", "server").Build())
	info, err := parseInfo(replies[2])
	if err := cmp.Or(replies[0].Error(), replies[1].Error(), err); err != nil {
		return err
	} else if info["run_id"] != s.runID {
		return errSourceChanged
	}
	return nil
}

func (w *watch) hear(keys []rueidis.RedisMessage) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if keys == nil {
		w.flushed.Store(true)
	}
	for _, message := range keys {
		key, _ := message.ToString()
		w.note(key)
	}
}

// note needs the lock.
func (h *heard) note(key string) {
	if _, known := h.changed[key]; known || h.missed != nil {
		return
	}
	h.changed[key] = struct{}{}
	h.bytes += len(key) + nameOverhead
	if h.bytes > maxChangedBytes {
		h.missed = errTooMany
	}
}

func (h *heard) drain() (changed map[string]struct{}, missed error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	changed, h.changed, h.bytes = h.changed, map[string]struct{}{}, 0
	return changed, h.missed
}

// check fails if a master has been emptied before the call, or if that could have gone unheard.
func (w *watch) check(ctx context.Context, s *shard) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := w.conns[s].Do(ctx, w.conns[s].B().Ping().Build()).Error(); err != nil {
		return fmt.Errorf("the connection to %s broke: %w", s.addr, err)
	} else if w.flushed.Load() {
		return errSourceChanged
	}
	return nil
}

// take returns the keys that have changed since the last call. Those include every write that was acknowledged before this one.
// After errTooMany, the watch goes on from that call.
func (w *watch) take(ctx context.Context) (map[string]struct{}, error) {
	var group errgroup.Group
	for s := range w.conns {
		// Redis sends the names at the end of a turn of its loop, so they may follow the reply to the first PING, but not to the second.
		group.Go(func() error { return cmp.Or(w.check(ctx, s), w.check(ctx, s)) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	changed, missed := w.drain()
	if missed != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.missed = nil
	}
	return changed, missed
}

func (w *watch) close() {
	for _, closeOne := range w.closers {
		closeOne()
	}
}
