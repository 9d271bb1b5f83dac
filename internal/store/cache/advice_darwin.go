package cache

// macOS takes no such advice.
func preferHugePages([]byte) {}
func touch([]byte)           {}
