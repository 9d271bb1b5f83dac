package redis

// PicksNodes reports whether the caller would sooner be refused at once than wait for this node, since it knows where else to go.
func (s *Session) PicksNodes() bool { return s.goClient || s.Direct }
