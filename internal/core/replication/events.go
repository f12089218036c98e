package replication

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Events that a driver sends to the Host.
type (
	// Drain hands every leadership to another node before a shutdown.
	Drain struct{}
	// RewriteLog stores all needed entries again from memory, after damage to the log's files.
	RewriteLog struct{}
	// SnapshotSent ends the transfer that a SendSnapshot began.
	SnapshotSent struct {
		SendSnapshot
		IsDelivered bool
	}
)

// SendSnapshot asks the driver, at message.SnapshotPort, to copy the group's last durable checkpoint to another node.
// The driver sends SnapshotReceived there and SnapshotSent here.
type SendSnapshot struct {
	Group layout.GroupID
	To    layout.NodeID
	// LeaderTerm is 0 if the receiver has asked for the checkpoint, which then says nothing about the leader.
	LeaderTerm uint64
}

// Events that a driver sends to a Replica.
type (
	// SnapshotReceived delivers a staged snapshot.
	SnapshotReceived struct {
		From       layout.NodeID
		LeaderTerm uint64
		Snapshot   state.Snapshot
	}
	// StoreProgressed reports that the store has finished background work, and needs a call of Poll.
	StoreProgressed struct{}
	// CheckpointRequested makes a Replica save its next checkpoint now.
	CheckpointRequested struct{}
)

// EntriesCommitted passes entries from the Host to a Replica. The simulator compares them across replicas.
type EntriesCommitted struct{ Entries []raftlog.Entry }

// LeaderChanged tells a StateMachine that its group has lost or found a leader.
type LeaderChanged struct{}

// Confirmation tells a StateMachine whether its group's disks may be old copies. Until the first one they are not.
type Confirmation struct {
	// IsPending forbids answers to clients and decisions for peers. IsOverdue means that an operator should know.
	IsPending, IsOverdue bool
}

// Events between the actors of this package.
type (
	proposal struct {
		group layout.GroupID
		term  uint64
		data  []byte
	}
	checkpointDurable struct {
		group    layout.GroupID
		position raftlog.Position
	}
	// snapshotProcessed has the Replica's checkpoint after it has installed or discarded a snapshot.
	snapshotProcessed struct {
		checkpointDurable
		snapshot   raftlog.Position
		from       layout.NodeID
		leaderTerm uint64
	}
	// leadershipChanged has the term in which this node leads, or 0.
	leadershipChanged struct{ term uint64 }
	logWrite          struct {
		sequence uint64
		records  []raftlog.Record
	}
	logRelease struct {
		group layout.GroupID
		index uint64
	}
	logSynced struct{ sequence uint64 }
	// replicaProbe shows whether a Replica without entries to apply is idle or blocked.
	replicaProbe struct{}
)
