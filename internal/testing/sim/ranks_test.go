package sim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Ranks follow from the hosts in the cluster.toml with which a node has started, and replace-node changes those.
func TestMembersWithDifferentRanksSettleOnLeader(t *testing.T) {
	runFailoverSeeds(t, 5, func(f *failover) {
		f.createRows()
		shared := f.layout
		ranked := shared.ListGroups(layout.Order)[0].ListRankedMembers()
		groups := slices.Clone(shared.Groups)
		for i := range groups {
			if first, second := groups[i].FindMember(ranked[0]), groups[i].FindMember(ranked[1]); first >= 0 {
				ranks := &groups[i].LeaderRanks
				ranks[first], ranks[second] = ranks[second], ranks[first]
			}
		}
		// Each of the first two members now prefers the other.
		restarted := f.nodes[ranked[0]]
		restarted.stopProcess(false)
		f.layout = layout.New(groups, 0)
		restarted.startProcess()
		f.layout = shared

		f.runFor(5 * time.Second)
		electionCount := f.counters["elections"]
		f.runFor(5 * time.Second)
		requireEqual("the number of elections", f.counters["elections"], electionCount)
	})
}
