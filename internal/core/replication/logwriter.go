package replication

import (
	"errors"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const logRetryDelay = 100 * time.Millisecond

// Log is the durable log of a node's groups; see wal.Log and wal.AsyncLog.
type Log interface {
	// Append can return raftlog.ErrInProgress. The driver then flushes the LogWriter when the write has ended.
	Append(records []raftlog.Record) error
	Release(group layout.GroupID, index uint64)
}

// LogWriter is the actor at message.LogPort. It has one write in progress at a time.
type LogWriter struct {
	log    Log
	outbox message.Outbox
	// queued collects the records that arrive while current is being written.
	current, queued logWrite
	retryAt         time.Time
}

// NewLogWriter returns a LogWriter.
func NewLogWriter(log Log, outbox message.Outbox) *LogWriter {
	return &LogWriter{log: log, outbox: outbox}
}

// Receive implements message.Actor.
func (w *LogWriter) Receive(_ time.Time, m message.Message) {
	switch event := m.Event.(type) {
	case logWrite:
		w.queued = logWrite{event.sequence, append(w.queued.records, event.records...)}
	case logRelease:
		w.log.Release(event.group, event.index)
	}
}

// Flush implements message.Actor. A failed write is retried and never acknowledged, so a full disk acts as a stalled one.
func (w *LogWriter) Flush(now time.Time) time.Time {
	for !now.Before(w.retryAt) {
		if len(w.current.records) == 0 {
			w.current, w.queued = w.queued, w.current
			if len(w.current.records) > 0 {
				w.outbox.Recorder.Record(trace.Event{Kind: trace.LogWriteStarted, Number: w.current.sequence})
			}
		}
		if !w.continueWrite(now) && !now.Before(w.retryAt) {
			return time.Time{}
		}
	}
	return w.retryAt
}

// PollWrite acknowledges the write in progress if it has ended, and leaves the next one to Flush.
func (w *LogWriter) PollWrite(now time.Time) {
	if len(w.current.records) > 0 && !now.Before(w.retryAt) {
		w.continueWrite(now)
	}
}

// continueWrite reports whether it has acknowledged w.current.
func (w *LogWriter) continueWrite(now time.Time) bool {
	err := w.log.Append(w.current.records) // Without records, it starts the releases.
	if len(w.current.records) == 0 || errors.Is(err, raftlog.ErrInProgress) {
		return false
	}
	if err != nil {
		w.retryAt = now.Add(logRetryDelay)
		return false
	}
	w.outbox.Recorder.Record(trace.Event{Kind: trace.LogSynced, Number: w.current.sequence})
	w.outbox.Post(message.ReplicationPort, logSynced{w.current.sequence})
	clear(w.current.records)
	w.current.records = w.current.records[:0]
	return true
}
