package store

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minMappedSize is the size from which a slice is mapped outside the Go heap. There it does not raise the collector's
// heap target, untouched capacity costs no memory, and freeSlice returns it to the kernel at once.
const minMappedSize = 64 << 10

// growthFactor is large because the first access to a page is expensive, and each copy repeats it.
const growthFactor = 8

// allocateSlice returns length zero elements, for freeSlice to release. T must not contain pointers.
func allocateSlice[T any](length int) []T {
	size := length * int(unsafe.Sizeof(*new(T)))
	if size < minMappedSize {
		return make([]T, length)
	}
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("storage: map %d bytes of memory: %v", size, err))
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), length)
}

// allocateTable is allocateSlice for memory that is read before it is written. Such a page would fault twice, and the
// second fault interrupts every core that runs the process.
func allocateTable[T any](length int) []T {
	table := allocateSlice[T](length)
	clear(table)
	return table
}

// growSlice returns slice, or a copy that replaces it, with capacity for count more elements.
func growSlice[T any](slice []T, count int) []T {
	if len(slice)+count <= cap(slice) {
		return slice
	}
	defer freeSlice(slice)
	return append(allocateSlice[T](growthFactor * (len(slice) + count))[:0], slice...)
}

// freeSlice releases nil, or a result of allocateSlice with its original capacity.
func freeSlice[T any](slice []T) {
	size := cap(slice) * int(unsafe.Sizeof(*new(T)))
	if size < minMappedSize {
		return
	}
	// Unmapping waits for every core that runs the process, for up to 10 ms in a busy virtual machine.
	go func() {
		if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(slice))), size)); err != nil {
			panic(fmt.Sprintf("storage: unmap %d bytes of memory: %v", size, err))
		}
	}()
}
