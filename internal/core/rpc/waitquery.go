package rpc

import (
	"iter"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// WaitQuery asks a gateway whether the client of a request still waits.
type WaitQuery struct {
	RequestID uint64
	ReplyTo   message.Address
	// Token returns in the reply.
	Token []byte
}

// WaitSender batches WaitQueries and WaitReplies messages.
type WaitSender struct{ queries, replies batcher }

// NewWaitSender returns a WaitSender that sends through outbox.
func NewWaitSender(outbox message.Outbox) *WaitSender {
	return &WaitSender{
		batcher{outbox: outbox, header: []byte{byte(message.WaitQueries)}},
		batcher{outbox: outbox, header: []byte{byte(message.WaitReplies)}},
	}
}

// SendQuery queues a WaitQuery for the gateway of caller.
func (s *WaitSender) SendQuery(caller Caller, replyTo message.Address, token []byte) {
	payload := s.queries.getPayload(caller.getAddress())
	*payload = codec.AppendUint(codec.AppendUint(*payload, caller.ID), uint64(replyTo.Node))
	*payload = codec.AppendBytes(codec.AppendUint(*payload, uint64(replyTo.Port)), token)
}

// SendReply queues the answer to query.
func (s *WaitSender) SendReply(query WaitQuery, isWaiting bool) {
	payload := s.replies.getPayload(query.ReplyTo)
	*payload = codec.AppendBool(codec.AppendBytes(*payload, query.Token), isWaiting)
}

// Flush sends the accumulated messages.
func (s *WaitSender) Flush() {
	s.queries.Flush()
	s.replies.Flush()
}

// ReadWaitQueries yields the items of a WaitQueries message, up to the first malformed one.
func ReadWaitQueries(reader *codec.Reader) iter.Seq[WaitQuery] {
	return func(yield func(WaitQuery) bool) {
		for reader.HasMore() {
			query := WaitQuery{reader.ReadUint(), message.Address{Node: layout.NodeID(reader.ReadUint()), Port: message.Port(reader.ReadUint())}, reader.ReadBytes()}
			if reader.Err() != nil || !yield(query) {
				return
			}
		}
	}
}

// ReadWaitReplies yields each token of a WaitReplies message and whether its client waits, up to the first malformed item.
func ReadWaitReplies(reader *codec.Reader) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for reader.HasMore() {
			token, isWaiting := reader.ReadBytes(), reader.ReadBool()
			if reader.Err() != nil || !yield(token, isWaiting) {
				return
			}
		}
	}
}
