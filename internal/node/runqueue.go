package node

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"
)

// runQueueClock measures how long the threads of this process have waited for a core. It stays at 0 on a kernel without
// scheduler statistics.
type runQueueClock struct {
	// files has the schedstat file of each thread, as of when the runtime had threadCount.
	files       []*os.File
	threadCount int
}

// selectRunQueueClock returns the value of replication.HostOptions.ReadRunQueueTime.
func (n *node) selectRunQueueClock() func() time.Duration {
	if n.config.CountColocated(n.self) == 1 {
		return nil
	}
	return new(runQueueClock).readTime
}

func (c *runQueueClock) readTime() (total time.Duration) {
	if threadCount, _ := runtime.ThreadCreateProfile(nil); threadCount != c.threadCount {
		c.threadCount = threadCount
		c.reopenFiles()
	}
	var buffer [64]byte
	for _, file := range c.files {
		var cpuTime, waitTime time.Duration
		length, _ := file.ReadAt(buffer[:], 0) // The file is shorter than buffer, so there is always an error.
		if _, err := fmt.Sscan(string(buffer[:length]), &cpuTime, &waitTime); err == nil {
			total += waitTime
		}
	}
	return total
}

func (c *runQueueClock) reopenFiles() {
	for _, file := range c.files {
		_ = file.Close() // It was only read.
	}
	c.files = nil
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // It fails only for a malformed pattern.
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			c.files = append(c.files, file)
		}
	}
}
