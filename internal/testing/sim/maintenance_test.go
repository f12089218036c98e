package sim

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *scenario) maintain(group layout.GroupID, action schema.Maintenance) schema.GroupState {
	var body []byte
	s.callGroup(group, schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}, func(response schema.Response) { body = response.Body })
	s.runUntil("the group's state", func() bool { return body != nil })
	return mustDecode(schema.DecodeGroupState(body))
}

func TestStoppedGroupFinishesItsTransactionsAndRefusesRestoreOverData(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isVote)
		checkout := s.send(s.newCheckout("key", 1))
		s.awaitPrepared(1)
		stopped := s.maintain(orderGroup, schema.Maintenance{Action: schema.StopWrites})
		requireEqual("the number of pending transactions", stopped.PendingCount, 1)
		s.releaseMessages()
		s.awaitOutcome(checkout, schema.OK)
		requireEqual("the mode after a restore's start", s.maintain(orderGroup, schema.Maintenance{Action: schema.StartRestore, BackupID: 1}).Mode, schema.ReadOnly)
		s.maintain(orderGroup, schema.Maintenance{Action: schema.ResumeWrites, Number: stopped.ModeVersion})
		requireEqual("the mode after a late copy of the stop", s.maintain(orderGroup, schema.Maintenance{Action: schema.StopWrites}).Mode, schema.Serving)
		s.requireSold(1)
	})
}
