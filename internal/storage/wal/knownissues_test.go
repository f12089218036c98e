package wal

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A mark of an earlier release names no node, and only its own log tells whether it has served clients.
func TestVersion3MarkOfAbsentDiskFlagsIntactLogAsExpected(t *testing.T) {
	h, _ := newMemoryHarness(t, 1)
	h.writeVersion3Log(nil, position{}, createEntryRecord(1, nil))
	requireNoError(t, saveMark(h.runFiles, markFileName, mark{markFields: markFields{Lineage: lineageID{2}, Last: position{Sequence: 9}}}))
	if damage := h.reopen()[testGroups[0]].HardState.Damage; damage != raftlog.RolledBack {
		t.Fatalf("Damage is %d, expected the known issue's RolledBack", damage)
	}
	t.Logf("expected failure: %v", h.log.GetDamage())
}
