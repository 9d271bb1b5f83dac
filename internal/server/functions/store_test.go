package functions

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// flakyHome delays and loses both requests and replies. A write whose caller has given up may land much later.
type flakyHome struct {
	mu     sync.Mutex
	stored []byte
	late   sync.WaitGroup
}

// travel reports whether a message arrives.
func travel() bool {
	time.Sleep(rand.N([]time.Duration{time.Millisecond, time.Millisecond, 900 * time.Millisecond}[rand.N(3)]))
	return rand.N(8) > 0
}

func (h *flakyHome) Patience() time.Duration { return 2 * time.Second }

func (h *flakyHome) Get(_ context.Context, version []byte) ([]byte, bool, error) {
	h.mu.Lock()
	stored := h.stored
	h.mu.Unlock()
	if !travel() {
		return nil, false, command.ErrUnbound
	}
	return stored, !bytes.Equal(version, command.CatalogVersion(stored)), nil
}

func (h *flakyHome) Set(_ context.Context, version, stored []byte) (bool, error) {
	swap := func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		matches := bytes.Equal(version, command.CatalogVersion(h.stored))
		if matches {
			h.stored = stored
		}
		return matches
	}
	if !travel() {
		h.late.Go(func() { time.Sleep(rand.N(5 * time.Second)); swap() })
	} else if done := swap(); travel() {
		return done, nil
	}
	return false, errInDoubt
}

func libraryOf(name string, source ...byte) script.Library {
	return script.Library{Name: name, Source: source, Functions: []script.Function{{Name: name}}}
}

func TestNoNodeShowsALibraryOlderThanTheLastAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versions = 100
		home, began := new(flakyHome), time.Now()
		var answered [3]atomic.Int32
		var stopped atomic.Bool
		var editors, callers sync.WaitGroup
		for node := range answered {
			rate := 1 + chain.MaxDrift*float64(node-1)
			s := NewStore(t.Context(), home, func() chain.Time { return chain.Time(rate * float64(time.Since(began))) })
			editors.Go(func() {
				for version := byte(1); version <= versions; time.Sleep(rand.N(3 * time.Second)) {
					if s.Load(libraryOf(fmt.Sprint(node), version), true) == nil {
						answered[node].Store(int32(version))
						version++
					}
				}
			})
			callers.Go(func() {
				for ; !stopped.Load(); time.Sleep(10 * time.Millisecond) {
					name := rand.N(len(answered))
					oldest, catalog := answered[name].Load(), s.Leased()
					if catalog == nil {
						catalog = s.Await(time.Second)
					}
					if catalog == nil || oldest == 0 {
						continue
					}
					if source, _, err := catalog.Find(fmt.Append(nil, name)); err != nil || int32(source[0]) < oldest {
						t.Errorf("node %d found version %v (%v) after %d was answered", node, source, err, oldest)
						return
					}
				}
			})
		}
		editors.Wait()
		stopped.Store(true)
		callers.Wait()
		home.late.Wait()
		time.Sleep(time.Minute) // for the last renewals
	})
}

func TestACatalogThatWouldBeTooLargeIsRefused(t *testing.T) {
	c := new(Catalog)
	for n, want := range []error{nil, nil, errTooLarge} {
		c, _ = c.load(libraryOf(fmt.Sprint(n), make([]byte, script.MaxSource)...), false, false)
		if _, err := c.encode(); err != want {
			t.Errorf("library %d got %v, want %v", n+1, err, want)
		}
	}
}
