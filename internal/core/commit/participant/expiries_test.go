package participant

import (
	"testing"
	"time"
)

func TestExpiryKeepsDeadlineWhileDebitsLeaveInTime(t *testing.T) {
	const shortTime = maxDebitDelay - time.Millisecond
	now := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		undrainedTime, oldestDebitAge, drainTime time.Duration
		hasDeadline                              bool
	}{
		"queue has drained recently":     {shortTime, maxDebitDelay, maxDebitDelay, true},
		"busy queue has only new debits": {3 * time.Second, shortTime, shortTime, true},
		"one debit has waited too long":  {maxDebitDelay, maxDebitDelay, shortTime, false},
		"drainTime is too long":          {maxDebitDelay, shortTime, maxDebitDelay, false},
	} {
		q := prepareQueue{undrainedSince: now.Add(-test.undrainedTime), drainTime: test.drainTime, debits: debitRange{firstQueuedAt: now.Add(-test.oldestDebitAge)}}
		q.expiries.add(&queuedPrepare{queuedAt: now, timeout: time.Millisecond})
		if hasDeadline := !q.getExpiryDeadline(now).IsZero(); hasDeadline != test.hasDeadline {
			t.Errorf("%s: hasDeadline is %t, expected %t", name, hasDeadline, test.hasDeadline)
		}
	}
}
