package election

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// Ranks follow from the hosts in the cluster.toml with which a node has started, and replace-node changes those.
func TestMembersWithDifferentRanksSettleOnLeader(t *testing.T) {
	runFailoverSeeds(t, 5, func(f *failover) {
		f.createRows()
		shared := f.Layout
		ranked := shared.ListGroups(layout.Order)[0].ListRankedMembers()
		groups := slices.Clone(shared.Groups)
		for i := range groups {
			if first, second := groups[i].FindMember(ranked[0]), groups[i].FindMember(ranked[1]); first >= 0 {
				ranks := &groups[i].LeaderRanks
				ranks[first], ranks[second] = ranks[second], ranks[first]
			}
		}
		// Each of the first two members now prefers the other.
		restarted := f.Nodes[ranked[0]]
		restarted.StopProcess(false)
		f.Layout = layout.New(groups, 0)
		restarted.StartProcess()
		f.Layout = shared

		f.RunFor(5 * time.Second)
		electionCount := f.Counters["elections"]
		f.RunFor(5 * time.Second)
		sim.RequireEqual("the number of elections", f.Counters["elections"], electionCount)
	})
}
