package disk

// ReadCached always fails, since macOS has no read that is sure not to wait.
func ReadCached(uintptr, []byte, int64) bool { return false }

// ReadOrFetch always fails too.
func ReadOrFetch(uintptr, []byte, int64) bool { return false }

// ForgoAccessTimes does nothing.
func ForgoAccessTimes(uintptr) {}

// StartFetch does nothing.
func StartFetch(uintptr, int64, int64) {}

// IsInMemory cannot tell.
func IsInMemory(uintptr) bool { return false }
