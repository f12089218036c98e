// Package rawsocket reads and writes non-blocking sockets without the scheduler's system call bookkeeping, which wakes
// the runtime's monitor thread and hands the processor to another thread whenever a call takes 20 µs (journal/experiments/performance/cpu-cost.md).
package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadDescriptor makes one receive call on a non-blocking socket.
func ReadDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// WriteDescriptor makes one send call on a non-blocking socket.
func WriteDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transferBytes(call, descriptor uintptr, buffer []byte, flags uintptr) (int, error) {
	for {
		count, _, errno := unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
		if errno == 0 {
			return int(count), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
