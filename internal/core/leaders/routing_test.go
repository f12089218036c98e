package leaders

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

var startTime = time.Unix(1_000_000, 0)

type recordingSender struct{ messages []message.Message }

func (s *recordingSender) Send(m message.Message) { s.messages = append(s.messages, m) }

func (s *recordingSender) takeMessages(t *testing.T, subject string, expectedCount int) []message.Message {
	t.Helper()
	messages := s.messages
	s.messages = nil
	if len(messages) != expectedCount {
		t.Fatalf("%s: expected %d messages, got %d", subject, expectedCount, len(messages))
	}
	return messages
}

// newLayout gives each group five nodes of its own. Group 0 has the members 0 to 4.
func newLayout(groupCount int) *layout.Layout {
	groups := make([]layout.Group, groupCount)
	for i := range groupCount * layout.ReplicaCount {
		groups[i/layout.ReplicaCount].Members[i%layout.ReplicaCount] = layout.NodeID(i)
	}
	return layout.New(groups, 0)
}

func newFollowerAnnouncer(sender message.Sender) *Announcer {
	l := newLayout(1)
	return NewAnnouncer(l, &l.Groups[0], message.Outbox{Self: message.Address{Node: 4}, Sender: sender})
}

func TestNewLeaderNotifiesOnlyItsNeighbors(t *testing.T) {
	groups := newLayout(5).Groups
	for i, kind := range []layout.Kind{layout.Order, layout.Order, layout.Payment, layout.Payment, layout.Inventory} {
		groups[i].ID, groups[i].Kind = layout.GroupID(i), kind
		groups[i].FirstSlot, groups[i].EndSlot = layout.Slot(i%2*layout.SlotCount/2), layout.Slot((i%2+1)*layout.SlotCount/2)
	}
	sender := &recordingSender{}
	NewAnnouncer(layout.New(groups, 0), &groups[3], message.Outbox{Self: message.Address{Node: groups[3].Members[0]}, Sender: sender}).SetLeader(startTime, 2, 0)
	for _, m := range sender.takeMessages(t, "hints to two sets' gateways and one order group", 3*layout.ReplicaCount) {
		if groups[1].FindMember(m.To.Node) < 0 && groups[3].FindMember(m.To.Node) < 0 {
			t.Errorf("node %d was notified, although it shares no customer with the group", m.To.Node)
		}
	}
}

func TestTrackerFollowsOnlyNewerTerms(t *testing.T) {
	sender := &recordingSender{}
	tracker, announcer := NewTracker(newLayout(1), message.Outbox{}), newFollowerAnnouncer(sender)
	announcer.AnswerQuery(startTime, message.Address{})
	for _, step := range []struct {
		term           uint64
		member         int
		expectedLeader layout.NodeID
		isChanged      bool
	}{
		{2, 0, 0, false}, // The first hint confirms the preferred leader.
		{4, 3, 3, true},
		{4, 3, 3, false},
		{3, 1, 3, false},
		{5, 3, 3, true}, // A reelected leader has dropped its requests.
		{6, layout.ReplicaCount, 3, false},
	} {
		announcer.SetLeader(startTime, step.term, step.member)
		_, reader := sender.takeMessages(t, "hint", 1)[0].Open()
		if _, isChanged := tracker.ReceiveHint(&reader); isChanged != step.isChanged || tracker.GetLeader(0).Node != step.expectedLeader {
			t.Fatalf("%+v: got leader %d and isChanged=%t", step, tracker.GetLeader(0).Node, isChanged)
		}
	}
}

func TestFirstHintCanCountAsChange(t *testing.T) {
	sender := &recordingSender{}
	tracker, announcer := NewTracker(newLayout(1), message.Outbox{}), newFollowerAnnouncer(sender)
	tracker.IsFirstHintChange = true
	announcer.AnswerQuery(startTime, message.Address{})
	for _, expected := range []bool{true, false} {
		announcer.SetLeader(startTime, 2, 0)
		_, reader := sender.takeMessages(t, "hint", 1)[0].Open()
		if _, isChanged := tracker.ReceiveHint(&reader); isChanged != expected {
			t.Fatalf("isChanged is %t, expected %t", isChanged, expected)
		}
	}
}

func TestAnnouncerNotifiesEachWatcherOnceUntilExpiry(t *testing.T) {
	sender := &recordingSender{}
	announcer := newFollowerAnnouncer(sender)
	for _, node := range []layout.NodeID{7, 8, 7} {
		announcer.AnswerQuery(startTime, message.Address{Node: node})
	}
	sender.takeMessages(t, "answers without a leader", 0)
	announcer.SetLeader(startTime.Add(watchDuration), 2, 1)
	sender.takeMessages(t, "notifications", 2)
	later := startTime.Add(2 * watchDuration)
	announcer.SetLeader(later, 3, 2)
	sender.takeMessages(t, "notifications after expiry", 0)
	announcer.AnswerQuery(later, message.Address{Node: 7})
	sender.takeMessages(t, "answers with a leader", 1)
}

func TestQueriesAreRateLimited(t *testing.T) {
	sender := &recordingSender{}
	tracker := NewTracker(newLayout(1), message.Outbox{Sender: sender})
	for _, elapsed := range []time.Duration{0, queryInterval - 1, queryInterval} {
		tracker.Query(startTime.Add(elapsed), 0)
	}
	sender.takeMessages(t, "queries of one group", 2*(1+askedCount))

	const groupCount = 3 * queryBurst
	tracker = NewTracker(newLayout(groupCount), message.Outbox{Sender: sender})
	for step, expectedCount := range []int{queryBurst, 1, 1} {
		for group := range layout.GroupID(groupCount) {
			tracker.Query(startTime.Add(time.Duration(step)*querySpacing), group)
		}
		sender.takeMessages(t, "queries of many groups", expectedCount*(1+askedCount))
	}
}
