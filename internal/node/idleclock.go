package node

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// clockTick is USER_HZ, which is the same on all architectures that Go supports.
	clockTick = 10 * time.Millisecond
	// maxCPULineSize exceeds a line of /proc/stat for one core.
	maxCPULineSize = 256
)

// availableCoreCount follows the process's affinity and CPU quota. It precedes the node's own change of GOMAXPROCS.
var availableCoreCount = runtime.GOMAXPROCS(0)

// idleClock measures the mean idle and steal time of the cores on which this process may run.
type idleClock struct {
	file   *os.File
	buffer []byte
	// idleTicks and stealTicks have the last reading of each core.
	idleTicks, stealTicks map[int]int64
	total, stealTotal     time.Duration
}

// openIdleClock returns the functions of liveness.Sensors, which are nil if the kernel reports no idle time.
func openIdleClock() (readIdleTime, getStealTime func() time.Duration) {
	c := newIdleClock()
	if c == nil {
		return nil, nil
	}
	return c.readTime, func() time.Duration { return c.stealTotal }
}

// newIdleClock returns nil if the kernel reports no idle time.
func newIdleClock() *idleClock {
	content, err := os.ReadFile("/proc/stat")
	if err != nil {
		return nil
	}
	c := &idleClock{buffer: make([]byte, maxCPULineSize*(1+bytes.Count(content, []byte("\ncpu")))), idleTicks: map[int]int64{}, stealTicks: map[int]int64{}}
	if c.addReading(content, getAffinity()); c.total == 0 {
		return nil
	}
	if c.file, err = os.Open("/proc/stat"); err != nil {
		return nil
	}
	return c
}

func (c *idleClock) closeFile() {
	if c != nil {
		_ = c.file.Close() // It was only read.
	}
}

func getAffinity() (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &cores) // It fails only beyond 1,024 cores, and none is then counted.
	return cores
}

func (c *idleClock) readTime() time.Duration {
	size, _ := c.file.ReadAt(c.buffer, 0) // A failed read counts as busy time.
	c.addReading(c.buffer[:size], getAffinity())
	return c.total
}

// addReading takes the start of /proc/stat, and the current affinity, which an operator can change at any time.
func (c *idleClock) addReading(content []byte, affinity unix.CPUSet) {
	const idleField, ioWaitField, stealField = 4, 5, 8
	var increase, stealIncrease, coreCount int64
	for line := range bytes.Lines(content) {
		name, _, _ := bytes.Cut(line, []byte(" "))
		number, isCore := bytes.CutPrefix(name, []byte("cpu"))
		if !isCore {
			break
		}
		core, err := strconv.Atoi(string(number))
		if err != nil || !affinity.IsSet(core) {
			continue
		}
		if fields := bytes.Fields(line); len(fields) > stealField {
			idle, _ := strconv.ParseInt(string(fields[idleField]), 10, 64)
			ioWait, _ := strconv.ParseInt(string(fields[ioWaitField]), 10, 64)
			increase, coreCount = increase+idle+ioWait-c.idleTicks[core], coreCount+1
			steal, _ := strconv.ParseInt(string(fields[stealField]), 10, 64)
			stealIncrease += steal - c.stealTicks[core]
			c.idleTicks[core], c.stealTicks[core] = idle+ioWait, steal
		}
	}
	c.total += time.Duration(increase) * clockTick / time.Duration(max(coreCount, 1))
	c.stealTotal += time.Duration(stealIncrease) * clockTick / time.Duration(max(coreCount, 1))
}
