package store

// Bytes is about how much of the disk the chain's live data takes. A large value that has been overwritten
// or deleted counts until the next sweep. Until the first sweep, each chain has an even share of those values.
func (c *Chain) Bytes() int64 { return c.store.engine.Size(c.id) + c.valueBytes.Load() }

// Capacity is how many bytes of live data the disk holds before it is down to its reserve.
// Garbage and the log's surplus count as room: copies cause both, and must not be the reason for more copies.
func (s *Store) Capacity() int64 {
	tables, _ := s.engine.Usage()
	space := s.lookAtSpace()
	return max(tables+s.blobs.Size()+s.log.Surplus()+space.Free-space.Reserve, 1)
}
