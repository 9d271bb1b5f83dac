package cache

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	pageBytes     = 16 << 10
	hugePageBytes = 2 << 20
	// The arena is touched up to maxLeadBytes before it is needed.
	maxLeadBytes = 64 << 20
)

// page is a page's place in the arena.
type page uint32

// arena is all of the cache's memory. Pages are handed out from the bottom up and never
// come back, so a cache that holds little takes little.
type arena struct {
	memory []byte

	mu            sync.Mutex
	used, touched int // bytes
	touching      sync.WaitGroup
}

func newArena(pages int) (*arena, error) {
	memory, err := unix.Mmap(-1, 0, pages*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("cannot reserve %d MiB for the cache: %w", pages*pageBytes>>20, err)
	}
	preferHugePages(memory)
	return &arena{memory: memory}, nil
}

func (a *arena) bytes(p page) []byte { return a.memory[int(p)*pageBytes:][:pageBytes] }

// take hands out a new page. In a virtual machine the first touch of a huge page can take 10 ms,
// which must not pass under a shard's lock. So that is done ahead of time, and for several at once.
func (a *arena) take() page {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.used += pageBytes
	for ; a.touched+hugePageBytes <= min(2*a.used, a.used+maxLeadBytes, len(a.memory)); a.touched += hugePageBytes {
		ahead := a.memory[a.touched:][:hugePageBytes]
		a.touching.Go(func() { touch(ahead) })
	}
	return page(a.used/pageBytes - 1)
}

func (a *arena) close() error {
	a.touching.Wait()
	return unix.Munmap(a.memory)
}

// pool is one shard's share of the arena.
type pool struct {
	arena *arena
	left  int    // how many more pages it may take
	free  []page // those of them that it has had before
}

// array is a run of bytes that lies in pages. An item may straddle them.
type array []page

func pagesFor(bytes int) int { return (bytes + pageBytes - 1) / pageBytes }

// resize gives the array just the pages for so many bytes. The pool must have enough left.
func (p *pool) resize(a *array, bytes int) {
	pages := pagesFor(bytes)
	p.left -= pages - len(*a)
	if pages < len(*a) {
		p.free, *a = append(p.free, (*a)[pages:]...), (*a)[:pages]
	}
	for len(*a) < pages {
		if last := len(p.free) - 1; last >= 0 {
			*a, p.free = append(*a, p.free[last]), p.free[:last]
		} else {
			*a = append(*a, p.arena.take())
		}
	}
}

// at returns the array's bytes from the offset to the end of their page.
func (p *pool) at(a array, offset int) []byte {
	return p.arena.bytes(a[offset/pageBytes])[offset%pageBytes:]
}

// read appends so many of the array's bytes to out.
func (p *pool) read(out []byte, a array, offset, size int) []byte {
	for end := offset + size; offset < end; {
		piece := p.at(a, offset)
		piece = piece[:min(len(piece), end-offset)]
		out, offset = append(out, piece...), offset+len(piece)
	}
	return out
}

// write copies the parts into the array, one after another.
func (p *pool) write(a array, offset int, parts ...[]byte) {
	for _, part := range parts {
		for len(part) > 0 {
			n := copy(p.at(a, offset), part)
			part, offset = part[n:], offset+n
		}
	}
}
