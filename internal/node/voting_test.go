package node

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/control"
)

func TestCatchUpCheck(t *testing.T) {
	newFollower := func(announcedIndex, appliedIndex uint64) control.GroupStatus {
		return control.GroupStatus{State: "follower", Leader: "order-1", LeaderCommitIndex: announcedIndex, CommitIndex: appliedIndex, AppliedIndex: appliedIndex}
	}
	for name, test := range map[string]struct {
		statuses   []control.GroupStatus
		isCaughtUp bool
	}{
		"follower":                       {[]control.GroupStatus{newFollower(10, 10), newFollower(11, 11)}, true},
		"follower under load":            {[]control.GroupStatus{newFollower(10, 8), newFollower(12, 10), newFollower(14, 12)}, true},
		"follower with a backlog":        {[]control.GroupStatus{newFollower(900, 10), newFollower(901, 500)}, false},
		"follower that needs a snapshot": {[]control.GroupStatus{newFollower(0, 10), newFollower(10, 10), newFollower(10, 10)}, false},
		"follower without a leader":      {[]control.GroupStatus{newFollower(10, 10), {State: "follower", LeaderCommitIndex: 11, AppliedIndex: 11}}, false},
		"recovering replica":             {[]control.GroupStatus{newFollower(10, 10), {State: "recovering", Leader: "order-1", LeaderCommitIndex: 11, AppliedIndex: 11}}, false},
		"leader":                         {[]control.GroupStatus{{State: "leader", CommitIndex: 10, AppliedIndex: 10}, {State: "leader", CommitIndex: 11, AppliedIndex: 11}}, true},
		"retired replica":                {[]control.GroupStatus{{State: "follower", Leader: "order-1", IsStandby: true}}, true},
		"follower with a full disk":      {[]control.GroupStatus{newFollower(10, 10), {State: "follower", Leader: "order-1", LeaderCommitIndex: 11, AppliedIndex: 11, VoteObstacle: "full"}}, false},
		"leader without a quorum":        {[]control.GroupStatus{{State: "leader", CommitIndex: 10, AppliedIndex: 10}, {State: "leader", CommitIndex: 10, AppliedIndex: 10}}, false},
	} {
		var check catchUpCheck
		var err error
		for _, status := range test.statuses {
			err = check.observeStatus(status)
		}
		if test.isCaughtUp != (err == nil) {
			t.Errorf("%s: got the error %v, but isCaughtUp is %t", name, err, test.isCaughtUp)
		}
	}
}
