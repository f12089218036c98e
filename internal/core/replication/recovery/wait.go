package recovery

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// WaitReason says why a replica is not Verified. The values are stable names in the status of a node.
type WaitReason string

// NoWait is the reason of a Verified replica, and of a Decision that has a target.
const NoWait WaitReason = ""

// The reasons of a replica in the state AwaitingTarget.
const (
	// Fence is the entry that a leader commits without the replica.
	Fence WaitReason = "fence"
	// EmptyGroup means that no member that has replied has any data.
	EmptyGroup WaitReason = "empty_group"
	// UnfinishedCreation means that fewer than three members have stored the creation of the group.
	UnfinishedCreation WaitReason = "unfinished_creation"
	MissingReports     WaitReason = "missing_reports"
	// UnstoredEpoch means that too few members have stored the replica's disk epoch.
	UnstoredEpoch WaitReason = "unstored_epoch"
	// OutdatedMembers have led or followed on old disks, and their logs would overwrite later writes.
	OutdatedMembers WaitReason = "outdated_members"
	// ConflictingHistories are two histories of which neither has a quorum.
	ConflictingHistories WaitReason = "conflicting_histories"
	// EmptyDisks, OldDisks and DamagedDisks mean that more than two members have lost writes. Old disks end before their
	// high-water marks, and damaged ones are corrupt or of several kinds.
	EmptyDisks   WaitReason = "empty_disks"
	OldDisks     WaitReason = "old_disks"
	DamagedDisks WaitReason = "damaged_disks"
	// DetachedLogs have entries that no other log has.
	DetachedLogs WaitReason = "detached_logs"
	// TooFewMembers means that the members which are not given up are no quorum.
	TooFewMembers WaitReason = "too_few_members"
	// CreationPermit precedes the first election of a resize's new group.
	CreationPermit WaitReason = "creation_permit"
)

// The reasons of the other states.
const (
	// TargetEntry is the reason of CatchingUp.
	TargetEntry WaitReason = "target_entry"
	// Checkpoint and CheckpointTransfer are those of Detached, before and after a member has started to send one.
	Checkpoint         WaitReason = "checkpoint"
	CheckpointTransfer WaitReason = "checkpoint_transfer"
	// DivergedHistory is that of Diverged, and of a replica in conflict with a quorum or a leader.
	DivergedHistory WaitReason = "diverged_history"
)

// DivergenceMessage describes DivergedHistory.
const DivergenceMessage = "an operator: it has writes that the other members lack. " +
	"To keep them, stop all members and start them from their latest disks; to give them up, erase its data directory"

const (
	newClusterRemedy = "restore a backup into a new cluster, or stop all nodes and run dump and salvage"
	salvageRemedy    = "If they are gone, " + newClusterRemedy
)

// Wait is what a replica needs next.
type Wait struct {
	Reason WaitReason
	// Members are those that cause the wait, if the reason has any.
	Members layout.MemberSet
	// DamagedCount is the number of members that have lost writes, for the reasons that count them.
	DamagedCount int
	// HasNoIntactDisk means that giving up Members would leave no log to continue.
	HasNoIntactDisk bool
	// Position is the awaited entry, or has the index of the awaited checkpoint.
	Position raftlog.Position
}

// Describe returns the text that follows "waiting for" in a status. No decision depends on it.
func (w Wait) Describe(formatMembers func(layout.MemberSet) string) string {
	switch w.Reason {
	case Fence:
		return "the leader to commit an entry without this replica"
	case EmptyGroup:
		if w.Members != 0 {
			return fmt.Sprintf("replies from %s, or bootstrap or restore if the cluster is new: no other member has data", formatMembers(w.Members))
		}
		return "bootstrap or restore if the cluster is new, and otherwise the original disks: no member has data"
	case UnfinishedCreation:
		return "bootstrap or restore to create the group on three members"
	case MissingReports:
		return fmt.Sprintf("a leader, or replies from %s. %s", formatMembers(w.Members), w.describeRemedy())
	case UnstoredEpoch:
		return fmt.Sprintf("%s to write to their disks", formatMembers(w.Members))
	case OutdatedMembers:
		return fmt.Sprintf("the latest disks of %s, or empty ones: the present ones were rolled back, or have followed disks that were. "+
			"Empty ones suffice if the other members have their latest disks; otherwise %s", formatMembers(w.Members), newClusterRemedy)
	case ConflictingHistories:
		return fmt.Sprintf("the latest disks: those of %s have committed different histories. "+
			"To give up one history, stop its members and run recover-quorum for them", formatMembers(w.Members))
	case EmptyDisks, OldDisks, DamagedDisks:
		return w.describeDamage(formatMembers)
	case DetachedLogs:
		return fmt.Sprintf("a checkpoint for %s: no other log has the last entries. %s", formatMembers(w.Members), w.describeRemedy())
	case TooFewMembers:
		return fmt.Sprintf("three running members: start %s on empty disks", formatMembers(w.Members))
	case CreationPermit:
		return "the group that it replaces to confirm that it has copied nothing yet, and otherwise the latest disks of its members"
	case TargetEntry:
		return fmt.Sprintf("log entry %d of term %d", w.Position.Index, w.Position.Term)
	case Checkpoint:
		return fmt.Sprintf("another member's checkpoint at index %d or later, where its log starts; if no member has one, restore its store, or run recover-quorum for this node", w.Position.Index)
	case CheckpointTransfer:
		return fmt.Sprintf("another member's checkpoint at index %d or later, which is being transferred", w.Position.Index)
	case DivergedHistory:
		return DivergenceMessage
	}
	return ""
}

func (w Wait) describeDamage(formatMembers func(layout.MemberSet) string) string {
	owners := "its members"
	if w.Members != 0 {
		owners = formatMembers(w.Members)
	}
	condition := map[WaitReason]string{EmptyDisks: "empty or lost", OldDisks: "older than their nodes' last writes, or lost", DamagedDisks: "damaged or lost"}[w.Reason]
	return fmt.Sprintf("the latest disks of %s: %d of %d disks are %s, so acknowledged writes may be missing. %s",
		owners, w.DamagedCount, layout.ReplicaCount, condition, w.describeRemedy())
}

func (w Wait) describeRemedy() string {
	if w.HasNoIntactDisk {
		return salvageRemedy
	}
	return "If their data is gone, run recover-quorum for them"
}
