package node

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// buildProbedLayout takes the numbers of order, inventory and payment groups.
func buildProbedLayout(groupCounts ...int) *layout.Layout {
	var groups []layout.Group
	for kind, count := range groupCounts {
		for i := range count {
			groups = append(groups, layout.Group{
				ID: layout.GroupID(len(groups)), Kind: layout.Kind(kind),
				FirstSlot: layout.Slot(i * layout.SlotCount / count), EndSlot: layout.Slot((i + 1) * layout.SlotCount / count),
			})
		}
	}
	return layout.New(groups, 0)
}

func TestEachNodeProbesEveryOrderGroup(t *testing.T) {
	for groupCount := 1; groupCount <= 350; groupCount++ {
		isProbed := map[layout.GroupID]bool{}
		for _, call := range buildProbeCalls(buildProbedLayout(groupCount, 1, 1)) {
			isProbed[call.Group] = true
		}
		if len(isProbed) != groupCount {
			t.Fatalf("a node probes %d of %d groups", len(isProbed), groupCount)
		}
	}
}

func TestHostedProbeAsksOnlyOrderGroupsOfOwnReplicas(t *testing.T) {
	groups := buildProbedLayout(8, 1, 4).Groups
	for i := range len(groups) * layout.ReplicaCount {
		groups[i/layout.ReplicaCount].Members[i%layout.ReplicaCount] = layout.NodeID(i)
	}
	// The nodes belong to an order group, the inventory group, a payment group and none.
	for node, expected := range map[layout.NodeID][]layout.GroupID{16: {3}, 41: {1}, 50: {2, 3}, 99: {0, 1, 2, 3, 4, 5, 6, 7}} {
		var actual []layout.GroupID
		for _, call := range buildHostedProbeCalls(layout.New(groups, 0), node) {
			actual = append(actual, call.Group)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("node %d probes the groups %v, expected %v", node, actual, expected)
		}
	}
}

func TestNodeIsReadyWhileMostCheckoutsCanCommit(t *testing.T) {
	l := buildProbedLayout(1, 4, 1)
	for _, test := range []struct {
		failedGroups []uint64
		isReady      bool
	}{{nil, true}, {[]uint64{1}, true}, {[]uint64{1, 2}, false}, {[]uint64{5}, false}} {
		var response schema.Response
		for _, group := range test.failedGroups {
			response.Body = codec.AppendUint(response.Body, group)
		}
		if err := (control.Readiness{decodeProbe(l, 0, response)}).Check(); (err == nil) != test.isReady {
			t.Errorf("%+v gave the error %v", test, err)
		}
	}
}

func TestProbeSurvivesGatewayWithLaterLayout(t *testing.T) {
	l := buildProbedLayout(2, 1, 1)
	readiness := executeProbes(l, buildProbeCalls(l), func(submission *gateway.Submission) {
		for i := range submission.Calls {
			submission.Calls[i].Group += layout.GroupID(len(l.Groups))
		}
		submission.OnDone()
	})
	if err := readiness.Check(); err != nil || len(readiness) != 2 {
		t.Errorf("the probes are %+v with the error %v, expected two that were answered", readiness, err)
	}
}
