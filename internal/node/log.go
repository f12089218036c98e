package node

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// stallPollInterval is the delay with which an injected stall ends.
const stallPollInterval = 10 * time.Millisecond

// monitoredLog reports the log's errors to operators, and injects disk faults.
type monitoredLog struct {
	// AsyncLog is nil on a node without groups.
	*wal.AsyncLog
	node           *node
	loop           *eventloop.Loop
	wakeDescriptor int
	saveDiskEpochs replication.DiskEpochSaver
	// startedAt is the start of the Append in progress, or zero.
	startedAt         time.Time
	stallTimer        *time.Timer
	lastError         atomic.Pointer[error]
	isStalled, isFull atomic.Bool
	// injectedDelay precedes each Append.
	injectedDelay     atomic.Int64
	isAppending       atomic.Bool
	appendCount       atomic.Int64
	appendNanoseconds atomic.Int64
}

func (l *monitoredLog) open(n *node, options wal.Options) (map[layout.GroupID]raftlog.GroupLog, error) {
	if l.node == nil { // A start on a full disk repeats this call, and the scheduler keeps the descriptor until it stops.
		loop := n.router.drivers[message.LogPort].loop
		wakeDescriptor, err := n.router.scheduler.AddWakeDescriptor(loop)
		if err != nil {
			return nil, err
		}
		l.node, l.loop, l.wakeDescriptor, l.stallTimer = n, loop, wakeDescriptor, time.AfterFunc(0, loop.Wake)
	}
	log, storedLogs, err := wal.Open(options)
	if err != nil {
		return nil, err
	}
	l.saveDiskEpochs = log.SaveDiskEpochs
	if l.AsyncLog, err = wal.NewAsyncLog(log, l.wakeDescriptor, l.loop.Wake); err != nil {
		return nil, err
	}
	l.OnRetry = l.reportRetry
	return storedLogs, nil
}

// reportRetry is silent while recordResult reports a lasting error.
func (l *monitoredLog) reportRetry(cause error) {
	if l.lastError.Load() == nil {
		l.node.Logger.Warn("an asynchronous log write failed, and is repeated; check the disk", "directory", l.node.DataDirectory, "error", cause)
	}
}

func (l *monitoredLog) countSegments() int {
	if l.AsyncLog == nil {
		return 0
	}
	return l.CountSegments()
}

// limitIOPS emulates a disk on which an Append takes two operations, a write and a flush. Zero removes the limit.
func (l *monitoredLog) limitIOPS(iops float64) {
	var delay time.Duration
	if iops > 0 {
		delay = time.Duration(2 * float64(time.Second) / iops)
	}
	l.injectedDelay.Store(int64(delay))
}

// Append implements replication.Log.
func (l *monitoredLog) Append(records []raftlog.Record) error {
	if len(records) == 0 {
		return l.AsyncLog.Append(nil)
	}
	l.isAppending.Store(true)
	if l.isStalled.Load() {
		l.stallTimer.Reset(stallPollInterval)
		return raftlog.ErrInProgress
	}
	if l.startedAt.IsZero() {
		l.startedAt = l.loop.Now()
	}
	if wait := time.Duration(l.injectedDelay.Load()) - l.loop.Now().Sub(l.startedAt); wait > 0 {
		l.stallTimer.Reset(wait)
		return raftlog.ErrInProgress
	}
	var err error = syscall.ENOSPC
	if !l.isFull.Load() {
		err = l.AsyncLog.Append(records)
	}
	if !errors.Is(err, raftlog.ErrInProgress) {
		l.recordResult(err)
	}
	return err
}

func (l *monitoredLog) recordResult(err error) {
	l.isAppending.Store(false)
	l.appendCount.Add(1)
	l.appendNanoseconds.Add(int64(l.loop.Now().Sub(l.startedAt)))
	l.startedAt = time.Time{}
	if hadError := l.lastError.Load() != nil; err != nil && !hadError {
		wrapped := fmt.Errorf("write the log in %s: %w", l.node.DataDirectory, err)
		l.lastError.Store(&wrapped)
		l.node.Logger.Error("this node acknowledges nothing until the log is writable", "error", wrapped)
	} else if err == nil && hadError {
		l.lastError.Store(nil)
		l.node.Logger.Info("the log is writable again")
	}
}
