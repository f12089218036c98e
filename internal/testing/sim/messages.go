package sim

import (
	"fmt"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Counters says how often a run reached each situation, so that a test can assert that it did.
type Counters map[string]int

// raftHeader is the start of a message.Raft payload.
type raftHeader struct {
	group                        layout.GroupID
	messageType                  pb.MessageType
	term, logTerm, index, commit uint64
}

func parseRaftHeader(m message.Message) (header raftHeader, isRaft bool) {
	messageType, r := m.Open()
	if messageType != message.Raft {
		return header, false
	}
	return raftHeader{layout.GroupID(r.ReadUint()), pb.MessageType(r.ReadUint()), r.ReadUint(), r.ReadUint(), r.ReadUint(), r.ReadUint()}, true
}

// SplitTrailer takes a payload between two members of a group.
func SplitTrailer(payload []byte) (body, trailer []byte) {
	start := len(payload) - 1 - int(payload[len(payload)-1])
	return payload[:start], payload[start:]
}

// batchItem is a prepare or a decision.
type batchItem struct {
	Type    commit.ItemType
	attempt schema.AttemptID
}

// ParseBatch returns no items for other messages than a message.StreamBatch.
func ParseBatch(m message.Message) (header commit.Header, items []batchItem) {
	messageType, reader := m.Open()
	if messageType != message.StreamBatch {
		return header, nil
	}
	for header = commit.ReadHeader(&reader); reader.HasMore(); {
		item := batchItem{Type: commit.ItemType(reader.ReadUint8())}
		switch item.Type {
		case commit.PrepareItem:
			var prepare commit.Prepare
			_ = prepare.Decode(reader.ReadBytes()) // A malformed one stops its participant.
			item.attempt = schema.AttemptID{Term: header.Term, Sequence: prepare.Sequence}
		case commit.DigestItem:
			reconcile.ReadCommitDigest(&reader)
		case commit.HistoryItem:
			commit.ReadStreamStart(&reader)
		case commit.PositionItem:
			reader.ReadUint()
		case commit.ServiceTimeItem:
			reconcile.ReadServiceTime(&reader)
		case commit.ProbeItem, commit.WitnessedItem:
			replication.ReadHistoryPoint(&reader)
		case commit.LossItem:
			schema.ReadAcceptedLosses(&reader)
		case commit.AbortFormat1Item, commit.SalvageItem:
		case commit.BarrierItem:
			item.attempt = schema.ReadBarrier(&reader).Boundary
		default:
			item.attempt = schema.ReadAttemptID(&reader)
		}
		items = append(items, item)
	}
	return header, items
}

// ParseVotes returns nil for other messages than a message.StreamReply.
func ParseVotes(m message.Message) (votes []commit.Vote) {
	messageType, reader := m.Open()
	if messageType != message.StreamReply || commit.ReadHeader(&reader).Number == commit.OpeningNumber || commit.Status(reader.ReadUint8()) != commit.Applied {
		return nil
	}
	for reconcile.ReadPositions(&reader); reader.HasMore(); {
		votes = append(votes, commit.ReadVote(&reader))
	}
	return votes
}

func IsRelayedRequest(m message.Message) bool {
	messageType, _ := m.Open()
	return messageType == message.Requests && m.To.Port == message.GatewayPort
}

// observeMessage sees every payload when it is sent.
func (s *Simulation) observeMessage(m message.Message) {
	route := uint64(m.From.Node)<<48 | uint64(m.To.Node)<<32 | uint64(m.To.Port)
	s.traceHash = xxh3.HashSeed(m.Payload, s.traceHash^route+uint64(s.Now))
	if header, isRaft := parseRaftHeader(m); isRaft {
		if header.messageType == pb.MsgApp || header.messageType == pb.MsgHeartbeat {
			s.observeLeader(header.group, header.term, m.From.Node)
			_, s.Groups[header.group].LeaderTrailer = SplitTrailer(m.Payload)
		}
		return
	}
	if IsRelayedRequest(m) {
		s.Counters["relayed requests"]++
	}
	header, items := ParseBatch(m)
	for _, item := range items {
		if item.attempt.Term < header.Term && item.Type == commit.CommitItem {
			s.Counters["recovered commits"]++
		} else if item.attempt.Term < header.Term && item.Type == commit.AbortItem {
			s.Counters["recovered aborts"]++
		}
	}
	for _, vote := range ParseVotes(m) {
		if vote.Verdict == commit.Contended && len(vote.Detail) > 0 {
			s.Counters["contended votes"]++
		}
	}
}

func ContainsOperation(m message.Message, operation schema.Operation) bool {
	if messageType, reader := m.Open(); messageType == message.Requests {
		for request := range rpc.ReadRequests(m.From.Node, &reader) {
			if schema.PeekOperation(request.Body) == operation {
				return true
			}
		}
	}
	return false
}

func describeMessage(m message.Message) string {
	route := fmt.Sprintf("n%d>n%d", m.From.Node, m.To.Node)
	switch messageType, r := m.Open(); messageType {
	case message.Raft:
		h, _ := parseRaftHeader(m)
		return fmt.Sprintf("%s g%d %v term %d position %d/%d commit %d size %d", route, h.group, h.messageType, h.term, h.logTerm, h.index, h.commit, len(m.Payload))
	case message.StreamBatch:
		header, items := ParseBatch(m)
		return fmt.Sprintf("%s batch for g%d %+v %v", route, m.To.Port-message.GetGroupPort(0), header, items)
	case message.StreamReply:
		return fmt.Sprintf("%s reply %+v status %d %v", route, commit.ReadHeader(&r), r.ReadUint8(), ParseVotes(m))
	case message.Requests:
		if IsRelayedRequest(m) {
			return route + " requests for a relay"
		}
		return fmt.Sprintf("%s requests for g%d", route, m.To.Port-message.GetGroupPort(0))
	case message.Responses:
		return route + " responses"
	case message.ClockReading:
		return route + " clock reading"
	case message.WaitQueries:
		return route + " wait queries"
	case message.WaitReplies:
		return route + " wait replies"
	default:
		name := map[message.Type]string{
			message.RecoveryRequest: "RecoveryRequest", message.RecoveryReport: "RecoveryReport", message.RecoveryFence: "RecoveryFence",
			message.LeaderQuery: "LeaderQuery", message.LeaderHint: "LeaderHint", message.Probe: "Probe",
			message.CheckpointRequest: "CheckpointRequest", message.CheckpointReply: "CheckpointReply", message.ForwardedEntries: "ForwardedEntries",
			message.AppendFragment: "AppendFragment", message.FragmentReceipt: "FragmentReceipt",
		}[messageType]
		group, fields := r.ReadUint(), []uint64{}
		for r.HasMore() {
			fields = append(fields, r.ReadUint())
		}
		return fmt.Sprintf("%s g%d %s %v", route, group, name, fields)
	}
}

func (n *Node) String() string { return fmt.Sprintf("n%d", n.ID) }
