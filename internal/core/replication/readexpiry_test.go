package replication

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

type proposalSink struct{}

func (proposalSink) Send(message.Message) {}

func TestReadsExpireAtLeaderThatCannotCommit(t *testing.T) {
	proposer, waitingCount := newProposer(0, 1, message.Outbox{Sender: proposalSink{}}), 0
	for second := range int64(60) {
		startedAt := time.Unix(second, 0)
		waitingCount++
		proposer.ConfirmRead(func(now time.Time, isConfirmed bool) {
			waitingCount--
			if age := now.Sub(startedAt); isConfirmed || age < 5*time.Second {
				t.Errorf("a read ended after %v with isConfirmed %t, expected a refusal after at least 5 s", age, isConfirmed)
			}
		})
		proposer.startRound(startedAt, false)
	}
	if waitingCount > 10 {
		t.Fatalf("%d reads wait, expected at most 10", waitingCount)
	}
}
