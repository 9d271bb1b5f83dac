package blob

// readCached always fails, since macOS has no read that is sure not to wait.
func readCached(uintptr, []byte, int64) bool { return false }

func readOrFetch(uintptr, []byte, int64) bool { return false }

func forgoAccessTimes(uintptr) {}
