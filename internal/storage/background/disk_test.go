package background

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// testDisk takes byteTime for each byte.
type testDisk struct {
	mutex                         sync.Mutex
	byteTime                      time.Duration
	runningCount, maxRunningCount int
	sizes                         []int
}

const fastByteTime, slowByteTime = 1 * time.Nanosecond, 50 * time.Nanosecond

func (d *testDisk) write(part []byte) error {
	d.mutex.Lock()
	d.runningCount++
	d.maxRunningCount, d.sizes = max(d.maxRunningCount, d.runningCount), append(d.sizes, len(part))
	d.mutex.Unlock()
	time.Sleep(d.byteTime * time.Duration(len(part)))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.runningCount--
	return nil
}

// writeBuffers returns how long a task took for bufferCount times MaxTransferSize.
func (d *testDisk) writeBuffers(ctx context.Context, budget *Budget, getPriority func() Priority, bufferCount int) time.Duration {
	start := time.Now()
	_ = budget.RunTask(ctx, Pace{GetPriority: getPriority}, func(task *Task) error {
		return task.RunWrites(make([]byte, bufferCount*MaxTransferSize), d.write)
	})
	return time.Since(start)
}

func fixPriority(priority Priority) func() Priority { return func() Priority { return priority } }

func TestOnlyUrgentTransfersOverlap(t *testing.T) {
	for priority, expected := range map[Priority]int{Deferrable: 1, Normal: 1, Urgent: 8} {
		synctest.Test(t, func(t *testing.T) {
			budget, disk := NewBudget(1), &testDisk{byteTime: slowByteTime}
			var tasks sync.WaitGroup
			for range 8 {
				tasks.Go(func() { disk.writeBuffers(t.Context(), budget, fixPriority(priority), 4) })
			}
			tasks.Wait()
			if disk.maxRunningCount != expected {
				t.Errorf("%d transfers of priority %d overlapped, expected %d", disk.maxRunningCount, priority, expected)
			}
		})
	}
}

func TestTransferSizeFollowsDiskSpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(1)
		for _, test := range []struct {
			byteTime    time.Duration
			expectedKiB []int
		}{{slowByteTime, []int{512, 256, 128, 128}}, {fastByteTime, []int{128, 256, 512, 128}}} {
			disk := &testDisk{byteTime: test.byteTime}
			disk.writeBuffers(t.Context(), budget, fixPriority(Normal), 2)
			if !slices.EqualFunc(disk.sizes, test.expectedKiB, func(size, kibibytes int) bool { return size == kibibytes<<10 }) {
				t.Errorf("the sizes at %v per byte are %v, expected %v KiB", test.byteTime, disk.sizes, test.expectedKiB)
			}
		}
	})
}

func TestDeferrableTasksDoNotDelayNormalTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, disk := NewBudget(1), &testDisk{byteTime: fastByteTime}
		var tasks sync.WaitGroup
		for range 8 {
			tasks.Go(func() { disk.writeBuffers(t.Context(), budget, fixPriority(Deferrable), 16) })
		}
		synctest.Wait()
		// One other transfer starts whenever the task leaves the queue.
		if actual, limit := disk.writeBuffers(t.Context(), budget, fixPriority(Normal), 16), 2*16*MaxTransferSize*fastByteTime; actual > limit {
			t.Errorf("the task took %v, expected at most %v", actual, limit)
		}
		tasks.Wait()
	})
}

func TestOnlySlowDiskDefersTransfers(t *testing.T) {
	for byteTime, isExpectedToDefer := range map[time.Duration]bool{fastByteTime: false, slowByteTime: true} {
		synctest.Test(t, func(t *testing.T) {
			disk, busyTime := &testDisk{byteTime: byteTime}, 16*MaxTransferSize*byteTime
			actual := disk.writeBuffers(t.Context(), NewBudget(1), fixPriority(Deferrable), 16)
			if isExpectedToDefer && actual < 10*busyTime || !isExpectedToDefer && actual != busyTime {
				t.Errorf("transfers of %v took %v at %v per byte", busyTime, actual, byteTime)
			}
		})
	}
}

func TestWaitingTransferPassesStuckOne(t *testing.T) {
	for name, expected := range map[string]time.Duration{"normal": stuckTransferTime, "urgent": 0, "cancelled": 0} {
		synctest.Test(t, func(t *testing.T) {
			budget, start := NewBudget(1), time.Now()
			var tasks sync.WaitGroup
			tasks.Go(func() {
				(&testDisk{byteTime: time.Millisecond}).writeBuffers(t.Context(), budget, fixPriority(Normal), 1)
			})
			synctest.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if name == "cancelled" {
				time.AfterFunc(time.Millisecond, cancel)
			}
			getPriority := func() Priority {
				if name == "urgent" && time.Since(start) > 0 {
					return Urgent
				}
				return Normal
			}
			if actual := new(testDisk).writeBuffers(ctx, budget, getPriority, 1); actual != expected+priorityCheckInterval {
				t.Errorf("the %s transfer waited for %v, expected %v", name, actual, expected+priorityCheckInterval)
			}
			tasks.Wait()
		})
	}
}
