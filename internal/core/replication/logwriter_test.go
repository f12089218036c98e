package replication

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// manualLog completes a write only after isComplete is set. It also receives the LogWriter's acknowledgements.
type manualLog struct {
	isWriting, isComplete bool
	writeCount            int
	syncedSequence        uint64
}

func (l *manualLog) Append(records []raftlog.Record) error {
	if len(records) == 0 || l.isComplete {
		l.isWriting, l.isComplete = false, false
		return nil
	}
	if !l.isWriting {
		l.isWriting = true
		l.writeCount++
	}
	return raftlog.ErrInProgress
}

func (l *manualLog) Release(layout.GroupID, uint64) {}

func (l *manualLog) Send(m message.Message) { l.syncedSequence = m.Event.(logSynced).sequence }

func TestPollWriteAcknowledgesWriteAndStartsNone(t *testing.T) {
	log, now := new(manualLog), time.Unix(1, 0)
	writer := NewLogWriter(log, message.Outbox{Sender: log})
	runStep := func(name string, step func(time.Time), expectedWriteCount int, expectedSequence uint64) {
		t.Helper()
		if step(now); log.writeCount != expectedWriteCount || log.syncedSequence != expectedSequence {
			t.Fatalf("after %s, %d writes have started and sequence %d is acknowledged; expected %d and %d",
				name, log.writeCount, log.syncedSequence, expectedWriteCount, expectedSequence)
		}
	}
	flush := func(now time.Time) { writer.Flush(now) }
	writer.Receive(now, message.Message{Event: logWrite{1, []raftlog.Record{{}}}})
	runStep("PollWrite without a write", writer.PollWrite, 0, 0)
	runStep("the first Flush", flush, 1, 0)
	writer.Receive(now, message.Message{Event: logWrite{2, []raftlog.Record{{}}}})
	runStep("PollWrite during the write", writer.PollWrite, 1, 0)
	log.isComplete = true
	runStep("PollWrite after the write", writer.PollWrite, 1, 1)
	runStep("the second Flush", flush, 2, 1)
}
