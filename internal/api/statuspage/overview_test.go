package statuspage

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func newReport(uptimeMilliseconds int64, committedCount uint64, replica control.GroupStatus) *Report {
	replica.Group = "g"
	return &Report{
		UptimeMilliseconds: uptimeMilliseconds, Outcomes: map[string]uint64{"ok": committedCount},
		Status: control.Status{Groups: []control.GroupStatus{replica}}, HotSKUs: []metrics.HotSKU{{SKU: "hot", LinesPerSecond: 5}},
	}
}

func newNodeState(reports ...*Report) (node nodeState) {
	for _, report := range reports {
		node.addReport(report)
	}
	return node
}

func TestOverviewDuringPartitionAndRestart(t *testing.T) {
	clusterConfig := &config.Config{Layout: layout.New([]layout.Group{{Name: "g", Members: [5]layout.NodeID{0, 1, 2, 3, 4}}}, 0)}
	for i := range 5 {
		clusterConfig.Nodes = append(clusterConfig.Nodes, config.Node{Name: fmt.Sprint("n", i)})
	}
	deposedLeader := control.GroupStatus{State: "leader", Leader: "n0", Term: 1, InDoubt: 99}
	follower := control.GroupStatus{State: "follower", Leader: "n3", Term: 2, InDoubt: 7}
	restarted := control.GroupStatus{State: "recovering", Term: 2, WaitingFor: "n4"}
	overview := summarize(clusterConfig, 0, []nodeState{
		newNodeState(newReport(1000, 100, deposedLeader), newReport(3000, 120, deposedLeader)),
		newNodeState(newReport(9000, 900, follower), newReport(500, 5, restarted)),
		newNodeState(newReport(1000, 1_000_000, follower)),
		{err: errors.New("timeout")},
		{},
	})
	if actual := overview.OutcomeRates["ok"]; actual != 20 {
		t.Errorf("expected n0's rate of 10 and that of n1 since its restart, 10, got %v", actual)
	}
	if expected := (GroupOverview{Group: "g", Kind: "order", Leader: "n3", ReportingReplicas: 3, InDoubt: 7}); overview.Groups[0] != expected {
		t.Errorf("expected %+v, got %+v", expected, overview.Groups[0])
	}
	if len(overview.HotSKUs) != 1 || overview.HotSKUs[0].LinesPerSecond != 15 {
		t.Errorf("expected one SKU at 15 lines/s, got %+v", overview.HotSKUs)
	}
	var states []string
	for _, node := range overview.Nodes {
		states = append(states, node.State+":"+strings.Join(node.Problems, ";"))
	}
	if expected := []string{"up:", "degraded:the replica of order group g is recovering, and waits for n4", "up:", "unreachable:timeout", "pending:"}; !reflect.DeepEqual(states, expected) {
		t.Errorf("expected %q, got %q", expected, states)
	}
}

func TestGroupsThatDoNotServeDegradeNoNode(t *testing.T) {
	members := [5]layout.NodeID{0, 1, 2, 3, 4}
	clusterConfig := &config.Config{Layout: layout.New([]layout.Group{{Name: "g", Members: members}, {ID: 1, Name: "new", State: layout.ImportingGroup, Members: members}}, 0)}
	var nodes []nodeState
	for i := range 5 {
		report := newReport(1000, 0, control.GroupStatus{State: "follower", Leader: "n0"})
		report.Status.Groups = append(report.Status.Groups,
			control.GroupStatus{Group: "new", State: "recovering", WaitingFor: "run recover-quorum"}, control.GroupStatus{Group: "retired", State: "follower"})
		clusterConfig.Nodes, nodes = append(clusterConfig.Nodes, config.Node{Name: fmt.Sprint("n", i)}), append(nodes, newNodeState(report))
	}
	nodes[4].getLatest().Status.Problems = []control.Problem{{Kind: "damaged_store", Group: "retired", Detail: "detail"}}
	if warnings, expected := summarize(clusterConfig, 0, nodes).Verdict.Warnings, "At node n4: damaged_store in retired: detail"; len(warnings) != 1 || warnings[0] != expected {
		t.Errorf("the warnings are %q, expected only %q", warnings, expected)
	}
}
