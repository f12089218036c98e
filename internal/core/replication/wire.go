package replication

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// newPayload returns a payload for the Host with the given leading fields. Each one starts with its group.
func newPayload(messageType message.Type, group layout.GroupID, extraCapacity int, fields ...uint64) []byte {
	payload := make([]byte, 1, 8+5*len(fields)+extraCapacity+typicalTrailerSize)
	payload[0] = byte(messageType)
	payload = codec.AppendUint(payload, uint64(group))
	for _, field := range fields {
		payload = codec.AppendUint(payload, field)
	}
	return payload
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func hasCampaignID(m *pb.Message) bool {
	return m.GetType() == pb.MsgVote || m.GetType() == pb.MsgVoteResp
}

// encodeRaftMessage avoids protobuf, whose decoder copies every entry and allocates every field.
// Only votes and their requests carry campaignID; see getCampaignID.
func encodeRaftMessage(group layout.GroupID, m *pb.Message, campaignID uint64) []byte {
	size := len(m.Context)
	for _, entry := range m.Entries {
		size += len(entry.Data) + 8
	}
	payload := newPayload(message.Raft, group, size,
		uint64(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), encodeBool(m.GetReject()))
	payload = codec.AppendBytes(payload, m.Context)
	if hasCampaignID(m) {
		payload = codec.AppendUint(payload, campaignID)
	}
	for _, entry := range m.Entries {
		payload = codec.AppendBytes(codec.AppendUint(payload, entry.GetTerm()), entry.Data)
	}
	return payload
}

// decodedMessage and decodedEntry hold the targets of the protobuf pointer fields, to allocate once.
type decodedMessage struct {
	message                                            pb.Message
	messageType                                        pb.MessageType
	from, to, term, logTerm, index, commit, rejectHint uint64
	isReject                                           bool
}

type decodedEntry struct {
	entry       pb.Entry
	term, index uint64
}

func newEntry(term, index uint64, data []byte) *pb.Entry {
	e := &decodedEntry{term: term, index: index}
	e.entry.Term, e.entry.Index, e.entry.Data = &e.term, &e.index, data
	return &e.entry
}

// decodeRaftMessage returns nil for malformed input and for types that peers never send.
func decodeRaftMessage(reader *codec.Reader, from, to uint64) (m *pb.Message, campaignID uint64) {
	d := &decodedMessage{
		from: from, to: to, messageType: pb.MessageType(reader.ReadUint8()), term: reader.ReadUint(), logTerm: reader.ReadUint(),
		index: reader.ReadUint(), commit: reader.ReadUint(), rejectHint: reader.ReadUint(), isReject: reader.ReadBool(),
	}
	m = &d.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &d.messageType, &d.from, &d.to, &d.term, &d.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &d.index, &d.commit, &d.rejectHint, &d.isReject
	if context := reader.ReadBytes(); len(context) > 0 {
		m.Context = context
	}
	if hasCampaignID(m) {
		campaignID = reader.ReadUint()
	}
	for reader.HasMore() {
		m.Entries = append(m.Entries, newEntry(reader.ReadUint(), d.index+1+uint64(len(m.Entries)), reader.ReadBytes()))
	}
	switch d.messageType {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgPreVote, pb.MsgPreVoteResp,
		pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
		if reader.Err() == nil {
			return m, campaignID
		}
	}
	return nil, 0
}
