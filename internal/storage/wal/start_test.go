package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// testMachine starts one node's log with the marks of this machine. Index 0 of runDirectories stands for the default.
type testMachine struct {
	*testing.T
	clusterID      string
	runDirectories []string
}

func newTestMachine(t *testing.T) *testMachine {
	// The test removes its own marks, because RemoveObsoleteStores would visit those of all nodes on the machine.
	parent, err := os.MkdirTemp("/dev/shm", "checkoutdb-test-")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(parent)) })
	clusterID := rand.Text()
	t.Cleanup(func() { requireNoError(t, os.RemoveAll("/dev/shm/checkoutdb-node-test@"+clusterID)) })
	return &testMachine{t, clusterID, []string{"", parent + "/1", parent + "/2", parent + "/3"}}
}

// runNode returns the state at the start. With isServing, the node then stores an entry as a verified member.
func (m *testMachine) runNode(disk *MemoryFileSystem, runIndex int, isServing bool) raftlog.ReplicaState {
	m.Helper()
	marks, err := watermark.Open(watermark.Start{ClusterID: m.clusterID, NodeName: "test", RunDirectory: m.runDirectories[runIndex]})
	requireNoError(m, err)
	log, stored, err := Open(Options{Files: disk, Marks: marks, Groups: testGroups})
	requireNoError(m, err)
	if isServing {
		entries := []raftlog.Entry{{Index: log.groups[0].LastIndex + 1, Term: 1}}
		requireNoError(m, log.Append([]raftlog.Record{{Group: testGroups[0], Entries: entries, State: verifiedState}}))
	}
	requireNoError(m, errors.Join(log.Close(), marks.Close()))
	return stored[testGroups[0]].State
}

// TestEverySequenceOfStartsInOneBoot gives each start a run directory or the default, and the latest disk, an empty one, or a
// copy from before the last write. The latest disk must never be flagged, and no other one may be verified or go unflagged.
func TestEverySequenceOfStartsInOneBoot(t *testing.T) {
	const latestDisk, emptyDisk, oldCopy, diskKindCount, runCount, startCount = 0, 1, 2, 3, 3, 3
	sequenceCount := 1
	for range startCount {
		sequenceCount *= diskKindCount * runCount
	}
	for sequence := range sequenceCount {
		t.Run(fmt.Sprint(sequence), func(t *testing.T) {
			m, latest := newTestMachine(t), NewMemoryFileSystem()
			m.runNode(latest, 1, true)
			former := latest.Clone()
			m.runNode(latest, 1, true)
			lastRunIndex := 1
			for range startCount {
				kind, runIndex := sequence%diskKindCount, sequence/diskKindCount%runCount
				sequence /= diskKindCount * runCount
				disk := map[int]*MemoryFileSystem{latestDisk: latest, emptyDisk: NewMemoryFileSystem(), oldCopy: former}[kind]
				former = latest.Clone()
				expected := raftlog.ReplicaState{RecoveryState: raftlog.RecoveryState{IsVerified: kind == latestDisk && runIndex == lastRunIndex}}
				if kind == oldCopy {
					expected.Damage = raftlog.RolledBack
				}
				if state := m.runNode(disk, runIndex, true); state.IsVerified != expected.IsVerified || state.Damage != expected.Damage {
					t.Fatalf("disk kind %d in run directory %d after %d has IsVerified %t and Damage %d, expected %t and %d",
						kind, runIndex, lastRunIndex, state.IsVerified, state.Damage, expected.IsVerified, expected.Damage)
				}
				latest, lastRunIndex = disk, runIndex
			}
		})
	}
}

// The node moves to an empty disk and another run directory in one stop. Its former disk then returns.
func TestFormerDiskIsFlaggedInEveryRunDirectory(t *testing.T) {
	for runIndex := range 4 {
		m, former := newTestMachine(t), NewMemoryFileSystem()
		m.runNode(former, 1, true)
		m.runNode(NewMemoryFileSystem(), 2, true)
		if state := m.runNode(former, runIndex, false); state.IsVerified || state.Damage != raftlog.RolledBack {
			t.Errorf("in run directory %d, IsVerified is %t and Damage is %d, expected false and %d", runIndex, state.IsVerified, state.Damage, raftlog.RolledBack)
		}
	}
}

func TestLatestDiskIsUndamagedAfterStartWithoutRunDirectory(t *testing.T) {
	m, latest := newTestMachine(t), NewMemoryFileSystem()
	m.runNode(latest, 1, true)
	old := latest.Clone()
	m.runNode(latest, 1, true)
	m.runNode(old.Clone(), 2, false)
	m.runNode(latest, 0, true)
	m.runNode(old, 2, false)
	if state := m.runNode(latest, 2, false); state.Damage != raftlog.Undamaged {
		t.Errorf("Damage is %d, expected %d", state.Damage, raftlog.Undamaged)
	}
}
