package wal

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

func TestGroupThatOneStartOmitsKeepsItsRecordsUnlessItIsDeleted(t *testing.T) {
	const group = 9
	for _, test := range []struct {
		name                   string
		isDeleted, isReboot    bool
		expectedEntryCount     int
		isExpectedToBeVerified bool
	}{
		{name: "restart", expectedEntryCount: 1, isExpectedToBeVerified: true},
		{name: "reboot", isReboot: true, expectedEntryCount: 1},
		{name: "deletion", isDeleted: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			options := Options{Files: NewMemoryFileSystem(), Marks: watermark.NewMemoryStore(), SegmentSize: 64 << 10}
			runProcess := func(groups, deletedGroups []layout.GroupID, records ...raftlog.Record) raftlog.GroupLog {
				options.Groups, options.DeletedGroups = groups, deletedGroups
				log, logs, err := Open(options)
				requireNoError(t, err)
				requireNoError(t, log.Append(records))
				requireNoError(t, log.Close())
				return logs[group]
			}
			state := raftlog.ReplicaState{HardState: raftlog.HardState{Term: 2}, RecoveryState: raftlog.RecoveryState{IsVerified: true}}
			runProcess([]layout.GroupID{1, group}, nil, raftlog.Record{Group: group, State: state, Entries: []raftlog.Entry{{Index: 1, Term: 2}}})
			var deletedGroups []layout.GroupID
			if test.isDeleted {
				deletedGroups = append(deletedGroups, group)
			}
			if test.isReboot {
				options.Marks = watermark.NewMemoryStore()
			}
			runProcess([]layout.GroupID{1}, deletedGroups, raftlog.Record{Group: 1, State: state})
			stored := runProcess([]layout.GroupID{1, group}, nil)
			if len(stored.Entries) != test.expectedEntryCount || stored.State.IsVerified != test.isExpectedToBeVerified {
				t.Errorf("the group has %+v, expected %d entries and IsVerified %t", stored, test.expectedEntryCount, test.isExpectedToBeVerified)
			}
		})
	}
}

func TestLogOfManyGroupsIsIntactAfterRestart(t *testing.T) {
	options := Options{Files: NewMemoryFileSystem(), Marks: watermark.NewMemoryStore(), SegmentSize: 4 << 20}
	for group := range layout.GroupID(4096) {
		options.Groups = append(options.Groups, group)
	}
	log, _, err := Open(options)
	requireNoError(t, err)
	requireNoError(t, log.Append([]raftlog.Record{{Group: 1, State: verifiedState, Entries: []raftlog.Entry{{Index: 1, Term: 1}}}}))
	requireNoError(t, log.Close())
	options.Groups = options.Groups[:2] // The header's size does not depend on the groups of this start.
	log, logs, err := Open(options)
	requireNoError(t, err)
	if len(logs[1].Entries) != 1 || !logs[1].State.IsVerified || log.GetDamage() != nil {
		t.Errorf("the group has %+v and the damage %v, expected its entry and a verified state", logs[1], log.GetDamage())
	}
	requireNoError(t, log.Close())
}
