package kv

// Pinned is what a node's store keeps only because Readings of earlier states are still open.
type Pinned struct {
	// MuchMemory is set if they keep more memory than the store's budget has for that.
	MuchMemory bool
	// Files is the bytes of the files that they keep, and Spooled those of all Spools. The disk has Room for each of the two.
	Files, Spooled, Room int64
	// Awaited is set while a purge, or a nearly full disk, waits for those files to go.
	Awaited bool
	// OutOfRoom is set once the disk is about to run out.
	OutOfRoom bool
}

// Spool is a queue on disk, for the pieces of a reply that its client has yet to read. It is not safe for concurrent use.
type Spool interface {
	Push(piece []byte) error
	// Pop returns the oldest piece, or io.EOF if none is left.
	Pop() ([]byte, error)
	Close()
}
