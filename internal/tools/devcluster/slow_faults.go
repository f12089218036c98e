package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
)

// throttlePeriod is the default period of a container's CPU quota.
const throttlePeriod = 100 * time.Millisecond

// SlowDown applies the non-zero fields of slowness to nodes.
func (j *Injector) SlowDown(ctx context.Context, slowness control.Slowness, names ...string) error {
	if err := slowness.Validate(); err != nil {
		return err
	}
	return j.updateFaults(ctx, names, func(_ string, faults *control.Faults) {
		faults.DelayMilliseconds = cmp.Or(slowness.DelayMilliseconds, faults.DelayMilliseconds)
		faults.LossPercent = cmp.Or(slowness.LossPercent, faults.LossPercent)
		faults.MegabitsPerSecond = cmp.Or(slowness.MegabitsPerSecond, faults.MegabitsPerSecond)
		faults.DiskIOPS = cmp.Or(slowness.DiskIOPS, faults.DiskIOPS)
	})
}

// ThrottleCPU lets nodes run for only percent of each throttlePeriod, as an exhausted CPU quota does. The value 100 ends
// that, and so do Pause and Restart.
func (c *Cluster) ThrottleCPU(percent int, names ...string) error {
	if percent < 1 || percent > 100 {
		return fmt.Errorf("the CPU share is %d%%; expected 1 to 100", percent)
	}
	return c.applyToNodes(names, func(node *supervisedNode) error {
		node.endThrottling()
		if percent == 100 {
			return nil
		}
		if !node.isRunning() || node.isPaused {
			return errNotRunning
		}
		node.startThrottling(throttlePeriod * time.Duration(percent) / 100)
		return nil
	})
}

func (n *supervisedNode) startThrottling(runTime time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	done, target := make(chan struct{}), n.process.command.Process
	n.stopThrottling = func() {
		cancel()
		<-done
	}
	sleep := func(duration time.Duration) {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			// A signal fails only if the process has exited.
			_ = target.Signal(syscall.SIGSTOP)
			sleep(throttlePeriod - runTime)
			_ = target.Signal(syscall.SIGCONT)
			sleep(runTime)
		}
	}()
}

func (n *supervisedNode) endThrottling() {
	if n.stopThrottling != nil {
		n.stopThrottling()
		n.stopThrottling = nil
	}
}
