package offheap

import (
	"bytes"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minResidentPercent of a huge page must be resident, because a collapse also makes the rest resident.
	minResidentPercent = 90
	// maxCollapseTime bounds the work of one call. A page takes 0.4 ms, or up to 10 if the host has yet to back its target.
	maxCollapseTime = 15 * time.Millisecond
)

// HeapCollapser moves the Go heap to huge pages after it has grown (journal/decisions/performance/heap-huge-pages.md).
// The runtime maps each extension anew, so no advice can precede it. The zero value is ready for use.
type HeapCollapser struct {
	// isCollapsed has the pages that have stayed resident since an attempt.
	isCollapsed map[uintptr]bool
}

// Collapse handles some of the heap's first size bytes. The next call continues.
func (c *HeapCollapser) Collapse(size int) {
	start := heapAnchor &^ (HugePageSize - 1)
	var workTime time.Duration
	c.visitNewPages(addressRange{start, start + uintptr(size)}, func(page uintptr) bool {
		startedAt := time.Now()
		collapsePage(page)
		elapsed := time.Since(startedAt)
		time.Sleep(min(sleepFactor*elapsed, maxSleep))
		workTime += elapsed
		return workTime < maxCollapseTime
	})
}

// visitNewPages visits each huge page of pages that has become resident, until visit returns false.
func (c *HeapCollapser) visitNewPages(pages addressRange, visit func(page uintptr) bool) {
	if c.isCollapsed == nil {
		c.isCollapsed = map[uintptr]bool{}
	}
	residency := make([]byte, max(HugePageSize/unix.Getpagesize(), 1))
	for page := pages.start; page < pages.end; page += HugePageSize {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, page, HugePageSize, uintptr(unsafe.Pointer(&residency[0])))
		if errno != 0 || 100*bytes.Count(residency, []byte{1}) < minResidentPercent*len(residency) {
			delete(c.isCollapsed, page)
		} else if !c.isCollapsed[page] {
			if c.isCollapsed[page] = true; !visit(page) {
				return
			}
		}
	}
}

// collapsePage first touches and frees a huge page, which the kernel then reuses as the target. The threads that use page
// wait for the copy, which would otherwise include the first access to its target.
func collapsePage(page uintptr) {
	scratch := AllocateSlice[byte](2 * HugePageSize)
	defer FreeSlice(scratch)
	PopulateHugePages(getHugePages(scratch)[:HugePageSize])
	DiscardPages(scratch)
	// Without the last advice, the kernel would refill the pages that the runtime releases. An error costs only speed.
	for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE, unix.MADV_NOHUGEPAGE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, HugePageSize, advice)
	}
}
