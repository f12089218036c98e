package leaders

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestSilentGroupsDoNotStarveQueriesOfLaterGroups(t *testing.T) {
	const groupCount, duration = 60, 60 * querySpacing
	sender := &recordingSender{}
	tracker := NewTracker(newLayout(groupCount), message.Outbox{Sender: sender})
	for elapsed := time.Duration(0); elapsed < duration; elapsed += 10 * time.Millisecond {
		for group := range layout.GroupID(groupCount) {
			tracker.Query(startTime.Add(elapsed), group)
		}
	}
	isQueried := map[layout.NodeID]bool{}
	for _, m := range sender.messages {
		isQueried[m.To.Node/layout.ReplicaCount] = true
	}
	if queryCount := len(sender.messages) / (1 + askedCount); len(isQueried) != groupCount || queryCount > queryBurst+groupCount {
		t.Fatalf("%d queries reached %d of %d groups", queryCount, len(isQueried), groupCount)
	}
}
