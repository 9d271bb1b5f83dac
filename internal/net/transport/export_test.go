package transport

// Handshaking reports whether a connection has yet to note which CA vouched for its other end.
func (c *Credentials) Handshaking() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, authority := range c.open {
		if authority == nil {
			return true
		}
	}
	return false
}
