package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCPUTime returns the CPU time of all threads of this process.
func readCPUTime() time.Duration {
	var value unix.Timespec
	// It never blocks, and fails only for an unknown clock. The kernel often preempts the thread here, and the runtime
	// would take the processor of an ordinary system call.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&value)), 0)
	return time.Duration(value.Nano())
}
