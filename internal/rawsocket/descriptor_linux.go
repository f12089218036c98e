package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadDescriptor makes one read call on a non-blocking descriptor.
func ReadDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

// WriteDescriptor makes one write call on a non-blocking descriptor.
func WriteDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

func transferBytes(call, descriptor uintptr, buffer []byte) (int, error) {
	for {
		count, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
