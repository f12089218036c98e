package commit

import (
	"fmt"
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// RolledBack is the problem of a group whose Tally differs from a peer's.
const RolledBack control.ProblemKind = "rolled_back"

// AcceptLoss is the event by which an operator lets a leader with the problem RolledBack continue.
type AcceptLoss struct{}

// ReconciliationTerms has the Raft terms that decide what a leader must prove before it serves.
type ReconciliationTerms struct {
	// Reconciled is replicated: the last term in which the tallies of all peers matched.
	Reconciled uint64
	// Unverified is local: the term up to which the group's disks may be old copies, or 0.
	Unverified uint64
	// Neighbors are on the same disks. If one was rolled back, so was this group, even if its own tallies match.
	Neighbors []*replication.Replica
}

// IsUnconfirmed is false for a replica that is still catching up to Unverified, whose Reconciled says nothing.
func (t *ReconciliationTerms) IsUnconfirmed(appliedTerm uint64) bool {
	return t.Unverified > 0 && t.Reconciled <= t.Unverified && t.Unverified <= appliedTerm
}

// Reconciliation is a leader's comparison of its tallies with those of its peers, which are the participants of an
// order group or the coordinators of a participant. Raft cannot detect a rollback of all replicas; only a peer can.
type Reconciliation struct {
	layout    *layout.Layout
	group     *layout.Group
	neighbors []*replication.Replica
	// pending has the peers whose tallies have not matched in this term.
	pending    []layout.GroupID
	mismatches map[layout.GroupID]mismatch
	// isUnverified makes the leader refuse requests until its peers have confirmed its history.
	isUnverified, isLossAccepted bool
	refusal                      schema.Code
}

type mismatch struct{ own, peer Tally }

// NewReconciliation starts the comparison of a leader in raftTerm.
func NewReconciliation(l *layout.Layout, group *layout.Group, terms ReconciliationTerms, raftTerm uint64) *Reconciliation {
	r := &Reconciliation{
		layout: l, group: group, neighbors: terms.Neighbors, pending: l.ListPeers(group.ID), mismatches: map[layout.GroupID]mismatch{},
		isUnverified:   terms.IsUnconfirmed(raftTerm),
		isLossAccepted: replication.WasDiskTrusted(terms.Reconciled, raftTerm),
	}
	r.refusal = r.computeRefusal()
	return r
}

// Compare records a peer's tally. It reports whether that completes the reconciliation, which the leader then logs.
func (r *Reconciliation) Compare(peer layout.GroupID, ownTally, peerTally Tally) (isCompleted bool) {
	wasComplete := len(r.pending) == 0
	r.pending = slices.DeleteFunc(r.pending, func(group layout.GroupID) bool { return group == peer })
	delete(r.mismatches, peer)
	if ownTally != peerTally {
		r.pending, r.mismatches[peer] = append(r.pending, peer), mismatch{ownTally, peerTally}
	}
	r.refusal = r.computeRefusal()
	if len(r.pending) > 0 {
		return false
	}
	r.isUnverified, r.isLossAccepted = false, false
	return !wasComplete
}

// HasLostCommits reports whether a peer's tally proves that this group was rolled back.
func (r *Reconciliation) HasLostCommits() bool {
	for _, m := range r.mismatches {
		if m.own.Count <= m.peer.Count {
			return true
		}
	}
	return false
}

func (r *Reconciliation) computeRefusal() schema.Code {
	// An inventory group that lost nothing keeps serving the other order groups.
	if len(r.mismatches) > 0 && r.group.Kind != layout.Inventory || r.HasLostCommits() {
		return schema.Unavailable
	}
	// Every sale has a charge, so an order group need not wait for inventory. Any coordinator can know of a participant's lost sale.
	isRequired := func(peer layout.GroupID) bool {
		return r.group.Kind != layout.Order || r.layout.Groups[peer].Kind == layout.Payment
	}
	if r.isUnverified && slices.ContainsFunc(r.pending, isRequired) {
		return schema.NotLeader
	}
	return schema.OK
}

// GetRefusal returns the code with which the leader must answer every request, or schema.OK if it may serve.
func (r *Reconciliation) GetRefusal() schema.Code {
	// A write to old disks would be lost when the latest ones return.
	if r.refusal == schema.OK && slices.ContainsFunc(r.neighbors, (*replication.Replica).IsUnconfirmed) {
		return schema.NotLeader
	}
	return r.refusal
}

// ListPending returns the peers whose tallies have not matched. The result is valid until the next Compare.
func (r *Reconciliation) ListPending() []layout.GroupID { return r.pending }

// AcceptLoss overrides the present mismatches, if there are any.
func (r *Reconciliation) AcceptLoss() { r.isLossAccepted = r.isLossAccepted || len(r.mismatches) > 0 }

// IsLossAccepted reports whether an operator has accepted a loss since the last complete reconciliation.
func (r *Reconciliation) IsLossAccepted() bool { return r.isLossAccepted }

// ListProblems describes the first mismatch, if any.
func (r *Reconciliation) ListProblems() []control.Problem {
	if len(r.mismatches) == 0 {
		return nil
	}
	peer := slices.Min(slices.Collect(maps.Keys(r.mismatches)))
	m, name, peerName := r.mismatches[peer], r.group.Name, r.layout.Groups[peer].Name
	rolledBack := name
	if m.peer.Count < m.own.Count {
		rolledBack = peerName
	}
	detail := fmt.Sprintf("%s was rolled back: %s has %d commits with %s, which has a different set of %d. "+
		"Start all members of both groups from their latest disks, or restore a backup into a new cluster. "+
		"To continue without the lost writes, run trust-disk for group %s on this node, and then audit",
		rolledBack, name, m.own.Count, peerName, m.peer.Count, name)
	return []control.Problem{{Kind: RolledBack, Group: name, Detail: detail}}
}
