// Package command is the registry of log commands. A command's first byte is its type, and each constant's comment
// says what follows that byte.
//
// The types are part of the disk format. A type is never renumbered or reused within a kind of group. When no leader
// proposes it any more it is retired, and its decoder stays for the logs that have it.
package command

import "heathmoor.example/checkoutdb/internal/model/message"

// Commands of order groups.
const (
	// Record has a schema.Record: a decline or, in format 1, any outcome.
	Record byte = 1
	// Abort has the attempt's sequence. It stores no outcome, so the key stays usable.
	Abort byte = 2
	// Commit has the number of participants, their groups, and a schema.Record.
	Commit byte = 3
	// TermOffset has the new offset of attempt terms from Raft terms.
	TermOffset byte = 4
	// CoordinatorReconciled has the Raft term in which all participants' comparisons matched. From version.Second on,
	// the group's time in Unix milliseconds can follow.
	CoordinatorReconciled byte = 5
	// RestoredBackup has the ID of a restored backup whose loss an operator accepted.
	RestoredBackup byte = 6
	// PeerPoint has a participant's group and the replication.HistoryPoint of an entry of its log.
	PeerPoint byte = 7
	// AcceptedLoss has a list of schema.AcceptedLoss.
	AcceptedLoss byte = 8
	// DataLossAcknowledgement has a participant's group and the mismatch that an operator accepted.
	DataLossAcknowledgement byte = 9
	// GroupTime has Unix milliseconds that no later timestamp of the group precedes.
	GroupTime byte = 10
	// Heartbeat has the highest index of this log that a payment group is known to have stored.
	Heartbeat byte = 20
	// SalesVerified says that the payment groups had the charge and the refund of each order, and no others, and that every
	// inventory group has applied StockVerified.
	SalesVerified byte = 21
	// SalvageRequired sets reconcile.State.NeedsSalvage.
	SalvageRequired byte = 22
	// HoldsEnded has Unix milliseconds before which no active or later hold expires.
	HoldsEnded byte = 30
	// TimeSetBack has Unix milliseconds to which it lowers the times of earlier GroupTime and HoldsEnded commands.
	TimeSetBack byte = 31
)

// Commands of inventory and payment groups.
const (
	// StreamBatch is the payload of the message, which a leader logs without copying it.
	StreamBatch = byte(message.StreamBatch)
	// UnversionedCatalogWrite has a schema.Request.
	UnversionedCatalogWrite byte = 7
	// CatalogWrite has the new schema.Version and a schema.Request.
	CatalogWrite byte = 128
	// ParticipantReconciled has the Raft term in which all coordinators' comparisons matched.
	ParticipantReconciled byte = 160
	// BatchWithRows has a length-prefixed sequence of logged rows, and a StreamBatch command.
	BatchWithRows byte = 162
	// Refusals has pairs of a coordinator's group and a schema.AttemptID.
	Refusals byte = 170
	// StockVerified says that the units that had left the SKUs were those of the unrefunded orders of all order groups.
	StockVerified byte = 171
)

// Commands of order, inventory and payment groups.
const (
	// Maintenance has a schema.Maintenance.
	Maintenance byte = 161
	// RollbackReport has a peer's group, and whether its logs were seen to be short.
	RollbackReport byte = 163
	// Reshard has an action of package reshard.
	Reshard byte = 164
)

// SwapTopology, the command of the metadata group, has the expected layout.Stamp and the next layout.Topology.
const SwapTopology byte = 1

// History has the previous and the new history ID. The replica of any group applies it, and not its state machine.
const History byte = 254

// MissingPoint has a peer's group, and the replication.HistoryPoint of an entry which that peer has shown this log to lack.
// The replica applies it, and not its state machine.
const MissingPoint byte = 253
