package functions

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// stagedHome loses the reply to one write if it has something to do meanwhile.
type stagedHome struct {
	stored    []byte
	meanwhile func()
}

func (h *stagedHome) Patience() time.Duration { return time.Minute }

func (h *stagedHome) Get(_ context.Context, version []byte) ([]byte, bool, error) {
	return h.stored, !bytes.Equal(version, command.CatalogVersion(h.stored)), nil
}

func (h *stagedHome) Set(_ context.Context, version, stored []byte) (bool, error) {
	if !bytes.Equal(version, command.CatalogVersion(h.stored)) {
		return false, nil
	}
	meanwhile := h.meanwhile
	h.stored, h.meanwhile = stored, nil
	if meanwhile == nil {
		return true, nil
	}
	meanwhile()
	return false, errInDoubt
}

func TestAnEditInDoubtIsNotMadeAgainOverALaterLoad(t *testing.T) {
	for name, edit := range map[string]func(*Store) error{
		"load":   func(s *Store) error { return s.Load(libraryOf("shop", 100), true) },
		"delete": func(s *Store) error { return s.Delete("shop") },
		"flush":  (*Store).Flush,
	} {
		synctest.Test(t, func(t *testing.T) {
			home := new(stagedHome)
			node := func() *Store { return NewStore(t.Context(), home, func() chain.Time { return 0 }) }
			node().Load(libraryOf("shop", 50), true)
			home.meanwhile = func() { node().Load(libraryOf("shop", 200), true) }
			err := edit(node())
			catalog, _ := node().Current()
			if source, _, _ := catalog.Find([]byte("shop")); err != errInDoubt || !bytes.Equal(source, []byte{200}) {
				t.Errorf("the %s got %v, and left %v", name, err, source)
			}
		})
	}
}
