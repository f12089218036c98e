package raftlog

import "testing"

func TestGivenUpEpochIsBetweenItsDiskAndNextRecovery(t *testing.T) {
	ascending := []DiskEpoch{0, DiskEpoch(0).GiveUp(), 1, DiskEpoch(1).GiveUp(), 1 << 60, DiskEpoch(1 << 60).GiveUp()}
	for i, first := range ascending {
		for j, second := range ascending {
			if first.IsBefore(second) != (i < j) {
				t.Errorf("%#x.IsBefore(%#x) is %t", first, second, i >= j)
			}
		}
		if first.IsGivenUp() != (i%2 == 1) || first.GetNumber() != uint64(ascending[i&^1]) {
			t.Errorf("%#x has IsGivenUp %t and the number %#x", first, first.IsGivenUp(), first.GetNumber())
		}
	}
}
