// Package trace records when sampled checkouts, stream batches and log entries pass each step of a process.
//
// Nothing is recorded until an operator asks, and no actor reads a Recorder, so it cannot change their behavior.
package trace

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Kind is a step. Its values are stable only within one build.
type Kind uint8

// The steps of a sampled checkout have its CheckoutID.
const (
	// In the load generator.
	CheckoutScheduled Kind = iota
	CheckoutSubmitted
	CheckoutCompleted
	// In the node that has the client's connection. CallHeld has the port and the round of its GatewayRoundStarted.
	RequestRead
	CallHeld
	ResponseWritten
	// In the leader of Group. PrepareQueued has the Peer and Number of its BatchSent.
	RequestArrived
	RequestAdmitted
	PrepareQueued
	DecisionProposed
	RequestAnswered

	// GatewayRoundStarted has the gateway's port as Peer, and the round as Number.
	GatewayRoundStarted

	// The steps of a stream batch have the coordinator as Group, the participant as Peer, and the batch's Number.
	BatchSent
	BatchReceived
	BatchAnswered
	VotesReceived

	// EntryProposed and ProposalCommitted count the proposals of a term in Number. The latter directly precedes its EntryApplying.
	EntryProposed
	ProposalCommitted
	// The further steps of Group's log have the highest index that they cover as Number.
	EntryAppended
	// EntryAcknowledged has the member's node as Peer.
	EntryAcknowledged
	EntryCommitted
	EntryApplying

	// A LogWriteStarted covers all earlier LogWriteQueued up to its Number.
	LogWriteQueued
	LogWriteStarted
	LogSynced
)

// AddTerm makes the Number of a batch or a proposal, which restarts in each term, ascend across terms.
func AddTerm(term, number uint64) uint64 { return term<<32 + number }

// Event is one step. Its Kind says which fields are set.
type Event struct {
	// Time counts from Trace.Start.
	Time       time.Duration
	Number     uint64
	CheckoutID CheckoutID
	Group      layout.GroupID
	Peer       uint16
	Kind       Kind
}

func (e *Event) append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendInt(append(buffer, byte(e.Kind)), e.Time.Microseconds()), e.Number)
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, uint64(e.CheckoutID)), uint64(e.Group)), uint64(e.Peer))
}

// Trace is one process's recording, and a JSON document.
type Trace struct {
	// Node is nil for a load generator.
	Node *layout.NodeID `json:"node,omitempty"`
	Name string         `json:"name"`
	// Hostname is equal in processes that share a clock.
	Hostname string    `json:"hostname"`
	Start    time.Time `json:"start"`
	// IsTruncated means that the events end early, at MaxEventBytes.
	IsTruncated bool   `json:"is_truncated"`
	Events      []byte `json:"events"`
	// GroupKinds is indexed by layout.GroupID.
	GroupKinds []string `json:"group_kinds,omitempty"`
	Usage      []Usage  `json:"usage,omitempty"`
}

// DecodeEvents returns the events in the order of their recording.
func (t *Trace) DecodeEvents() (events []Event, err error) {
	reader := codec.NewReader(t.Events)
	for reader.HasMore() {
		events = append(events, Event{
			Kind: Kind(reader.ReadUint8()), Time: time.Duration(reader.ReadInt()) * time.Microsecond, Number: reader.ReadUint(),
			CheckoutID: CheckoutID(reader.ReadUint()), Group: layout.GroupID(reader.ReadUint()), Peer: uint16(reader.ReadUint()),
		})
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("event %d of %s: %w", len(events), t.Name, err)
	}
	return events, nil
}

// Usage is a reading of a node's counters, in seconds. Only differences have a meaning.
type Usage struct {
	// Time counts from Trace.Start.
	Time      float64 `json:"time"`
	UserCPU   float64 `json:"user_cpu"`
	SystemCPU float64 `json:"system_cpu"`
	// RunQueue sums the time for which threads were runnable without a core.
	RunQueue float64 `json:"run_queue"`
	// CollectorCPU advances at the end of each garbage collection.
	CollectorCPU float64 `json:"collector_cpu"`
	// PageFaults is a count.
	PageFaults float64 `json:"page_faults"`
	LogSync    float64 `json:"log_sync"`
	// MachineIdle and MachineSteal are means over the cores that the node may use.
	MachineIdle  float64 `json:"machine_idle"`
	MachineSteal float64 `json:"machine_steal"`
	// SharedThread has Raft and the peer sockets. OtherThreads sums the further threads with event loops.
	SharedThread ThreadUsage `json:"shared_thread"`
	OtherThreads ThreadUsage `json:"other_threads"`
}

// ThreadUsage divides the elapsed time of threads.
type ThreadUsage struct {
	Computing float64 `json:"computing"`
	// Sending is socket writes with their encryption, and the submission of log writes.
	Sending         float64 `json:"sending"`
	AwaitingAnswers float64 `json:"awaiting_answers"`
	AwaitingInput   float64 `json:"awaiting_input"`
}
