package rawsocket

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxTableSize costs 1 MiB of kernel memory.
const maxTableSize = 1 << 17

// GetDescriptorLimit returns the number of descriptors that this process can use.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Only invalid arguments fail.
	return int(min(limit.Cur, maxTableSize))
}

// GrowDescriptorTable makes room for GetDescriptorLimit descriptors now. Each time Linux doubles the table of a threaded
// process, every new socket and file waits for an RCU grace period of tens of milliseconds.
func GrowDescriptorTable() {
	if descriptor, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC, GetDescriptorLimit()-1); err == nil {
		_ = unix.Close(descriptor)
	}
}
