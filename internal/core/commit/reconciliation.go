package commit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// RolledBack is the problem of a group whose Comparison with a peer is no match.
	RolledBack control.ProblemKind = "rolled_back"
	// Unconfirmed is the problem of a group whose replication.Confirmation is overdue.
	Unconfirmed control.ProblemKind = "unconfirmed"
)

// AcceptLoss is the event by which an operator lets a leader with the problem RolledBack continue.
type AcceptLoss struct{}

// ReconciliationTerms decides what a leader must prove before it serves.
type ReconciliationTerms struct {
	// Reconciled is replicated: the last Raft term in which the comparisons with all peers matched.
	Reconciled uint64
	// Confirmation is local.
	Confirmation replication.Confirmation
	History      replication.History
}

// HasShortLogs reports whether the group has recovered from five disks that are known to be old, and is not yet reconciled.
func (t *ReconciliationTerms) HasShortLogs() bool {
	return t.Confirmation.RestoredTerm > 0 && t.Reconciled <= t.Confirmation.RestoredTerm
}

// ProposeAccusation logs isAccused if that is a change.
func (t *ReconciliationTerms) ProposeAccusation(proposer *replication.Proposer, peer layout.GroupID, isAccused bool) {
	if t.History.IsAccused(peer) != isAccused {
		proposer.Propose(codec.AppendBool(codec.AppendUint([]byte{command.Accusation}, uint64(peer)), isAccused))
	}
}

// ApplyAccusation executes the rest of a command.Accusation.
func (t *ReconciliationTerms) ApplyAccusation(reader *codec.Reader) {
	t.History.SetAccused(layout.GroupID(reader.ReadUint()), reader.ReadBool())
}

// DeniesCopy reports whether a group that has recovered can still tell that it has not returned to a copy with peer.
func (t *ReconciliationTerms) DeniesCopy(peer layout.GroupID) bool {
	return t.Confirmation.HasQuorumAtMarks || t.History.IsAccused(peer)
}

// Reconciliation is a leader's comparison of its history with what its peers know of it. They are the participants of an
// order group or the coordinators of a participant. Raft cannot detect a rollback of all replicas; only a peer can.
type Reconciliation struct {
	layout       *layout.Layout
	group        *layout.Group
	confirmation *replication.Confirmation
	// pending has the peers whose comparisons have not matched in this term.
	pending              []layout.GroupID
	mismatches, accepted map[layout.GroupID]Comparison
	isOwnLossAccepted    bool
}

// NewReconciliation starts the comparison of a new leader.
func NewReconciliation(l *layout.Layout, group *layout.Group, confirmation *replication.Confirmation) *Reconciliation {
	return &Reconciliation{
		layout: l, group: group, confirmation: confirmation, pending: l.ListPeers(group.ID),
		mismatches: map[layout.GroupID]Comparison{}, accepted: map[layout.GroupID]Comparison{}, isOwnLossAccepted: confirmation.IsDiskTrusted,
	}
}

// Compare records the result for a peer. It reports whether that completes the reconciliation, which the leader then logs.
func (r *Reconciliation) Compare(peer layout.GroupID, comparison Comparison) (isCompleted bool) {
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

// ListPending returns the peers whose comparisons have not matched. The result is valid until the next Compare.
func (r *Reconciliation) ListPending() []layout.GroupID { return r.pending }

// AcceptLoss accepts the mismatches that ListProblems describes and, if one shows a loss of this group, all of that loss.
func (r *Reconciliation) AcceptLoss() {
	maps.Copy(r.accepted, r.mismatches)
	r.isOwnLossAccepted = r.isOwnLossAccepted || r.HasLostCommits()
}

// GetConsent returns this side's consent for the stream with peer.
func (r *Reconciliation) GetConsent(peer layout.GroupID) Consent {
	return Consent{r.isOwnLossAccepted, r.accepted[peer]}
}

// ExpireConsent keeps a resolved mismatch with peer from excusing an equal one later.
func (r *Reconciliation) ExpireConsent(peer layout.GroupID) { delete(r.accepted, peer) }

// ListProblems describes the mismatches, or else an overdue confirmation.
func (r *Reconciliation) ListProblems() []control.Problem {
	if len(r.mismatches) == 0 {
		return r.listConfirmationProblems()
	}
	var detail strings.Builder
	for _, peer := range slices.Sorted(maps.Keys(r.mismatches)) {
		detail.WriteString(r.describeMismatch(peer))
	}
	fmt.Fprintf(&detail, "Start all members of both groups from their latest disks, or restore a backup into a new cluster. "+
		"To continue without the lost writes, run trust-disk for group %s on this node and for each other group that still reports %s, and then audit",
		r.group.Name, RolledBack)
	return []control.Problem{{Kind: RolledBack, Group: r.group.Name, Detail: detail.String()}}
}

// lossFormats take the names of the rolled-back group and of its peer.
var lossFormats = map[Loss]string{
	ShortLogs:         "%s was rolled back: its five logs lack writes that their nodes had completed, and %s has not returned to a copy. ",
	MissingRestore:    "%s was rolled back: it lacks the backup that was restored into %s. ",
	MissingLeadership: "%s was rolled back: it lacks a log entry that %s knows. ",
}

func (r *Reconciliation) describeMismatch(peer layout.GroupID) string {
	c, coordinator, participant := r.mismatches[peer], r.group.Name, r.layout.Groups[peer].Name
	if r.group.Kind != layout.Order {
		coordinator, participant = participant, coordinator
	}
	rolledBack, other, loss := coordinator, participant, c.CoordinatorLoss
	if c.Participant.Count < c.Coordinator.Count || loss == 0 && c.ParticipantLoss != 0 {
		rolledBack, other, loss = participant, coordinator, c.ParticipantLoss
	}
	if c.Coordinator == c.Participant {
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
	return []control.Problem{{Kind: Unconfirmed, Group: r.group.Name, Detail: detail}}
}
