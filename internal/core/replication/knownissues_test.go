package replication

import "testing"

// backup replaces a directory's backup if the group's history has its point.
func TestLostPointIsAcceptedAfterManyElectionsAsExpected(t *testing.T) {
	replica, lost := new(Replica), HistoryPoint{Index: 1, ID: 99, Term: 1}
	for index := uint64(1); index <= maxChainLength+1; index++ {
		replica.extendChain(HistoryPoint{Index: index, ID: index, Term: index})
		replica.applied.index = index
		if isAccepted, expected := (History{replica: replica}).ContainsPoint(lost), index > maxChainLength; isAccepted != expected {
			t.Fatalf("ContainsPoint is %t after %d points, expected the known issue's %t", isAccepted, index, expected)
		}
	}
	t.Logf("expected failure: the history has a lost point after %d elections", maxChainLength/2)
}
