package store

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Install replaces the chain's state with the snapshot and empties its log, in
// one durable step (C1). It first waits for the queued Appends, and
// for their Events. It uses the snapshot up, even if it fails.
func (c *Chain) Install(s *Snapshot) error {
	defer s.Discard()
	if s.chain != c {
		panic("store: a snapshot is installed in another chain than received it")
	}
	c.replacing.Lock()
	defer c.replacing.Unlock()
	c.store.log.queue.drain()
	if err := c.store.throttle.hurry(func() error { return c.replace(s) }); err != nil {
		return c.store.explain(fmt.Errorf("replacing chain %d: %w", c.id, err))
	}
	return nil
}

// Drop empties the chain, in the way of Install.
func (c *Chain) Drop() error { return c.Install(&Snapshot{chain: c}) }

func (c *Chain) replace(s *Snapshot) error {
	at := checkpoint{s.Position, c.generation.Load() + 1}
	if err := s.set(prefix(c.id, tagCheckpoint), at.appendTo(nil)); err != nil {
		return err
	}
	if err := s.finishTable(); err != nil {
		return err
	}
	if err := c.flush(); err != nil {
		return err
	}
	span := pebble.KeyRange{Start: prefix(c.id, tagStart), End: prefix(c.id, tagEnd)}
	if _, err := c.store.db.IngestAndExcise(context.Background(), s.paths, nil, nil, span); err != nil {
		return err
	}
	s.paths = nil
	c.store.check(c.startAt(at))
	return nil
}

// flush gets the chain's rows out of the memtables. An ingest would do so too,
// but it holds up every other chain's Applies meanwhile.
func (c *Chain) flush() error {
	c.spill()
	flushed, err := c.store.flushed(c)
	if err != nil || flushed[c].Seq == c.Applied() {
		return err
	}
	return c.store.db.Flush()
}
