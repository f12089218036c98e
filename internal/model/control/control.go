// Package control defines the JSON documents of the operator endpoints.
package control

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/version"
)

// Status is the body of GET /v1/status: one node's own view.
type Status struct {
	Node    string        `json:"node"`
	Role    string        `json:"role"`
	Zone    string        `json:"zone"`
	Version string        `json:"version"`
	Groups  []GroupStatus `json:"groups"`
	// MaxClusterVersion is the highest that the binary supports. Earlier releases omit it.
	MaxClusterVersion version.Version `json:"max_cluster_version,omitzero"`
	// Generation is that of the node's peer certificate. Earlier releases omit it.
	Generation *uint32 `json:"generation,omitempty"`
	// TokenHashes identifies the tokens that the node accepts. Earlier releases omit it.
	TokenHashes []string `json:"token_hashes,omitempty"`
	// StorageError is the error that currently blocks this node's writes, such as a full disk.
	StorageError string `json:"storage_error,omitempty"`
	// Disk is nil on a gateway node.
	Disk *DiskSpace `json:"disk,omitempty"`
	// DiskID identifies a data directory that had an empty replica at the node's start. It is empty if the node's
	// high-water mark shows that it has served from another one.
	DiskID string `json:"disk_id,omitempty"`
	// StartID accompanies DiskID, and differs at each start. It tells a disk from an earlier image of it.
	StartID string `json:"start_id,omitempty"`
	// Problems holds all problems of the node, including those in Groups.
	Problems []Problem `json:"problems,omitempty"`
}

// CanWriteLog is false while the node's disk fails or is stalled.
func (s *Status) CanWriteLog() bool {
	return s.StorageError == "" && !slices.ContainsFunc(s.Problems, func(problem Problem) bool { return problem.Kind == StalledDiskProblem })
}

// DiskSpace describes the file system of a node's data directory.
type DiskSpace struct {
	FreeBytes uint64 `json:"free_bytes"`
	SizeBytes uint64 `json:"size_bytes"`
}

// GroupStatus is one replica's view of its group.
type GroupStatus struct {
	Group string `json:"group"`
	Kind  string `json:"kind"`
	// State is leader, follower, candidate or recovering.
	State string `json:"state"`
	// Leader is the name of the leader's node, or empty if none is known.
	Leader       string `json:"leader"`
	Term         uint64 `json:"term"`
	CommitIndex  uint64 `json:"commit_index"`
	AppliedIndex uint64 `json:"applied_index"`
	// LeaderCommitIndex is the highest commit index that another member has announced as the leader.
	LeaderCommitIndex uint64 `json:"leader_commit_index,omitzero"`
	// InDoubt counts unresolved transactions: reservations in a participant, undecided attempts in an order leader.
	InDoubt int `json:"in_doubt"`
	// OldestInDoubtMilliseconds is a lower bound on the age of the oldest of them.
	OldestInDoubtMilliseconds int64 `json:"oldest_in_doubt_ms"`
	// SnapshotCount is the number of snapshots that the replica has installed since the process started.
	SnapshotCount int `json:"snapshot_count"`
	// CommittedCheckouts counts the orders that the replica has applied since the process started.
	CommittedCheckouts uint64 `json:"committed_checkouts,omitzero"`
	// LeaderCheckouts counts those that it has applied as the leader, which excludes its catch-up.
	LeaderCheckouts uint64 `json:"leader_checkouts,omitzero"`
	// ExpiredHolds counts the holds that the replica has expired as the leader since the process started, and LateExpiries
	// those of them that ended more than 1 s after their expires_at.
	ExpiredHolds uint64 `json:"expired_holds,omitzero"`
	LateExpiries uint64 `json:"late_expiries,omitzero"`
	// StoreBytes is the size of the replica's state files.
	StoreBytes uint64 `json:"store_bytes,omitzero"`
	// IsStandby means that the group has yet to serve, or is retired. ImportedCount is the number of items that the former has copied.
	IsStandby     bool   `json:"standby,omitzero"`
	ImportedCount uint64 `json:"imported_items,omitzero"`
	// IsEmpty means that the replica has neither stored the creation of its group nor joined it.
	IsEmpty bool `json:"empty,omitzero"`
	// IsDamaged means that the replica's disk is empty, old or corrupt, and that it has not caught up since.
	IsDamaged bool `json:"damaged,omitzero"`
	// WaitingFor says what a recovering replica needs, and WaitReason is the stable name of that cause.
	WaitingFor string `json:"waiting_for,omitempty"`
	WaitReason string `json:"wait_reason,omitempty"`
	// VoteObstacle is empty if the replica counts towards its quorum.
	VoteObstacle string `json:"-"`
	// LostMembers names the members whose disks recover-quorum has given up, and that have not returned.
	LostMembers []string `json:"lost_members,omitempty"`
	// ReturnedMembers names those that have left LostMembers since the process started.
	ReturnedMembers []string `json:"returned_members,omitempty"`
	// UnresponsiveMembers names the members from which a leader receives nothing.
	UnresponsiveMembers []string `json:"silent_members,omitempty"`
	// RelayedMembers names the members that this one reaches only through another node.
	RelayedMembers []string `json:"relayed_members,omitempty"`
	// Problems holds the problems of this replica.
	Problems []Problem `json:"problems,omitempty"`
}

// Bootstrap is the body of POST /v1/bootstrap, which creates a node's empty groups.
type Bootstrap struct {
	// DiskID must equal Status.DiskID.
	DiskID string `json:"disk_id"`
	// IsForRestore makes the groups serve nothing until a restore has finished.
	IsForRestore bool `json:"for_restore"`
	// PredecessorID, with IsForRestore, is the cluster_id that must retire first.
	PredecessorID string `json:"predecessor_id,omitempty"`
}

// RecoverQuorum is the body of POST /v1/recover-quorum.
type RecoverQuorum struct {
	// Lost names the nodes whose disks are given up.
	Lost []string `json:"lost"`
}

// Faults is the body of GET and PUT /v1/faults. PUT replaces all faults of the node.
type Faults struct {
	// DropTo and DropFrom name the nodes to which, and from which, this node discards peer traffic.
	DropTo   []string `json:"drop_to"`
	DropFrom []string `json:"drop_from"`
	// HoldDecisions stops this node's coordinators before they propose a decision, and HoldDelivery before they send
	// applied decisions to participants. Either suspends attempt deadlines and admission limits.
	HoldDecisions bool `json:"hold_decisions"`
	HoldDelivery  bool `json:"hold_delivery"`
	// StallDisk blocks log writes, and FullDisk makes them fail with ENOSPC.
	StallDisk bool `json:"stall_disk"`
	FullDisk  bool `json:"full_disk"`
	Slowness
}

// OutdatedTokenProblem means that a node has missed a step of a token's rotation.
const OutdatedTokenProblem ProblemKind = "outdated_token"
