package storage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pageSize = 8 << 10
	// The first extent has small pages of the kernel, so a small cache does not occupy a whole huge one.
	firstExtentSize = 1 << 20
	extentSize      = 32 << 20
)

type page [pageSize]byte

// getAddress locates a byte of consecutive pages. Indexing a page would load its first byte as a nil check, which is a cache miss.
func getAddress(pages []*page, offset uint) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(pages[offset/pageSize]), offset%pageSize)
}

// pagePool allocates zeroed pages within the kernel's huge pages, where it has them. In a virtual machine a TLB miss
// costs more than a cache miss, and prefetches do not overlap it. The first access to a huge page can take
// milliseconds, so the pool suits only memory that is accessed at random and rarely grows.
type pagePool struct {
	extents [][]byte
	// unused is the end of the last extent.
	unused    []byte
	freePages []*page
}

func (p *pagePool) allocatePage() (allocated *page) {
	if last := len(p.freePages) - 1; last >= 0 {
		allocated, p.freePages = p.freePages[last], p.freePages[:last]
		*allocated = page{}
		return allocated
	}
	if len(p.unused) == 0 {
		if len(p.extents) == 0 {
			p.unused = allocateSlice[byte](firstExtentSize)
		} else {
			p.unused = allocateSlice[byte](extentSize)
			_ = unix.Madvise(p.unused, unix.MADV_HUGEPAGE) // Without huge pages the memory is only slower.
		}
		p.extents = append(p.extents, p.unused)
	}
	allocated, p.unused = (*page)(p.unused), p.unused[pageSize:]
	*allocated = page{} // See allocateTable.
	return allocated
}

func (p *pagePool) releasePages(pages []*page) { p.freePages = append(p.freePages, pages...) }

// free invalidates all pages.
func (p *pagePool) free() {
	for _, extent := range p.extents {
		freeSlice(extent)
	}
	*p = pagePool{}
}
