package wal

import (
	"slices"
	"sync"
)

// readsAhead segments are read side by side. A node serves nothing until it has read its
// whole log, and one read at a time leaves both the disk and the scan waiting for each other.
const readsAhead = 4

// eachSegment gives use the bytes of each segment in order. They are valid until it returns.
func eachSegment(o Options, segments []segment, use func(data []byte, id segmentID) error) error {
	var reads [readsAhead]struct {
		data []byte
		err  error
		done sync.WaitGroup
	}
	start := func(i int) {
		if r := &reads[i%readsAhead]; i < len(segments) {
			s := segments[i]
			r.data = slices.Grow(r.data[:0], s.size)[:s.size]
			r.done.Go(func() { r.err = readFile(o.FS, o.segmentPath(s.segmentID), r.data, 0) })
		}
	}
	for i := range reads {
		start(i)
		defer reads[i].done.Wait()
	}
	for i, s := range segments {
		r := &reads[i%readsAhead]
		r.done.Wait()
		if r.err != nil {
			return r.err
		} else if err := use(r.data, s.segmentID); err != nil {
			return err
		}
		start(i + readsAhead)
	}
	return nil
}
