package layout

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/version"
)

func changeTimeout(previous *Topology, timeout time.Duration, now time.Time) *Topology {
	next := previous.Clone()
	next.Settings.DeadNodeTimeout = timeout
	next.StartEpoch(previous, now)
	return next
}

func TestMergeKeepsSettingOfLastChange(t *testing.T) {
	copied, now := newTestTopology(), time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)
	copied.Epoch, copied.ClusterVersion = 2, version.Second
	lost := changeTimeout(changeTimeout(copied, time.Minute, now), 9*time.Minute, now)
	current := changeTimeout(copied, time.Hour, now.Add(time.Second))
	for _, merged := range []*Topology{lost.Merge(current), current.Merge(lost), lost.Merge(current).Merge(lost)} {
		if merged.Epoch != lost.Epoch || merged.Settings != current.Settings {
			t.Errorf("the merge is %s, expected the epoch %d and the settings %+v", merged.Encode(), lost.Epoch, current.Settings)
		}
	}
	if next := changeTimeout(current, 3*time.Minute, now.Add(-time.Hour)); current.Merge(next).Settings != next.Settings {
		t.Error("the change by a leader whose clock is behind has lost against its predecessor")
	}
	copied.ClusterVersion = version.Initial
	if next := changeTimeout(copied, time.Hour, now); !next.ChangedAt.IsZero() {
		t.Errorf("cluster version 1 has changed_at %v, expected none", next.ChangedAt)
	}
}
