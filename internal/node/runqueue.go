package node

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// runQueueClock measures how long this process has waited for a core. Each reading adds the longest wait of any thread,
// because their waits overlap. It stays at 0 on a kernel without scheduler statistics.
type runQueueClock struct {
	// files has the schedstat file of each thread, as of when the runtime had threadCount.
	files       []*os.File
	threadCount int
	// waitTimesByPath has the last reading of each file.
	waitTimesByPath map[string]time.Duration
	// threadTotal sums the waits of all threads.
	total, threadTotal time.Duration
}

// selectRunQueueClock returns the value of liveness.Sensors.ReadRunQueueTime.
func (n *node) selectRunQueueClock() func() time.Duration {
	if n.config.CountColocated(n.self) == 1 {
		return nil
	}
	return newRunQueueClock().readTime
}

func newRunQueueClock() *runQueueClock {
	return &runQueueClock{waitTimesByPath: map[string]time.Duration{}}
}

func (c *runQueueClock) readTime() time.Duration {
	if threadCount, _ := runtime.ThreadCreateProfile(nil); threadCount != c.threadCount {
		c.threadCount = threadCount
		c.reopenFiles()
	}
	var longestWait time.Duration
	for _, file := range c.files {
		if waitTime, err := readWaitTime(file); err == nil {
			longestWait = max(longestWait, waitTime-c.waitTimesByPath[file.Name()])
			c.threadTotal += waitTime - c.waitTimesByPath[file.Name()]
			c.waitTimesByPath[file.Name()] = waitTime
		}
	}
	c.total += longestWait
	return c.total
}

// readWaitTime returns the second field of a schedstat file. The read never blocks, so it bypasses the scheduler.
func readWaitTime(file *os.File) (time.Duration, error) {
	var buffer [64]byte
	length, _, errno := syscall.RawSyscall6(syscall.SYS_PREAD64, file.Fd(), uintptr(unsafe.Pointer(&buffer)), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	_, rest, _ := strings.Cut(string(buffer[:length]), " ")
	field, _, _ := strings.Cut(rest, " ")
	nanoseconds, err := strconv.ParseInt(field, 10, 64)
	return time.Duration(nanoseconds), err
}

func (c *runQueueClock) closeFiles() {
	for _, file := range c.files {
		_ = file.Close() // It was only read.
	}
	c.files = nil
}

func (c *runQueueClock) reopenFiles() {
	c.closeFiles()
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // It fails only for a malformed pattern.
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			c.files = append(c.files, file)
		}
	}
}
