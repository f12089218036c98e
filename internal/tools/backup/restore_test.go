package backup

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// groupsByPort is a cluster in which the members of group i have the port i+1.
type groupsByPort []*slowMemberGroup

func (groups groupsByPort) RoundTrip(r *http.Request) (*http.Response, error) {
	return groups[r.URL.Port()[0]-'1'].RoundTrip(r)
}

const backupID, backupMaxTerm = 7, 50

// newRestoreRun restores a backup without items into an order group and a payment group.
func newRestoreRun(order, payment *slowMemberGroup) *restoreRun {
	access := operator.AdminAccess{Config: &config.Config{Nodes: []config.Node{{APIAddress: "localhost:1"}, {APIAddress: "localhost:2"}}}}
	transport := new(http.Transport)
	transport.RegisterProtocol("http", groupsByPort{order, payment})
	return &restoreRun{manifest: &backupfile.Manifest{MaxTerm: backupMaxTerm}, backupID: backupID, progress: new(Progress), batchCounts: make([]uint64, 2), Cluster: &Cluster{
		config: access.Config, client: access.NewClient(transport, 0), failureCounts: make([]atomic.Uint32, 2),
		layout: layout.New([]layout.Group{
			{Kind: layout.Order, EndSlot: layout.SlotCount},
			{ID: 1, Kind: layout.Payment, EndSlot: layout.SlotCount, Members: [5]layout.NodeID{1, 1, 1, 1, 1}},
		}, 0),
	}}
}

// addItemParts gives each group of r one batch.
func addItemParts(t *testing.T, r *restoreRun) {
	var err error
	if r.directory, err = backupfile.Create(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.directory.Close)
	for key, item := range map[backupfile.PartKey][]byte{
		{Kind: layout.Order, EndSlot: layout.SlotCount, Section: schema.EventSection}: schema.FeedEntry{}.Append(nil),
		{Kind: layout.Payment, EndSlot: layout.SlotCount, Section: schema.RowSection}: (&schema.Row{Name: []byte("row")}).Append(nil),
	} {
		p := &backupfile.Part{PartKey: key}
		writer := r.directory.NewPartWriter(p)
		if err := errors.Join(writer.Add(item), writer.Flush()); err != nil {
			t.Fatal(err)
		}
		r.manifest.Parts = append(r.manifest.Parts, p)
	}
}

const noLostGroup = -1

// restoreRolledBackGroups runs a restore on two groups with the given states. It returns their modes, and requires that it names lostGroup.
func restoreRolledBackGroups(t *testing.T, lostGroup int, states ...schema.MaintenanceState) (modes [2]schema.Mode) {
	groups := make([]*slowMemberGroup, len(states))
	for i, state := range states {
		group := &slowMemberGroup{state: schema.GroupState{MaintenanceState: state, IsEmpty: state.RestoredTerm == 0}}
		group.onAction = func(action schema.Action) {
			switch state := &group.state; {
			case action == schema.StartRestore && state.IsEmpty && state.Mode.CanStartRestore():
				state.Mode, state.RestoredTerm = schema.Restoring, backupMaxTerm
			case action == schema.ImportItems && state.Mode == schema.Restoring:
				state.ImportCount = 1
			case action == schema.CancelRestore && state.Mode == schema.Reserved:
				state.Mode, state.ModeVersion = schema.ReadOnly, state.ModeVersion+1
			case action == schema.ResumeWrites && state.Mode == schema.ReadOnly, action == schema.FinishRestore && state.Mode == schema.Restoring:
				state.Mode, state.ModeVersion = schema.Serving, state.ModeVersion+1
			}
		}
		groups[i] = group
	}
	r := newRestoreRun(groups[0], groups[1])
	addItemParts(t, r)
	var expected error
	if lostGroup != noLostGroup {
		expected = newLostRestoreError(&r.layout.Groups[lostGroup])
	}
	if err := r.runSteps(t.Context()); !strings.Contains(fmt.Sprint(err), fmt.Sprint(expected)) {
		t.Errorf("got the error %v, expected %v", err, expected)
	}
	return [2]schema.Mode{groups[0].state.Mode, groups[1].state.Mode}
}

var (
	restoredState  = schema.MaintenanceState{BackupID: backupID, RestoredTerm: backupMaxTerm}
	restoringState = schema.MaintenanceState{Mode: schema.Restoring, BackupID: backupID, RestoredTerm: backupMaxTerm}
)

func TestRefusedRestoreResumesNoRolledBackGroup(t *testing.T) {
	for _, adoptedID := range []uint64{0, backupID} {
		modes := restoreRolledBackGroups(t, 1, restoredState, schema.MaintenanceState{Mode: schema.Reserved, BackupID: adoptedID})
		if expected := [2]schema.Mode{schema.Serving, schema.ReadOnly}; modes != expected {
			t.Errorf("adopted ID %d: got the modes %v, expected %v", adoptedID, modes, expected)
		}
	}
}

// A repeated backup of unchanged data keeps its ID, but has the terms of later elections.
func TestRestoreContinuesFromBackupWithHigherTerm(t *testing.T) {
	started := restoringState
	started.RestoredTerm--
	if modes := restoreRolledBackGroups(t, noLostGroup, started, started); modes != [2]schema.Mode{schema.Serving, schema.Serving} {
		t.Errorf("got the modes %v, expected both groups to serve", modes)
	}
}

func TestRestoreLeavesGroupsToConcurrentRestore(t *testing.T) {
	for _, concurrentID := range []uint64{backupID, backupID + 1} {
		started, reserved := &slowMemberGroup{state: schema.GroupState{IsEmpty: true}}, &slowMemberGroup{state: schema.GroupState{IsEmpty: true}}
		for _, group := range []*slowMemberGroup{started, reserved} {
			group.onAction = func(action schema.Action) {
				switch state := &group.state; {
				case action == schema.ReserveRestore:
					state.Mode, state.ModeVersion = schema.Reserved, state.ModeVersion+1
				case action != schema.GetState:
					t.Errorf("backup %d: a group got the action %v during the other restore", concurrentID, action)
				case group == started && state.Mode == schema.Reserved:
					state.Mode, state.BackupID, state.IsEmpty = schema.Restoring, concurrentID, false
				}
			}
		}
		r := newRestoreRun(started, reserved)
		if err := r.reserveGroups(t.Context()); !strings.HasPrefix(fmt.Sprint(err), "another ") {
			t.Errorf("backup %d: got the error %v, expected one that names the other command", concurrentID, err)
		}
	}
}
