package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const logRetryDelay = 100 * time.Millisecond

// Log is the durable log of a node's groups; see wal.Log.
type Log interface {
	Append(records []raftlog.Record) error
	Release(group layout.GroupID, index uint64)
}

// LogWriter is the actor at message.LogPort. Its Flush blocks on the disk.
type LogWriter struct {
	log      Log
	outbox   message.Outbox
	records  []raftlog.Record
	releases []logRelease
	sequence uint64
	retryAt  time.Time
}

// NewLogWriter returns a LogWriter.
func NewLogWriter(log Log, outbox message.Outbox) *LogWriter {
	return &LogWriter{log: log, outbox: outbox}
}

// Receive implements message.Actor.
func (w *LogWriter) Receive(_ time.Time, m message.Message) {
	switch event := m.Event.(type) {
	case logWrite:
		w.records, w.sequence = append(w.records, event.records...), event.sequence
	case logRelease:
		w.releases = append(w.releases, event)
	}
}

// Flush implements message.Actor. A failed write is retried and never acknowledged, so a full disk acts as a stalled one.
func (w *LogWriter) Flush(now time.Time) time.Time {
	// Releases come first, because they can free the space that the write needs.
	for _, release := range w.releases {
		w.log.Release(release.group, release.index)
	}
	w.releases = w.releases[:0]
	if len(w.records) == 0 {
		return time.Time{}
	}
	if now.Before(w.retryAt) {
		return w.retryAt
	}
	if w.log.Append(w.records) != nil {
		w.retryAt = now.Add(logRetryDelay)
		return w.retryAt
	}
	clear(w.records)
	w.records = w.records[:0]
	w.outbox.Post(message.ReplicationPort, logSynced{w.sequence})
	return time.Time{}
}
