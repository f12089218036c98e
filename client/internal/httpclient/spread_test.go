package httpclient

import "testing"

func TestGroupsKeepToTheirOwnConnections(t *testing.T) {
	const slotCount = 16384
	for groupCount := 1; groupCount <= 20; groupCount++ {
		for connectionCount := 1; connectionCount <= maxHTTP2Connections; connectionCount++ {
			groupCounts := make([]int, connectionCount)
			for group := range groupCount {
				first, end := NewAffinity(group*slotCount/groupCount, (group+1)*slotCount/groupCount, slotCount).getRange(connectionCount)
				if first >= end {
					t.Fatalf("group %d of %d has none of %d connections", group, groupCount, connectionCount)
				}
				for index := first; index < end; index++ {
					groupCounts[index]++
				}
			}
			areAligned := groupCount&(groupCount-1) == 0 && connectionCount&(connectionCount-1) == 0
			for index, count := range groupCounts {
				if count == 0 || areAligned && count != max(groupCount/connectionCount, 1) {
					t.Errorf("connection %d of %d has %d of %d groups", index, connectionCount, count, groupCount)
				}
			}
		}
	}
}

func TestSpreadFollowsLoad(t *testing.T) {
	shift := int32(0)
	for _, step := range []struct {
		load          int64
		expectedShift int32
	}{{targetLoad, 0}, {3 * targetLoad, 2}, {targetLoad + 1, 2}, {100_000, 3}, {0, 2}, {0, 1}, {0, 0}, {0, 0}} {
		if shift = computeSpreadShift(shift, step.load); shift != step.expectedShift {
			t.Fatalf("the load %d gave the shift %d, expected %d", step.load, shift, step.expectedShift)
		}
	}
}
