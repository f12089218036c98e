// Package offheap allocates large, pointer-free slices outside the Go heap.
package offheap

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minMappedSize is the size from which a slice is mapped outside the Go heap. There it does not raise the collector's
// heap target, untouched capacity costs no memory, and FreeSlice returns it to the kernel at once.
const minMappedSize = 64 << 10

// getMappedSize rounds a large size up, because the kernel aligns only a mapping of whole huge pages.
func getMappedSize(size int) int {
	if size > HugePageSize {
		size += -size & (HugePageSize - 1)
	}
	return size
}

// AllocateSlice returns length zero elements, for FreeSlice to release. T must not contain pointers.
func AllocateSlice[T any](length int) []T {
	size := length * int(unsafe.Sizeof(*new(T)))
	if size < minMappedSize {
		return make([]T, length)
	}
	data, err := unix.Mmap(-1, 0, getMappedSize(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("offheap: map %d bytes of memory: %v", size, err))
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), length)
}

// FreeSlice releases nil, or a result of AllocateSlice with its original capacity.
func FreeSlice[T any](slice []T) {
	size := cap(slice) * int(unsafe.Sizeof(*new(T)))
	if size < minMappedSize {
		return
	}
	// Unmapping waits for every core that runs the process, for up to 10 ms in a busy virtual machine.
	runInOrder(func() {
		if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(slice))), getMappedSize(size))); err != nil {
			panic(fmt.Sprintf("offheap: unmap %d bytes of memory: %v", size, err))
		}
	})
}
