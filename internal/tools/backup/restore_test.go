package backup

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// groupsByPort is a cluster in which the members of group i have the port i+1.
type groupsByPort []*slowMemberGroup

func (groups groupsByPort) RoundTrip(r *http.Request) (*http.Response, error) {
	return groups[r.URL.Port()[0]-'1'].RoundTrip(r)
}

func TestRestoreLeavesGroupsToConcurrentRestore(t *testing.T) {
	const backupID = 7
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
		access := operator.AdminAccess{Config: &config.Config{Nodes: []config.Node{{APIAddress: "localhost:1"}, {APIAddress: "localhost:2"}}}}
		transport := new(http.Transport)
		transport.RegisterProtocol("http", groupsByPort{started, reserved})
		r := &restoreRun{manifest: &manifest{ID: backupID}, Cluster: &Cluster{
			config: access.Config, client: access.NewClient(transport, 0), failureCounts: make([]atomic.Uint32, 2),
			layout: layout.New([]layout.Group{
				{Kind: layout.Order, EndSlot: layout.SlotCount},
				{ID: 1, Kind: layout.Payment, EndSlot: layout.SlotCount, Members: [5]layout.NodeID{1, 1, 1, 1, 1}},
			}, 0),
		}}
		if err := r.reserveGroups(t.Context()); !strings.HasPrefix(fmt.Sprint(err), "another ") {
			t.Errorf("backup %d: got the error %v, expected one that names the other command", concurrentID, err)
		}
	}
}
