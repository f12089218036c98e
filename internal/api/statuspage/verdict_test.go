package statuspage

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestRepairedProblemsDoNotHideCurrentOnes(t *testing.T) {
	report, groups := new(Report), make([]layout.Group, 8)
	for i := range groups {
		groups[i].Name = fmt.Sprint("order-", i)
		report.Status.Problems = append(report.Status.Problems,
			control.Problem{Kind: "damaged_store", Group: groups[i].Name, Detail: fmt.Sprint("block ", i), IsRepaired: true},
			control.Problem{Kind: "writes_stopped", Group: groups[i].Name, Detail: "run resume-writes"})
	}
	clusterConfig := &config.Config{Layout: layout.New(groups, 0)}
	clusterConfig.Nodes = []config.Node{{Name: "n0", Zone: "a"}}
	warnings := summarize(clusterConfig, 0, []nodeState{{latest: report}}).Verdict.Warnings
	if !strings.Contains(warnings[0], "writes_stopped") || strings.Count(fmt.Sprint(warnings), "writes_stopped") != 1 {
		t.Fatalf("expected writes_stopped first and once, got %q", warnings)
	}
}

func TestCauseNamesDisksThatTakeTheQuorum(t *testing.T) {
	const healthy, full, stalled, stopped = 0, 1, 2, 3
	for _, c := range []struct {
		members       [layout.ReplicaCount]int
		expectedCause string
	}{
		{[...]int{healthy, healthy, stalled, stalled, stalled}, "Storage errors at nodes n2, n3, n4"},
		{[...]int{healthy, healthy, full, stalled, stopped}, "Storage errors at nodes n2, n3"},
		{[...]int{healthy, healthy, healthy, full, stopped}, "No commits"},
	} {
		group := layout.Group{Name: "order-0"}
		clusterConfig, nodes := new(config.Config), make([]nodeState, layout.ReplicaCount)
		for i, member := range c.members {
			group.Members[i] = layout.NodeID(i)
			clusterConfig.Nodes = append(clusterConfig.Nodes, config.Node{Name: fmt.Sprint("n", i), Zone: "a"})
			report := &Report{Readiness: control.Readiness{{Group: group.Name}}}
			report.Status.Groups = []control.GroupStatus{{Group: group.Name, Leader: "n0"}}
			switch nodes[i].latest = report; member {
			case full:
				report.Status.StorageError = "no space left"
			case stalled:
				report.Status.Problems = []control.Problem{{Kind: "stalled_disk"}}
			case stopped:
				nodes[i].latest = nil
			}
		}
		clusterConfig.Layout = layout.New([]layout.Group{group}, 0)
		if causes := summarize(clusterConfig, 0, nodes).Verdict.Causes; len(causes) != 1 || !strings.HasPrefix(causes[0], c.expectedCause) {
			t.Errorf("members %v have the causes %q, expected %q", c.members, causes, c.expectedCause)
		}
	}
}
