package node

import (
	"context"
	"errors"
	"os"
	runtimemetrics "runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

const usageInterval = 100 * time.Millisecond

// captureTrace records until the end of ctx.
func (n *node) captureTrace(ctx context.Context) (*trace.Trace, error) {
	start, ticker := time.Now(), time.NewTicker(usageInterval)
	defer ticker.Stop()
	if !n.recorder.Start(start) {
		return nil, errors.New("another trace of this node is in progress")
	}
	t := &trace.Trace{Node: &n.self.ID, Name: n.Name}
	t.Hostname, _ = os.Hostname() // Without it, clocks count as equal.
	defer n.recorder.Stop(t)
	for _, group := range n.getConfig().Layout.Groups {
		t.GroupKinds = append(t.GroupKinds, group.Kind.String())
	}
	runQueue, idle := newRunQueueClock(), newIdleClock()
	defer runQueue.closeFiles()
	defer idle.closeFile()
	for ctx.Err() == nil && n.recorder.IsActive() {
		usage := n.readUsage(runQueue, idle)
		usage.Time = time.Since(start).Seconds()
		t.Usage = append(t.Usage, usage)
		<-ticker.C
	}
	return t, nil
}

func (n *node) readUsage(runQueue *runQueueClock, idle *idleClock) trace.Usage {
	var process unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &process) // It fails only for invalid arguments.
	collector := []runtimemetrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	runtimemetrics.Read(collector)
	runQueue.readTime()
	shared, others := n.router.scheduler.GetThreadTimes()
	usage := trace.Usage{
		UserCPU: time.Duration(process.Utime.Nano()).Seconds(), SystemCPU: time.Duration(process.Stime.Nano()).Seconds(),
		RunQueue: runQueue.threadTotal.Seconds(), CollectorCPU: collector[0].Value.Float64(), LogSync: time.Duration(n.log.appendNanoseconds.Load()).Seconds(),
		PageFaults: float64(process.Minflt + process.Majflt), SharedThread: convertThreadTimes(shared), OtherThreads: convertThreadTimes(others),
	}
	if idle != nil {
		usage.MachineIdle, usage.MachineSteal = idle.readTime().Seconds(), idle.stealTotal.Seconds()
	}
	return usage
}

func convertThreadTimes(t eventloop.ThreadTimes) trace.ThreadUsage {
	return trace.ThreadUsage{
		Computing: (t.Running - t.Sending).Seconds(), Sending: t.Sending.Seconds(),
		AwaitingAnswers: t.AwaitingAnswers.Seconds(), AwaitingInput: t.AwaitingInput.Seconds(),
	}
}
