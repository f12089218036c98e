package metadata

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// The retention of the retired groups starts again while a consumer reads the feed of one. All of them stay, since its cursor
// continues in that group's successors. A later RetiredAt wins each merge, so it spreads like a cutover.

const (
	// Each renewal changes every node's topology, so the whole cluster makes at most renewalsPerRetention per retention.
	renewalsPerRetention = 16
	// minRenewalInterval exceeds the five ticks after which all reports have the new stamp. The controller acts only on such reports.
	minRenewalInterval = 8 * time.Second
	// minRenewedRetention outlasts the next renewal. With a shorter retention, a renewal sets a RetiredAt in the future.
	minRenewedRetention = minRenewalInterval + 4*tickInterval
)

func isRetained(g layout.PlacedGroup) bool {
	return g.State == layout.RetiredGroup && !g.RetiredAt.IsZero()
}

// observeRenewal precedes the adoption of next. The renewal of any node delays this one's, unless it was for another retention.
func (a *Agent) observeRenewal(next *layout.Topology) {
	isRenewed := func(g layout.PlacedGroup) bool {
		return isRetained(g) && int(g.ID) < len(next.Groups) && next.Groups[g.ID].RetiredAt.After(g.RetiredAt)
	}
	if next.Settings.RetiredGroupRetention != a.Topology.Settings.RetiredGroupRetention {
		a.renewalTick = 0
	} else if slices.ContainsFunc(a.Topology.Groups, isRenewed) {
		a.renewalTick = a.tickCount + 1
	}
}

// renewRetention runs at each tick. A read stays pending until a renewal by this node has followed it.
func (a *Agent) renewRetention(now time.Time) {
	retention := a.Topology.Settings.RetiredGroupRetention
	if !a.hasRetiredFeedRead || retention == 0 {
		return
	}
	if !slices.ContainsFunc(a.Topology.Groups, isRetained) { // The retention has yet to start, or has ended.
		a.hasRetiredFeedRead = false
		return
	}
	interval := max(retention/renewalsPerRetention, minRenewalInterval)
	retiredAt := now.UTC().Add(max(minRenewedRetention-retention, 0))
	// A node that was down or cut off learns of a renewal late. The ticks still apply if the clock that has made it was ahead.
	isDue := func(g layout.PlacedGroup) bool { return isRetained(g) && retiredAt.Sub(g.RetiredAt) >= interval }
	if a.renewalTick > 0 && a.tickCount < a.renewalTick+uint64(interval/tickInterval) && !slices.ContainsFunc(a.Topology.Groups, isDue) {
		return
	}
	renewed := a.Topology.Clone()
	for i, g := range renewed.Groups {
		if isRetained(g) { // The clock that has set it may be ahead of this one.
			renewed.Groups[i].RetiredAt = slices.MaxFunc([]time.Time{retiredAt, g.RetiredAt.Add(time.Millisecond)}, time.Time.Compare).Truncate(time.Millisecond)
		}
	}
	a.hasRetiredFeedRead = false
	a.mergeTopology(renewed)
	for _, member := range a.Layout.Metadata.Members {
		if member != a.getSelf() {
			a.sendCopy(member)
		}
	}
}

// retentions has, for each retained group, how long one leader has seen its RetiredAt.
type retentions map[layout.GroupID]observedRetention

type observedRetention struct {
	retiredAt           time.Time
	firstTick, lastTick uint64
}

func (r *retentions) observeGroups(groups []layout.PlacedGroup, tick uint64) {
	current := retentions{}
	for _, g := range groups {
		if isRetained(g) {
			observed := (*r)[g.ID]
			if !observed.retiredAt.Equal(g.RetiredAt) {
				observed = observedRetention{retiredAt: g.RetiredAt, firstTick: tick}
			}
			observed.lastTick = tick
			current[g.ID] = observed
		}
	}
	*r = current
}

// isRetentionOver counts the leader's ticks, because its wall clock and the one that has set RetiredAt can both be wrong.
// The wall clock only shortens the allowance for a renewal.
func (o *observation) isRetentionOver(g *layout.PlacedGroup, retention time.Duration) bool {
	if o.now.Sub(g.RetiredAt) < retention && retention > 0 {
		retention = max(retention, minRenewedRetention)
	}
	observed := o.retentions[g.ID]
	return observed.lastTick-observed.firstTick >= convertToTicks(retention)
}
