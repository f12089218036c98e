package wal

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The values of IOCB_CMD_PWRITE and IOCB_FLAG_RESFD.
const aioWriteOpcode, aioEventDescriptorFlag = 1, 1

// aioControlBlock is struct iocb, and aioEvent is struct io_event.
type (
	aioControlBlock struct {
		_                      [2]uint64
		opcode, _              uint16
		descriptor             uint32
		buffer, size, offset   uint64
		_                      uint64
		flags, eventDescriptor uint32
	}
	aioEvent struct {
		_         [2]uint64
		result, _ int64
	}
)

// aioWriter is the kernelWriter that uses Linux AIO.
type aioWriter struct {
	context         uintptr
	eventDescriptor int
	block           aioControlBlock
	// data keeps the buffer alive while the kernel reads it.
	data []byte
}

func newAIOWriter(eventDescriptor int) (*aioWriter, error) {
	w := &aioWriter{eventDescriptor: eventDescriptor}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return w, nil
}

// submitWrite can block on the file system's journal.
func (w *aioWriter) submitWrite(descriptor uintptr, data []byte, offset int) bool {
	w.block = aioControlBlock{
		opcode: aioWriteOpcode, descriptor: uint32(descriptor), buffer: uint64(uintptr(unsafe.Pointer(&data[0]))),
		size: uint64(len(data)), offset: uint64(offset), flags: aioEventDescriptorFlag, eventDescriptor: uint32(w.eventDescriptor),
	}
	w.data = data
	block := &w.block
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&block)))
	if errno != 0 || count != 1 {
		w.data = nil
	}
	return w.isWriting()
}

func (w *aioWriter) isWriting() bool { return w.data != nil }

func (w *aioWriter) pollWrite() (hasEnded bool, err error) {
	var event aioEvent
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno == unix.EINTR || errno == 0 && count == 0 { // The kernel returns EINTR only if there is no event.
		return false, nil
	}
	if errno != 0 {
		panic(fmt.Sprintf("io_getevents on context %#x: %v", w.context, errno))
	}
	err, w.data = convertWriteResult(event.result, len(w.data)), nil
	return true, err
}

func (w *aioWriter) close() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	w.data = nil
	return nil
}
