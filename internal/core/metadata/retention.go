package metadata

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// The retention of the retired groups starts again while a consumer reads the feed of one. All of them stay, since its cursor
// continues in that group's successors. A later RetiredAt wins each merge, so it spreads like a cutover.

// Each renewal changes every node's topology, so they are renewalsPerRetention per retention, and at most one per tick.
const renewalsPerRetention = 16

// renewRetention runs at each tick. A read stays pending until a renewal has followed it.
func (a *Agent) renewRetention(now time.Time) {
	retention := a.Topology.Settings.RetiredGroupRetention
	if !a.hasRetiredFeedRead || retention == 0 {
		return
	}
	isRetained := func(g layout.PlacedGroup) bool { return g.State == layout.RetiredGroup && !g.RetiredAt.IsZero() }
	if !slices.ContainsFunc(a.Topology.Groups, isRetained) { // The retention has yet to start, or has ended.
		a.hasRetiredFeedRead = false
		return
	}
	interval := retention / renewalsPerRetention
	isDue := func(g layout.PlacedGroup) bool { return isRetained(g) && now.Sub(g.RetiredAt).Abs() >= interval }
	if a.tickCount < a.nextRenewalTick || !slices.ContainsFunc(a.Topology.Groups, isDue) {
		return
	}
	renewed := a.Topology.Clone()
	for i, g := range renewed.Groups {
		if isRetained(g) { // The clock that has set it may be ahead of this one.
			renewed.Groups[i].RetiredAt = slices.MaxFunc([]time.Time{now.UTC(), g.RetiredAt.Add(time.Millisecond)}, time.Time.Compare).Truncate(time.Millisecond)
		}
	}
	a.hasRetiredFeedRead, a.nextRenewalTick = false, a.tickCount+convertToTicks(interval)
	a.mergeTopology(renewed)
	for _, member := range a.Layout.Metadata.Members {
		if member != a.getSelf() {
			a.sendCopy(member)
		}
	}
}

// isRetentionOver also counts the leader's ticks, so that a clock which was far ahead cannot keep g for good.
func (o *observation) isRetentionOver(g *layout.PlacedGroup, retention time.Duration) bool {
	return o.now.Sub(g.RetiredAt) >= retention || o.unchangedTicks >= convertToTicks(retention)
}
