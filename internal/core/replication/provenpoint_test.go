package replication

import "testing"

// A backup continues an earlier one only if every group proves that it has that backup's point.
func TestLostPointIsNeverProven(t *testing.T) {
	replica, lost := new(Replica), HistoryPoint{Index: 1, ID: 99, Term: 1}
	history := History{replica: replica}
	for index := uint64(1); index <= maxChainLength+1; index++ {
		latest := HistoryPoint{Index: index, ID: index, Term: index}
		replica.extendChain(latest)
		replica.applied.Index = index
		if history.ProvesPoint(lost) || !history.ProvesPoint(latest) {
			t.Fatalf("after %d points, ProvesPoint is %t for a lost point and %t for the latest", index, history.ProvesPoint(lost), history.ProvesPoint(latest))
		}
	}
}
