package store

// Bytes is about how much of the disk the chain's live data takes. A large value that has been overwritten
// or deleted counts until the next sweep. Until the first sweep, each chain has an even share of those values.
func (c *Chain) Bytes() int64 { return c.store.engine.Size(c.id) + c.valueBytes.Load() }

// DataBytes is what the tables and the blob files take, garbage included.
func (s *Store) DataBytes() int64 {
	tables, _ := s.engine.Usage()
	return tables + s.blobs.Size()
}
