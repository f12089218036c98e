package message

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// Type is the first byte of a payload. The values are part of the wire format.
type Type uint8

// Each group of types is encoded by the package that its comment names. StreamBatch is also a log command, so it keeps its value.
const (
	// replication
	Raft Type = iota + 1
	RecoveryRequest
	RecoveryReport
	RecoveryFence
	// routing
	LeaderQuery
	LeaderHint
	// rpc
	Requests
	Responses
	// stream
	StreamBatch
	StreamReply
	// replication
	Probe
	CheckpointRequest
	CheckpointReply
	ForwardedEntries
	// commit
	StreamComparison
	// rpc
	WaitQueries
	WaitReplies
	// grouptime
	ClockReading
	// commit
	PaymentDigestQuery
	StockQuery
	// replication
	AppendFragment
	FragmentReceipt
	// commit
	PartialSalesQuery
)

// Open returns the type of a payload, or 0 for an event, and a reader of the remaining bytes.
func (m *Message) Open() (Type, codec.Reader) {
	reader := codec.NewReader(m.Payload)
	return Type(reader.ReadUint8()), reader
}

// MinStallDuration is the delay of an Actor that is logged. It is twice the target p99, and half of an election timeout.
const MinStallDuration = 100 * time.Millisecond

// Actor is a deterministic state machine: it has no goroutine, socket or clock of its own.
// A driver calls Receive for each queued message and then Flush, so that work is batched under load.
type Actor interface {
	Receive(now time.Time, m Message)
	// Flush sends what has accumulated. It returns when it must be called again, or the zero time.
	Flush(now time.Time) time.Time
}

// Outbox sends messages from one address.
type Outbox struct {
	Self   Address
	Sender Sender
	// VersionGate says which messages and log commands the node may use.
	VersionGate *version.Gate
	// Recorder can be nil.
	Recorder *trace.Recorder
}

// Send sends a payload to any node.
func (o Outbox) Send(to Address, payload []byte) {
	o.Sender.Send(Message{From: o.Self, To: to, Payload: payload})
}

// Post sends an event to another actor of this node.
func (o Outbox) Post(to Port, event any) {
	o.Sender.Send(Message{From: o.Self, To: Address{Node: o.Self.Node, Port: to}, Event: event})
}

// PeerDown is the event that a node's process has ended. It only speeds up failover; safety does not depend on it.
type PeerDown struct{ Node layout.NodeID }

// IsolationChanged is the event that tells a gateway whether its node has lost the majority of its replica set.
type IsolationChanged struct{ IsIsolated bool }

// GetEarlier returns the earlier of two results of Flush.
func GetEarlier(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}
