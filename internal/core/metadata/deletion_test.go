package metadata

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestNodeStoresDeletionOnlyWithProof(t *testing.T) {
	point := replication.HistoryPoint{Index: 9, ID: 8, Term: 7}
	lacksPoint, hasPoint := schema.Response{Body: new(schema.GroupState).Append(nil)}, schema.Response{Body: (&schema.GroupState{HasPoint: true}).Append(nil)}
	for name, test := range map[string]struct {
		history   ReplicaHistory
		response  schema.Response
		isDeleted bool
	}{
		"retired replica":                  {ReplicaHistory{point, movedCutoverID, true}, lacksPoint, true},
		"replica that was down":            {ReplicaHistory{point, 0, true}, hasPoint, true},
		"empty replica":                    {ReplicaHistory{}, schema.Response{Code: schema.Unavailable}, true},
		"replica with other writes":        {ReplicaHistory{point, 0, true}, lacksPoint, false},
		"replica with another cutover":     {ReplicaHistory{point, movedCutoverID + 1, true}, lacksPoint, false},
		"successor that has lost its rows": {ReplicaHistory{point, movedCutoverID, true}, schema.Response{Code: schema.Unavailable}, false},
	} {
		n := &agentNetwork{now: startTime, history: test.history, answerCall: func(call *gateway.Call) { call.Response = test.response }}
		n.startAgents(newMovedTopology(layout.DeletedGroup), listSetMembers(0)...)
		n.startAgents(newFixture(2).topology, listSetMembers(5)...)
		n.runTicks(8)
		if stored := n.stored[7]; stored.Epoch != 5 || (stored.Groups[1].State == layout.DeletedGroup) != test.isDeleted {
			t.Errorf("%s: the node has stored epoch %d with a %v group, but isDeleted is %t", name, stored.Epoch, stored.Groups[1].State, test.isDeleted)
		}
	}
}

func TestMemberThatDoesNotRestartLosesItsTurn(t *testing.T) {
	n, planned := &agentNetwork{now: startTime}, newMovedTopology(layout.ActiveGroup)
	planned.Groups[2].State, planned.Groups[2].Members, planned.Groups[2].Cutover = layout.ImportingGroup, planned.Groups[1].Members, layout.Cutover{}
	n.startAgents(planned, listSetMembers(0)...)
	n.startAgents(newFixture(2).topology, listSetMembers(5)...)
	n.runTicks(turnTimeoutTicks)
	if n.restartCounts[5] == 0 || n.restartCounts[6] > 0 {
		t.Fatalf("the restart requests are %v, expected only those of node 5", n.restartCounts)
	}
	n.runTicks(turnTimeoutTicks / 2)
	if n.restartCounts[6] == 0 || n.restartCounts[7] > 0 {
		t.Errorf("the restart requests are %v, expected those of the nodes 5 and 6", n.restartCounts)
	}
}

func TestFreedNodeIsBoundOnlyAfterItsRestart(t *testing.T) {
	for name, edit := range map[string]func(*Report){
		"before the deletion": func(r *Report) { r.Stamp.Epoch++ },
		"before the restart":  func(r *Report) { r.NeedsRestart = true },
	} {
		f := newFixture(2)
		f.killMembers(4)
		f.editReports(edit, 14)
		if obstacles := startReplacement(f.topology, f.newObservation()); obstacles == nil || f.findMachine(4) != 4 {
			t.Errorf("%s: node 4 runs on machine %d with the obstacles %v, expected no binding", name, f.findMachine(4), obstacles)
		}
	}
}
