package metadata

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// StateMachine implements replication.StateMachine for the metadata group. Its only command replaces the whole topology,
// so replicas with different binaries apply it alike. It has no rows.
type StateMachine struct {
	outbox message.Outbox
	logger *slog.Logger
	// configured is the topology of the node's cluster file, and adopted is that of its Agent or nil.
	configured, adopted *layout.Topology

	// encoded is the replicated state. It is kept as it was logged, with any fields that this binary does not know.
	encoded []byte
	// topology is nil before the first command.
	topology *layout.Topology
	stamp    layout.Stamp
	leader   *leader // nil on a follower
	// stability is not replicated; see stability.go.
	stability stability
}

// FileReloaded is the event that replaces the argument of NewStateMachine, so that a leader registers later certificates.
type FileReloaded struct{ Configured *layout.Topology }

// NewStateMachine takes the topology of the node's cluster file.
func NewStateMachine(configured *layout.Topology, outbox message.Outbox, logger *slog.Logger) *StateMachine {
	return &StateMachine{configured: configured, outbox: outbox, logger: logger}
}

// encodeSwap returns the command that replaces the topology with the stamp expected by next.
func encodeSwap(expected layout.Stamp, next *layout.Topology) []byte {
	return append(appendStamp([]byte{command.SwapTopology}, expected), next.Encode()...)
}

// Apply implements replication.StateMachine.
func (s *StateMachine) Apply(_ time.Time, encoded []byte) {
	reader := codec.NewReader(encoded)
	if commandType := reader.ReadUint8(); commandType != command.SwapTopology {
		panic(fmt.Sprintf("group %s: committed command of type %d: unknown command type", layout.MetadataGroupName, commandType))
	}
	if readStamp(&reader) != s.stamp {
		return
	}
	if err := s.Restore(reader.PeekRest()); err != nil {
		panic(fmt.Sprintf("group %s: committed command of type %d: %v", layout.MetadataGroupName, command.SwapTopology, err))
	}
}

// EncodeMetadata implements replication.StateMachine.
func (s *StateMachine) EncodeMetadata() []byte { return s.encoded }

// Restore implements replication.StateMachine.
func (s *StateMachine) Restore(encoded []byte) (err error) {
	s.encoded, s.topology, s.stamp = bytes.Clone(encoded), nil, layout.Stamp{}
	if len(encoded) == 0 {
		return nil
	}
	if s.topology, err = layout.DecodeTopology(encoded); err != nil {
		return err
	}
	s.stamp = layout.NewStamp(s.topology.Epoch, encoded)
	s.outbox.Post(message.TopologyPort, topologyCommitted{s.topology})
	return nil
}

// FinishEntry implements replication.StateMachine.
func (*StateMachine) FinishEntry(uint64) {}

// CountInDoubt implements replication.StateMachine.
func (*StateMachine) CountInDoubt() (int, time.Time) { return 0, time.Time{} }

// StartLeading implements replication.StateMachine.
func (s *StateMachine) StartLeading(_ time.Time, proposer *replication.Proposer) {
	s.startLeading(proposer)
}

func (s *StateMachine) startLeading(proposer proposer) {
	s.leader = &leader{StateMachine: s, proposer: proposer, reports: Reports{}, receipts: map[layout.NodeID]receipt{}}
	s.outbox.Post(message.TopologyPort, leadershipChanged{true})
}

// StopLeading implements replication.StateMachine.
func (s *StateMachine) StopLeading() {
	for _, request := range slices.Concat(s.leader.requests, s.leader.deferredRequests) {
		request.OnDone(nil, ErrNotLeader)
	}
	s.leader = nil
	s.outbox.Post(message.TopologyPort, leadershipChanged{false})
}

// Receive implements message.Actor.
func (s *StateMachine) Receive(now time.Time, m message.Message) {
	switch event := m.Event.(type) {
	case nil:
		if messageType, reader := m.Open(); messageType == message.ZoneStability {
			s.receiveStability(now, m.From, &reader)
		}
	case topologyAdopted:
		s.adopted = event.topology
	case FileReloaded:
		s.configured = event.Configured
	case reportsSubmitted:
		if s.leader != nil {
			s.leader.addReports(now, event.reports)
		}
	case Request:
		if s.leader != nil {
			s.leader.addRequest(now, event)
		} else {
			event.OnDone(nil, ErrNotLeader)
		}
	}
}

// Flush implements message.Actor.
func (s *StateMachine) Flush(now time.Time) time.Time {
	if s.leader == nil {
		return time.Time{}
	}
	return s.leader.flush(now)
}
