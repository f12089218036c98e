package participant

import (
	"strconv"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
)

func TestOnlyLeaderWithLeaseExceedsSavedRowLimit(t *testing.T) {
	values, start := make(map[string]string, maxSavedRowCount+1), time.Unix(1000, 0)
	for i := range maxSavedRowCount + 1 {
		values[strconv.Itoa(i)] = ""
	}
	for name, test := range map[string]struct {
		elapsed          time.Duration
		isLeader, isKept bool
	}{
		"a leader within its lease": {commit.BackupLeaseDuration - 1, true, true},
		"a leader after its lease":  {commit.BackupLeaseDuration, true, false},
		"a follower":                {0, false, false},
	} {
		rows := savedRows{values: values}
		rows.expire(start, test.isLeader)
		if rows.expire(start.Add(test.elapsed), test.isLeader); (rows.values != nil) != test.isKept {
			t.Errorf("%s has %d rows, but isKept is %t", name, len(rows.values), test.isKept)
		}
	}
}
