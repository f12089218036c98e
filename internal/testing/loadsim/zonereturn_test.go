package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// maxDenseReturnWait exceeds the handshakes of one order leader with its participants.
const maxDenseReturnWait = 200 * time.Millisecond

// returnZoneOfDenseCluster restarts the inventory leader's zone, and returns the time after that.
// Its 135 nodes stand for 1,000, so each handshake stands for seven of 2 ms.
func returnZoneOfDenseCluster(isUnrouted bool) (c *Cluster, returned Summary) {
	const orderSetCount = 26
	c = Start(Options{Seed: *seed, OrderNodeCount: orderSetCount * layout.ReplicaCount, CoreCount: 1, GroupCounts: config.GroupCounts{InventoryGroups: 1}, AccountCount: 20_000})
	c.SetLoad(Load{Rate: 500, IsUnrouted: isUnrouted, MaxAttemptCount: 6})
	c.Run(time.Second)
	zone := c.SelectNodes(c.Nodes[c.GetLeader(c.GetHotSKUGroup())].Zone)
	c.Kill(zone...)
	c.Run(1500 * time.Millisecond)
	c.Costs.Handshake = 14 * time.Millisecond
	c.Restart(zone...)
	phase := c.Run(3500 * time.Millisecond)
	c.Run(AttemptTimeout)
	return c, phase.Summarize(zone...)
}

func TestInventoryGroupOfLargeClusterDoesNotReturnForRank(t *testing.T) {
	t.Parallel()
	c, s := returnZoneOfDenseCluster(false)
	hasInventoryMoved := slices.ContainsFunc(s.LeaderChanges, func(change LeaderChange) bool { return change.Group == c.GetHotSKUGroup() })
	expectSummary(t, "the return", s, len(s.LeaderChanges) > 0 && !hasInventoryMoved && s.Max < maxDenseReturnWait)
}

// Every node forwards to each order leader. The previous test is the control.
func TestZoneReturnToDenseClusterDelaysUnroutedCheckoutsAsExpected(t *testing.T) {
	t.Parallel()
	_, s := returnZoneOfDenseCluster(true)
	expectSummary(t, "the return", s, s.Max < 3*time.Second)
	knownissue.ExpectFailure(t, knownissue.Deterministic, s.Max >= maxDenseReturnWait, "a wait of %v at the return", s.Max)
}
