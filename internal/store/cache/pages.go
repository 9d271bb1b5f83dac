package cache

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	minPageBytes, maxPageBytes = 512, 16 << 10

	hugePageBytes = 2 << 20
	// The arena is touched up to maxLeadBytes before it is needed.
	maxLeadBytes = 64 << 20
)

// page is a page's place in the arena.
type page uint32

// pageSize is the logarithm of a page's bytes, so that a lookup shifts where it would have to divide.
type pageSize uint8

func (p pageSize) bytes() int { return 1 << (p % 32) }

// split returns the page in which an offset lies, and the offset in that page.
func (p pageSize) split(offset int) (page, within int) {
	return offset >> (p % 32), offset & (p.bytes() - 1)
}

func (p pageSize) pagesFor(bytes int) int { return (bytes + p.bytes() - 1) >> (p % 32) }

// arena is all of the cache's memory. Pages are handed out from the bottom up and never
// come back, so a cache that holds little takes little.
type arena struct {
	memory   []byte
	pageSize pageSize

	mu            sync.Mutex
	used, touched int // bytes
	touching      sync.WaitGroup
}

func newArena(pages int, size pageSize) (*arena, error) {
	memory, err := unix.Mmap(-1, 0, pages*size.bytes(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("cannot reserve %d MiB for the cache: %w", pages*size.bytes()>>20, err)
	}
	preferHugePages(memory)
	return &arena{memory: memory, pageSize: size}, nil
}

// from returns a page's bytes from an offset on.
func (a *arena) from(p page, offset int) []byte {
	return a.memory[int(p)*a.pageSize.bytes()+offset : int(p+1)*a.pageSize.bytes()]
}

// at returns an array's bytes from the offset to the end of their page.
func (a *arena) at(pages array, offset int) []byte {
	page, within := a.pageSize.split(offset)
	return a.from(pages[page], within)
}

// take hands out a new page. In a virtual machine the first touch of a huge page can take 10 ms,
// which must not pass under a shard's lock. So that is done ahead of time, and for several at once.
func (a *arena) take() page {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.used += a.pageSize.bytes()
	for ; a.touched+hugePageBytes <= min(2*a.used, a.used+maxLeadBytes, len(a.memory)); a.touched += hugePageBytes {
		ahead := a.memory[a.touched:][:hugePageBytes]
		a.touching.Go(func() { touch(ahead) })
	}
	return page(a.used/a.pageSize.bytes() - 1)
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

// resize gives the array just the pages for so many bytes. The pool must have enough left.
func (p *pool) resize(a *array, bytes int) {
	pages := p.arena.pageSize.pagesFor(bytes)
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

// read appends so many of the array's bytes to out.
func (p *pool) read(out []byte, a array, offset, size int) []byte {
	for end := offset + size; offset < end; {
		piece := p.arena.at(a, offset)
		piece = piece[:min(len(piece), end-offset)]
		out, offset = append(out, piece...), offset+len(piece)
	}
	return out
}

// write copies bytes into the array.
func (p *pool) write(a array, offset int, bytes []byte) {
	for len(bytes) > 0 {
		n := copy(p.arena.at(a, offset), bytes)
		bytes, offset = bytes[n:], offset+n
	}
}
