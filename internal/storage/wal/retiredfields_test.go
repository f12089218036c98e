package wal

import (
	"encoding/binary"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// Release 47213b0 verified five old disks, and remembered that only in a field which this release does not write.
func TestUnconfirmedCopyOfEarlierReleaseOpensAsRolledBack(t *testing.T) {
	const term, restoredTerm = 9, 7
	for confirmedTerm, expected := range map[uint64]raftlog.Damage{restoredTerm: raftlog.RolledBack, restoredTerm + 1: raftlog.Undamaged} {
		var payload []byte
		for _, field := range []uint64{
			0, flagVerified | flagRecoveryTerm | flagExtensions, 0, term, 1, 20, restoredTerm, // From the group to the recovery term.
			restoredTerm, confirmedTerm, 5, restoredTerm, 3, 42, 11, 12, 13, 14, 15, 0, 0,
		} {
			payload = binary.AppendUvarint(payload, field)
		}
		records, isValid := parseRecords(payload)
		if !isValid || len(records) != 1 {
			t.Fatalf("parseRecords returned %+v and %t, expected one record", records, isValid)
		}
		state := records[0].State
		if state.Damage != expected || state.IsVerified != (expected == raftlog.Undamaged) || state.HistoryID != 42 || state.DiskEpochs[4] != 15 {
			t.Errorf("the state with the confirmed term %d is %+v, expected the damage %d", confirmedTerm, state, expected)
		}
	}
}
