package offheap

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// In a virtual machine a TLB miss costs more than a cache miss, so memory that is read at random is in huge pages. But the
// first access to one can take 10 ms there, so no event loop makes it (journal/decisions/storage/huge-pages.md).

// HugePageSize is that of x86-64, and of ARM with pages of 4 KiB.
const HugePageSize = 2 << 20

// lastOperation is closed when the latest call of runInOrder has finished.
var lastOperation atomic.Pointer[chan struct{}]

// runInOrder calls operation on another goroutine, after the earlier ones. So no advice reaches memory that is unmapped.
func runInOrder(operation func()) {
	done := make(chan struct{})
	previous := lastOperation.Swap(&done)
	go func() {
		if previous != nil {
			<-*previous
		}
		operation()
		close(done)
	}()
}

// PopulateHugePages makes memory resident without changing it.
func PopulateHugePages[T any](memory []T) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(memory))), len(memory)*int(unsafe.Sizeof(*new(T))))
	// Each call keeps mmap from running, so it has only one page.
	for page := range slices.Chunk(getHugePages(bytes), HugePageSize) {
		_ = unix.Madvise(page, unix.MADV_HUGEPAGE) // The kernel may lack either feature.
		_ = unix.Madvise(page, unix.MADV_POPULATE_WRITE)
	}
}

// getHugePages returns the part of memory that fills whole huge pages.
func getHugePages(memory []byte) []byte {
	memory = memory[min(int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%HugePageSize), len(memory)):]
	return memory[:len(memory)&^(HugePageSize-1)]
}

// DiscardPages returns the whole huge pages in memory to the kernel. memory is a part of a result of AllocateSlice.
func DiscardPages(memory []byte) {
	_ = unix.Madvise(getHugePages(memory), unix.MADV_DONTNEED) // After an error it only stays resident.
}

// PopulateAhead prepares a result of AllocateSlice that is filled in ascending order. It starts to populate the huge page
// that begins 1 to 3 MiB after usedSize. The next call is due once the used size reaches the result.
func PopulateAhead(memory []byte, usedSize int) (nextSize int) {
	memory = memory[:cap(memory)]
	start := usedSize + HugePageSize/2
	start += int(-(uintptr(unsafe.Pointer(unsafe.SliceData(memory))) + uintptr(start)) % HugePageSize)
	if start+HugePageSize <= len(memory) {
		runInOrder(func() { PopulateHugePages(memory[start:][:HugePageSize]) })
	}
	return start + HugePageSize/4
}
