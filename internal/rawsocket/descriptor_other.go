//go:build !linux

package rawsocket

import (
	"errors"
	"syscall"
)

// ReadDescriptor makes one read call on a non-blocking descriptor.
func ReadDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.Read, descriptor, buffer)
}

// WriteDescriptor makes one write call on a non-blocking descriptor.
func WriteDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.Write, descriptor, data)
}

func transferBytes(call func(int, []byte) (int, error), descriptor uintptr, buffer []byte) (int, error) {
	for {
		if count, err := call(int(descriptor), buffer); !errors.Is(err, syscall.EINTR) {
			return max(count, 0), err
		}
	}
}
