package metadata

import (
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A gateway may have no storage, so it can start without knowing of a replacement that it had seen. Every message follows its
// sender's generations, and a new machine votes only once three other members have them. Any three members of its replica
// set thus include one that tells the gateway. The metadata group's set tells it of all bindings and removals.

// admission has the replies that a gateway's process has got since its start.
type admission struct {
	hasReplied map[layout.NodeID]bool
	// admitted is the last argument of AgentOptions.Admit.
	admitted map[layout.NodeID]bool
	isDone   bool
}

func (a *Agent) isAdmitting() bool { return a.Admit != nil && !a.admission.isDone }

func (a *Agent) hasRepliesOfQuorum(members [layout.ReplicaCount]layout.NodeID) bool {
	silent := slices.DeleteFunc(members[:], func(node layout.NodeID) bool { return a.admission.hasReplied[node] })
	return layout.ReplicaCount-len(silent) >= quorumSize
}

// observeReply admits each replica set of which a quorum has replied.
func (a *Agent) observeReply(from layout.NodeID) {
	if !a.isAdmitting() {
		return
	}
	d := &a.admission
	if d.hasReplied == nil {
		d.hasReplied, d.admitted = map[layout.NodeID]bool{}, map[layout.NodeID]bool{}
	}
	if d.hasReplied[from] = true; a.hasRepliesOfQuorum(a.Layout.Metadata.Members) {
		*d = admission{isDone: true}
		a.Admit(nil)
		return
	}
	if groups := a.Layout.ListHostedGroups(from); len(groups) > 0 && !d.admitted[from] && a.hasRepliesOfQuorum(groups[0].Members) {
		d.admitted = maps.Clone(d.admitted)
		for _, member := range groups[0].Members {
			d.admitted[member] = true
		}
		a.Admit(d.admitted)
	}
}

// listUnadmittedMembers returns those that get the gateway's report from its second tick on, since no checkout needs the
// metadata group's set.
func (a *Agent) listUnadmittedMembers() (members []layout.NodeID) {
	if !a.isAdmitting() || a.tickCount == 1 {
		return nil
	}
	for _, set := range a.Topology.ListReplicaSets() {
		if !a.admission.admitted[set[0]] {
			members = append(members, set[:]...)
		}
	}
	return members
}
