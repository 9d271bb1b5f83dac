package store

import (
	"context"
	"fmt"
	"strings"

	"github.com/tallow-arcade/picket/internal/store/engine"
)

const disownedSuffix, disputedSuffix = "-differed.txt", "-disputed.txt"

// IsDisputed reports whether a file of Aside is one that KeepDisputed wrote.
func IsDisputed(path string) bool { return strings.HasSuffix(path, disputedSuffix) }

// KeepDisputed is for a copy that differs from others, with no majority (D7). It may be the right one, and
// may yet be dropped or replaced, so its state is set aside. It goes on serving. One such file for a chain is enough.
func (c *Chain) KeepDisputed(ctx context.Context) error {
	c.keeping.Lock()
	defer c.keeping.Unlock()
	for _, path := range c.store.Aside() {
		if IsDisputed(path) && strings.HasPrefix(c.store.opts.FS.PathBase(path), fmt.Sprintf("chain-%d-", c.id)) {
			return nil
		}
	}
	err := c.setStateAside(ctx, disputedSuffix)
	if err != nil {
		c.store.opts.Logger.Error("this copy of a chain differs from another, and could not be set aside; make room, or copy this node's folder", "chain", c.id, "error", err)
	}
	return err
}

// IsDisowned reports whether a file of Aside is one that Disown wrote.
func IsDisowned(path string) bool { return strings.HasSuffix(path, disownedSuffix) }

// Disown is for a copy that differs from most others, though its checksums pass (D7). It sets the state aside, since
// the others may yet be the wrong ones, and then takes all of it for damaged. So none is served, and Mend fetches it anew.
func (c *Chain) Disown(ctx context.Context) error {
	generation := c.generation()
	if err := c.setStateAside(ctx, disownedSuffix); err != nil {
		return c.store.explain(fmt.Errorf("setting chain %d aside: %w", c.id, err))
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.checkpoint.Generation != generation { // That copy has been dropped or replaced meanwhile.
		return nil
	}
	c.store.engine.Lose(c.id, engine.AllKeys)
	c.completeButForHoles = false
	c.complete.Store(false)
	c.warm.Store(true) // A loader must not go on from tables that it has open.
	c.forgetCached()
	c.writeBackLocked() // A change in memory may be a whole record, made from one that the cache had.
	c.store.opts.Logger.Error("this copy of a chain differs from most others; it has been set aside, and will be fetched from them", "chain", c.id)
	c.store.damage.mender.Wake()
	return nil
}

func (c *Chain) generation() uint64 {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.checkpoint.Generation
}

// forgetCached holds up Apply, which could put back a record that it has made from a cached one.
func (c *Chain) forgetCached() {
	c.applying.Lock()
	defer c.applying.Unlock()
	c.mu.Lock()
	c.epoch++
	c.firstTimed, c.lastTimed = nil, engine.AboveTimed
	c.mu.Unlock()
	c.store.small.DeleteChain(c.id)
	c.store.large.deleteChain(c.id)
}
