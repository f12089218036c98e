package node

import (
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
	// minProbedGroupCount keeps probes from connecting every node to every leader of a large cluster.
	minProbedGroupCount = 3
)

// readinessCache bounds the rate of probes, because /readyz is open to anyone.
type readinessCache struct {
	mutex     sync.Mutex
	checkedAt time.Time
	readiness control.Readiness
}

// ProbeReadiness implements api.Backend.
func (n *node) ProbeReadiness() control.Readiness {
	cache := &n.readiness
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.checkedAt) < readinessLifetime {
		return cache.readiness
	}
	ping := (&schema.Request{Operation: schema.Ping}).Append(nil)
	var calls []gateway.Call
	for _, group := range listProbedGroups(n.layout, n.self.ID, len(n.config.Nodes)) {
		calls = append(calls, gateway.Call{Group: group, Request: ping})
	}
	done := make(chan struct{})
	n.Submit(0, &gateway.Submission{Calls: calls, Timeout: pingTimeout, IsUrgent: true, OnDone: func() { close(done) }})
	<-done
	cache.checkedAt, cache.readiness = time.Now(), nil
	for _, call := range calls {
		cache.readiness = append(cache.readiness, decodeProbe(n.layout, call.Group, call.Response))
	}
	return cache.readiness
}

// listProbedGroups returns a node's sample of the order groups. The samples of all nodes cover every group.
func listProbedGroups(l *layout.Layout, node layout.NodeID, nodeCount int) []layout.GroupID {
	groups := l.ListGroups(layout.Order)
	sample := make([]layout.GroupID, min(len(groups), max(minProbedGroupCount, len(groups)/nodeCount+1)))
	for i := range sample {
		// The groups are far apart, and so in different replica sets.
		sample[i] = groups[(int(node)+i*len(groups)/len(sample))%len(groups)].ID
	}
	return sample
}

func decodeProbe(l *layout.Layout, group layout.GroupID, response schema.Response) control.Probe {
	probe := control.Probe{Group: l.Groups[group].Name, IsAnswered: response.Code == schema.OK}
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
