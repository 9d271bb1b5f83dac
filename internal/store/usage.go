package store

// Bytes is about how much of the disk the chain's live data takes.
func (c *Chain) Bytes() int64 { return c.estimateSize() }

// DataBytes is what the tables and the blob files take, garbage included.
func (s *Store) DataBytes() int64 {
	tables, _ := s.engine.Usage()
	return tables + s.blobs.Size()
}
