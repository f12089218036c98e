package wal

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The values of IORING_OP_WRITE, IORING_REGISTER_EVENTFD, IORING_ENTER_GETEVENTS and IORING_OFF_SQES.
const ringWriteOpcode, ringRegisterEventDescriptor, ringEnterGetEvents, ringEntriesOffset = 23, 4, 1, 0x10000000

// requiredRingFeatures is IORING_FEAT_SINGLE_MMAP, and IORING_FEAT_RW_CUR_POS, which came with IORING_OP_WRITE in Linux 5.6.
const requiredRingFeatures = 1<<0 | 1<<3

// ringParameters is struct io_uring_params, ringSubmission is struct io_uring_sqe, and ringCompletion is struct io_uring_cqe.
type (
	ringParameters struct {
		_                                                                      [5]uint32
		features                                                               uint32
		_                                                                      [4]uint32
		_, submissionTailOffset, _, _, _, _, indexArrayOffset                  uint32
		_                                                                      [3]uint32
		completionHeadOffset, completionTailOffset, _, _, _, completionsOffset uint32
		_                                                                      [4]uint32
	}
	ringSubmission struct {
		opcode         uint8
		_              [3]uint8
		descriptor     uint32
		offset, buffer uint64
		size           uint32
		_              [9]uint32
	}
	ringCompletion struct {
		_         uint64
		result, _ int32
	}
)

// ringWriter is the kernelWriter that uses an io_uring with one submission entry.
type ringWriter struct {
	descriptor                                     uintptr
	ringMemory, submissionMemory                   []byte
	submissionTail, completionHead, completionTail *atomic.Uint32
	completions                                    *[2]ringCompletion
	// data keeps the buffer alive while the kernel reads it.
	data []byte
}

func newRingWriter(eventDescriptor int) (*ringWriter, error) {
	var parameters ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	w := &ringWriter{descriptor: descriptor}
	if err := errors.Join(w.mapRing(&parameters), w.registerEventDescriptor(int32(eventDescriptor))); err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

func (w *ringWriter) mapRing(p *ringParameters) (err error) {
	if p.features&requiredRingFeatures != requiredRingFeatures {
		return fmt.Errorf("%w: io_uring has the features %#x, expected at least %#x", errors.ErrUnsupported, p.features, requiredRingFeatures)
	}
	const protection, indexSize = unix.PROT_READ | unix.PROT_WRITE, 4
	ringSize := max(p.indexArrayOffset+indexSize, p.completionsOffset+uint32(unsafe.Sizeof(*w.completions))) // One mapping has both rings.
	w.ringMemory, err = unix.Mmap(int(w.descriptor), 0, int(ringSize), protection, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	getCounter := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&w.ringMemory[offset])) }
	w.submissionTail = getCounter(p.submissionTailOffset)
	w.completionHead, w.completionTail = getCounter(p.completionHeadOffset), getCounter(p.completionTailOffset)
	w.completions = (*[2]ringCompletion)(unsafe.Pointer(&w.ringMemory[p.completionsOffset]))
	w.submissionMemory, err = unix.Mmap(int(w.descriptor), ringEntriesOffset, int(unsafe.Sizeof(ringSubmission{})), protection, unix.MAP_SHARED)
	return os.NewSyscallError("mmap", err)
}

func (w *ringWriter) registerEventDescriptor(eventDescriptor int32) error {
	_, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, w.descriptor, ringRegisterEventDescriptor, uintptr(unsafe.Pointer(&eventDescriptor)), 1, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("io_uring_register", errno)
	}
	return nil
}

func (w *ringWriter) submitWrite(descriptor uintptr, data []byte, offset int) bool {
	*(*ringSubmission)(unsafe.Pointer(&w.submissionMemory[0])) = ringSubmission{
		opcode: ringWriteOpcode, descriptor: uint32(descriptor), offset: uint64(offset),
		buffer: uint64(uintptr(unsafe.Pointer(&data[0]))), size: uint32(len(data)),
	}
	w.data = data
	tail := w.submissionTail.Add(1)
	count, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, w.descriptor, 1, 0, 0, 0, 0)
	if errno != 0 || count != 1 {
		w.submissionTail.Store(tail - 1)
		w.data = nil
	}
	return w.isWriting()
}

func (w *ringWriter) isWriting() bool { return w.data != nil }

func (w *ringWriter) pollWrite() (hasEnded bool, err error) {
	head := w.completionHead.Load()
	if head == w.completionTail.Load() {
		return false, nil
	}
	err, w.data = convertWriteResult(int64(w.completions[head%uint32(len(w.completions))].result), len(w.data)), nil
	w.completionHead.Store(head + 1)
	return true, err
}

func (w *ringWriter) close() (err error) {
	for w.isWriting() {
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, w.descriptor, 0, 1, ringEnterGetEvents, 0, 0); errno != 0 && errno != unix.EINTR {
			return os.NewSyscallError("io_uring_enter", errno)
		}
		_, _ = w.pollWrite() // The write was not acknowledged.
	}
	for _, memory := range [][]byte{w.ringMemory, w.submissionMemory} {
		if memory != nil {
			err = errors.Join(err, unix.Munmap(memory))
		}
	}
	return errors.Join(err, unix.Close(int(w.descriptor)))
}
