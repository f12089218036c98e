// Package rpc frames the requests from gateways to groups, and their responses, many to a message.
//
// A request carries its deadline in the receiver's clock, so time in a socket or a queue counts, and clocks need not be
// synchronized. The sender learns that clock from the start of each Responses message.
package rpc

import (
	"encoding/binary"
	"iter"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxMessageBytes is the size at which a message is sent without waiting for Flush.
const maxMessageBytes = 256 << 10

// Caller identifies a request. A gateway that sends a request again keeps its ID.
type Caller struct {
	Node layout.NodeID
	ID   uint64
}

// Timestamp is a reading of one node's clock, in milliseconds.
type Timestamp uint64

// NoDeadline is the deadline of a request whose sender does not know the receiver's clock yet.
const NoDeadline Timestamp = 0

// NewTimestamp converts a time of the local clock.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(t.UnixMilli()) }

// Request is one item of a Requests message.
type Request struct {
	Caller   Caller
	Deadline Timestamp
	// Body is an encoded schema.Request.
	Body []byte
}

// batcher accumulates one message for each destination.
type batcher struct {
	outbox message.Outbox
	// header starts each message.
	header  []byte
	batches []batch
	indexes map[message.Address]int
}

type batch struct {
	to      message.Address
	payload []byte
}

// getPayload returns the buffer for a destination. Buffers are reused, and Flush sends copies of the exact size.
func (b *batcher) getPayload(to message.Address) *[]byte {
	index, isFound := b.indexes[to]
	if !isFound || len(b.batches[index].payload) >= maxMessageBytes {
		if b.indexes == nil {
			b.indexes = map[message.Address]int{}
		}
		if index = len(b.batches); index < cap(b.batches) {
			b.batches = b.batches[:index+1]
		} else {
			b.batches = append(b.batches, batch{})
		}
		b.indexes[to] = index
		b.batches[index] = batch{to, append(b.batches[index].payload[:0], b.header...)}
	}
	return &b.batches[index].payload
}

// Flush sends the accumulated messages.
func (b *batcher) Flush() {
	for i := range b.batches {
		batch := &b.batches[i]
		if len(batch.payload) >= maxMessageBytes/4 {
			b.outbox.Send(batch.to, batch.payload)
			batch.payload = nil
		} else {
			b.outbox.Send(batch.to, append([]byte(nil), batch.payload...))
		}
	}
	b.batches = b.batches[:0]
	clear(b.indexes)
}

// Requester batches a gateway's requests.
type Requester struct{ batcher }

// NewRequester returns a Requester that sends through outbox.
func NewRequester(outbox message.Outbox) *Requester {
	return &Requester{batcher{outbox: outbox, header: []byte{byte(message.Requests)}}}
}

// Request queues an encoded schema.Request.
func (r *Requester) Request(to message.Address, id uint64, deadline Timestamp, request []byte) {
	payload := r.getPayload(to)
	*payload = codec.AppendBytes(codec.AppendUint(codec.AppendUint(*payload, id), uint64(deadline)), request)
}

// ReadRequests yields the requests of a Requests message, up to the first malformed one.
func ReadRequests(from layout.NodeID, reader *codec.Reader) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		for reader.HasMore() {
			request := Request{Caller{from, reader.ReadUint()}, Timestamp(reader.ReadUint()), reader.ReadBytes()}
			if reader.Err() != nil || !yield(request) {
				return
			}
		}
	}
}

// Responder batches a group's responses.
type Responder struct{ batcher }

// NewResponder returns a Responder that sends through outbox.
func NewResponder(outbox message.Outbox) *Responder {
	header := binary.LittleEndian.AppendUint64([]byte{byte(message.Responses)}, 0)
	return &Responder{batcher{outbox: outbox, header: header}}
}

// AcceptRequests is ReadRequests without the requests whose deadline has passed, which it answers.
func (r *Responder) AcceptRequests(now time.Time, from layout.NodeID, reader *codec.Reader) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		clock := NewTimestamp(now)
		for request := range ReadRequests(from, reader) {
			if request.Deadline != NoDeadline && clock > request.Deadline {
				r.RespondCode(request.Caller, schema.Expired)
			} else if !yield(request) {
				return
			}
		}
	}
}

// Flush sends the accumulated messages.
func (r *Responder) Flush(now time.Time) {
	for i := range r.batches {
		binary.LittleEndian.PutUint64(r.batches[i].payload[1:], uint64(NewTimestamp(now)))
	}
	r.batcher.Flush()
}

// Respond queues a copy of response.
func (r *Responder) Respond(caller Caller, response schema.Response) {
	payload := r.getPayload(message.Address{Node: caller.Node, Port: message.GatewayPort})
	*payload = append(codec.AppendUint(*payload, caller.ID), byte(response.Code))
	*payload = codec.AppendBytes(codec.AppendBool(*payload, response.IsReplayed), response.Body)
}

// RespondCode queues a response without a body.
func (r *Responder) RespondCode(caller Caller, code schema.Code) {
	r.Respond(caller, schema.Response{Code: code})
}

// ReadClock reads the sender's clock, with which a Responses message starts.
func ReadClock(reader *codec.Reader) Timestamp {
	var encoded [8]byte
	for i := range encoded {
		encoded[i] = reader.ReadUint8()
	}
	return Timestamp(binary.LittleEndian.Uint64(encoded[:]))
}

// ReadResponses yields the request IDs and responses that follow the clock, up to the first malformed one.
func ReadResponses(reader *codec.Reader) iter.Seq2[uint64, schema.Response] {
	return func(yield func(uint64, schema.Response) bool) {
		for reader.HasMore() {
			id := reader.ReadUint()
			response := schema.Response{Code: schema.Code(reader.ReadUint8()), IsReplayed: reader.ReadBool(), Body: reader.ReadBytes()}
			if reader.Err() != nil || !yield(id, response) {
				return
			}
		}
	}
}
