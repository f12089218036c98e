package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// readCPUTime returns the CPU time of all threads of this process.
func readCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // It fails only for an unknown clock.
	return time.Duration(value.Nano())
}
