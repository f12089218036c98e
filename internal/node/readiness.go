package node

import (
	"errors"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// pingTimeout leaves a coordinator time to name the participants that did not commit.
	pingTimeout       = 700 * time.Millisecond
	readinessLifetime = 100 * time.Millisecond
	// Many groups lengthen that lifetime, which bounds a node's pings per second.
	readinessLifetimePerGroup, maxReadinessLifetime = 25 * time.Millisecond, time.Second
)

// readinessCache bounds the rate of probes, because /readyz is open to anyone.
type readinessCache struct{ all, hosted probeCache }

type probeCache struct {
	mutex     sync.Mutex
	checkedAt time.Time
	readiness control.Readiness
	// responseCounts has gateway.CountLeaderResponses of each order group at the start of the last probe.
	responseCounts []uint64
}

// ProbeReadiness implements api.Backend.
func (n *node) ProbeReadiness() control.Readiness {
	return n.probeGroups(&n.readiness.all, buildProbeCalls)
}

// ProbeHostedReadiness implements api.Backend.
func (n *node) ProbeHostedReadiness() control.Readiness {
	return n.probeGroups(&n.readiness.hosted, func(l *layout.Layout) []gateway.Call { return buildHostedProbeCalls(l, n.self.ID) })
}

// CheckQuorumContact implements api.Backend. A node without an active group is as good an endpoint as a gateway node.
func (n *node) CheckQuorumContact() error {
	isActive := func(group *layout.Group) bool { return group.State == layout.ActiveGroup }
	if n.router.isIsolated.Load() && slices.ContainsFunc(n.getConfig().Layout.ListHostedGroups(n.self.ID), isActive) {
		return errors.New("the node has no contact with the majority of its replica set")
	}
	return nil
}

func (n *node) probeGroups(cache *probeCache, buildCalls func(*layout.Layout) []gateway.Call) control.Readiness {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.checkedAt) < min(max(readinessLifetime, time.Duration(len(cache.readiness))*readinessLifetimePerGroup), maxReadinessLifetime) {
		return cache.readiness
	}
	current := n.getConfig().Layout
	calls := buildCalls(current)
	sender, previousCounts := n.engine.Gateways[0], cache.responseCounts
	cache.responseCounts = nil
	for _, call := range calls {
		cache.responseCounts = append(cache.responseCounts, sender.CountLeaderResponses(call.Group))
	}
	cache.readiness = executeProbes(current, calls, func(submission *gateway.Submission) { n.Submit(0, submission) })
	cache.checkedAt = time.Now()
	for i, call := range calls {
		probe := &cache.readiness[i]
		probe.Leader = n.getConfig().Nodes[sender.GetLeader(call.Group)].Name
		probe.IsLeaderSilent = !probe.IsAnswered && i < len(previousCounts) && sender.CountLeaderResponses(call.Group) == previousCounts[i]
	}
	return cache.readiness
}

// executeProbes submits a copy of calls. The gateway can have a later layout than l, and then moves them to groups that l lacks.
func executeProbes(l *layout.Layout, calls []gateway.Call, submit func(*gateway.Submission)) (readiness control.Readiness) {
	submitted, done := slices.Clone(calls), make(chan struct{})
	submit(&gateway.Submission{Calls: submitted, Timeout: pingTimeout, IsUrgent: true, OnDone: func() { close(done) }})
	<-done
	for i, call := range calls {
		readiness = append(readiness, decodeProbe(l, call.Group, submitted[i].Response))
	}
	return readiness
}

// buildProbeCalls pings every order group, since a sample can miss most of the failed groups, or have only those.
func buildProbeCalls(l *layout.Layout) (calls []gateway.Call) {
	ping := (&schema.Request{Operation: schema.Ping}).Append(nil)
	for _, group := range l.ListGroups(layout.Order) {
		calls = append(calls, gateway.Call{Group: group.ID, Request: ping})
	}
	return calls
}

// buildHostedProbeCalls pings the order groups of a node's customers, or all if it has no replicas. An inventory group
// serves every order group, so its members ping one.
func buildHostedProbeCalls(l *layout.Layout, self layout.NodeID) []gateway.Call {
	calls := buildProbeCalls(l)
	hosted := slices.DeleteFunc(l.ListHostedGroups(self), func(group *layout.Group) bool { return group.State != layout.ActiveGroup })
	if len(hosted) == 0 {
		return calls
	}
	sampled := calls[int(self)%len(calls)]
	calls = slices.DeleteFunc(calls, func(call gateway.Call) bool {
		return !slices.ContainsFunc(hosted, func(group *layout.Group) bool {
			return group.Kind != layout.Inventory && group.SharesSlots(&l.Groups[call.Group])
		})
	})
	if len(calls) == 0 {
		return append(calls, sampled)
	}
	return calls
}

func decodeProbe(l *layout.Layout, group layout.GroupID, response schema.Response) control.Probe {
	probe := control.Probe{Group: l.Groups[group].Name, IsAnswered: response.Code == schema.OK, AreWritesStopped: response.Code == schema.WritesStopped}
	if !probe.IsAnswered {
		return probe
	}
	var failedGroups []layout.GroupID
	for reader := codec.NewReader(response.Body); reader.HasMore(); {
		failedGroups = append(failedGroups, layout.GroupID(reader.ReadUint()))
	}
	totalCounts, workingCounts := map[layout.Kind]float64{}, map[layout.Kind]float64{}
	for _, id := range l.ListParticipants(group) {
		participant := &l.Groups[id]
		totalCounts[participant.Kind]++
		if slices.Contains(failedGroups, id) {
			probe.FailedParticipants = append(probe.FailedParticipants, participant.Name)
		} else {
			workingCounts[participant.Kind]++
		}
	}
	probe.WorkingShare = 1
	for kind, totalCount := range totalCounts {
		probe.WorkingShare *= workingCounts[kind] / totalCount
	}
	return probe
}
