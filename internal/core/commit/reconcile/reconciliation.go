package reconcile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Reconciliation is a leader's comparison of its history with what its peers know of it. They are the participants of an
// order group or the coordinators of a participant. A mismatch lasts until the side that lacks writes has its latest disks again.
type Reconciliation struct {
	layout       *layout.Layout
	group        *layout.Group
	confirmation *replication.Confirmation
	// pending has the peers whose comparisons have not matched in this term.
	pending    []layout.GroupID
	mismatches map[layout.GroupID]Comparison
}

// NewReconciliation starts the comparison of a new leader.
func NewReconciliation(l *layout.Layout, group *layout.Group, confirmation *replication.Confirmation) *Reconciliation {
	return &Reconciliation{layout: l, group: group, confirmation: confirmation, pending: l.ListPeers(group.ID), mismatches: map[layout.GroupID]Comparison{}}
}

// SetLayout keeps the results for the peers that next has too.
func (r *Reconciliation) SetLayout(next *layout.Layout) {
	previous, peers := r.layout.ListPeers(r.group.ID), next.ListPeers(r.group.ID)
	maps.DeleteFunc(r.mismatches, func(peer layout.GroupID, _ Comparison) bool { return !slices.Contains(peers, peer) })
	r.layout, r.pending = next, slices.DeleteFunc(peers, func(peer layout.GroupID) bool {
		return slices.Contains(previous, peer) && !slices.Contains(r.pending, peer)
	})
}

// AddComparison records the result for a peer. It reports whether that completes the reconciliation, which the leader then logs.
func (r *Reconciliation) AddComparison(peer layout.GroupID, comparison Comparison) (isCompleted bool) {
	wasComplete := len(r.pending) == 0
	r.pending = slices.DeleteFunc(r.pending, func(group layout.GroupID) bool { return group == peer })
	delete(r.mismatches, peer)
	if !comparison.IsMatch() {
		r.pending, r.mismatches[peer] = append(r.pending, peer), comparison
	}
	return len(r.pending) == 0 && !wasComplete
}

// HasLostCommits reports whether a peer proves that this group was rolled back.
func (r *Reconciliation) HasLostCommits() bool {
	for _, c := range r.mismatches {
		if r.group.Kind == layout.Order && c.hasCoordinatorLoss() || r.group.Kind != layout.Order && c.hasParticipantLoss() {
			return true
		}
	}
	return false
}

// IsBehind reports whether peer proves that this group was rolled back, and either lacks nothing that this group knows of it
// or has the later history. What a peer on disks of an abandoned history knows is no evidence of a loss.
func (r *Reconciliation) IsBehind(peer layout.GroupID) bool {
	c, isCoordinator := r.mismatches[peer], r.group.Kind == layout.Order
	if isCoordinator && c.CoordinatorLoss == EarlierHistory || !isCoordinator && c.ParticipantLoss == EarlierHistory {
		return true
	}
	return c.hasCoordinatorLoss() == isCoordinator && c.hasParticipantLoss() != isCoordinator
}

// GetRefusal returns the code with which the leader must answer every request, or schema.OK if it may serve.
func (r *Reconciliation) GetRefusal() schema.Code {
	switch {
	// An inventory group that lost nothing keeps serving the other order groups.
	case len(r.mismatches) > 0 && (r.group.Kind != layout.Inventory || r.HasLostCommits()):
		return schema.Unavailable
	case r.confirmation.IsPending: // A write to old disks would be lost when the latest ones return.
		return schema.NotLeader
	}
	return schema.OK
}

// ListPending returns the peers whose comparisons have not matched. The result is valid until the next AddComparison.
func (r *Reconciliation) ListPending() []layout.GroupID { return r.pending }

// ListProblems describes the mismatches, or else an overdue confirmation.
func (r *Reconciliation) ListProblems() []control.Problem {
	if len(r.mismatches) == 0 {
		return r.listConfirmationProblems()
	}
	var detail strings.Builder
	for _, peer := range slices.Sorted(maps.Keys(r.mismatches)) {
		detail.WriteString(r.describeMismatch(peer))
	}
	detail.WriteString(control.DataLossRemedies)
	return []control.Problem{{Kind: control.RolledBackProblem, Group: r.group.Name, Detail: detail.String()}}
}

// lossFormats take the names of the rolled-back group and of its peer.
var lossFormats = map[Loss]string{
	MissingRestore:  "%s was rolled back: it lacks the backup that was restored into %s. ",
	MissingPosition: "%s was rolled back: it lacks a log entry that %s knows. ",
	EarlierHistory:  "%s was rolled back: its disks are from a history that has served before that of %s. ",
}

func (r *Reconciliation) describeMismatch(peer layout.GroupID) string {
	c, coordinator, participant := r.mismatches[peer], r.group.Name, r.layout.Groups[peer].Name
	if r.group.Kind != layout.Order {
		coordinator, participant = participant, coordinator
	}
	rolledBack, other, loss := coordinator, participant, c.CoordinatorLoss
	if loss != EarlierHistory && (c.ParticipantLoss == EarlierHistory || c.Participant.Count < c.Coordinator.Count || loss == 0 && c.ParticipantLoss != 0) {
		rolledBack, other, loss = participant, coordinator, c.ParticipantLoss
	}
	if c.Coordinator == c.Participant || loss == EarlierHistory {
		return fmt.Sprintf(lossFormats[loss], rolledBack, other)
	}
	return fmt.Sprintf("%s was rolled back: %s has %d commits with %s, which has a different set of %d. ",
		rolledBack, coordinator, c.Coordinator.Count, participant, c.Participant.Count)
}

func (r *Reconciliation) listConfirmationProblems() []control.Problem {
	if !r.confirmation.IsOverdue {
		return nil
	}
	var names []string
	for _, peer := range r.pending {
		names = append(names, r.layout.Groups[peer].Name)
	}
	awaited := cmp.Or(strings.Join(names, ", "), "the other groups on its nodes")
	detail := fmt.Sprintf("its majority has recovered, so it refuses requests until %s can confirm that its disks are not old copies. "+
		"Start the members of those groups, and resolve their problems", awaited)
	return []control.Problem{{Kind: control.UnconfirmedProblem, Group: r.group.Name, Detail: detail}}
}
