// Package prefetch asks the processor for memory without waiting for it.
//
// A miss to memory takes about 170 ns, but sixteen that are awaited together take hardly longer. A caller
// with a batch of lookups asks for the memory of all of them first. An ordinary read cannot do that,
// since the next lock or atomic operation waits for it to finish.
//
// Asking is only a hint. It reads nothing, so it needs no lock, and memory that has been freed or reused does no harm.
package prefetch

import "unsafe"

// Value asks for all of a variable.
func Value[T any](p *T) { lines(unsafe.Pointer(p), int(unsafe.Sizeof(*p))) }

// Line asks for the start of a variable.
func Line[T any](p *T) { lines(unsafe.Pointer(p), 1) }

// Bytes asks for all of a slice.
func Bytes(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), len(b)) }

// Slice asks for all the elements of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), len(s)*int(unsafe.Sizeof(s[0])))
	}
}
