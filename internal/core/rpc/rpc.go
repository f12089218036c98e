// Package rpc frames the requests from gateways to groups, and their responses, many to a message.
//
// A request carries its deadline in the receiver's clock, so time in a socket or a queue counts, and clocks need not be
// synchronized. The sender learns that clock from the start of each Responses message.
package rpc

import (
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// maxMessageBytes is the size at which a message is sent without waiting for Flush.
const maxMessageBytes = 256 << 10

// messageIDSize is that of the ID after a message's type; see DuplicateFilter.
const messageIDSize = 8

var byteOrder = binary.LittleEndian

// Caller identifies a request. A gateway that sends a request again keeps its ID.
type Caller struct {
	Node layout.NodeID
	// checkoutID is set by a Server.
	checkoutID trace.CheckoutID
	ID         uint64
	// IsResent marks a copy that follows one that may have been executed.
	IsResent   bool
	isInternal bool
	// ticket differs between the copies of one request, so the next field forbids ==.
	_      [0]func()
	ticket admission.Ticket
}

// NewInternalCaller returns the Caller of a request that a group makes itself. Its response is dropped.
func NewInternalCaller(ticket admission.Ticket) Caller {
	return Caller{isInternal: true, ticket: ticket}
}

// gatewayShift is the position in a request ID of the gateway's index within its node.
const gatewayShift = 60

// DrawFirstID returns the first request ID of the gateway at port. It is random, because a response to an earlier process
// must not match a request of this one.
func DrawFirstID(port message.Port, random *rand.Rand) uint64 {
	return uint64(port-message.GatewayPort)%message.MaxGatewayCount<<gatewayShift | random.Uint64N(1<<(gatewayShift-1))
}

func (c Caller) getAddress() message.Address {
	return message.Address{Node: c.Node, Port: message.GatewayPort + message.Port(c.ID>>gatewayShift%message.MaxGatewayCount)}
}

// IsSame reports whether two Callers are copies of one request.
func (c Caller) IsSame(other Caller) bool { return c.Node == other.Node && c.ID == other.ID }

func (c *Caller) recordStep(recorder *trace.Recorder, kind trace.Kind) {
	if c.checkoutID != 0 {
		recorder.Record(trace.Event{Kind: kind, CheckoutID: c.checkoutID})
	}
}

// Discard ends a copy that gets no response, because an earlier copy will.
func (c Caller) Discard() { c.ticket.Cancel() }

// Prefetch is a hint that c is about to be answered.
func (c *Caller) Prefetch() { c.ticket.Prefetch() }

// Suspend is that of admission.Ticket.
func (c *Caller) Suspend() bool { return c.ticket.Suspend() }

// SetHiddenWork is that of admission.Ticket.
func (c *Caller) SetHiddenWork(work admission.Work) { c.ticket.SetHiddenWork(work) }

// Timestamp is a reading of one process's monotonic clock, in milliseconds.
type Timestamp uint64

// NoDeadline is the deadline of a request whose sender does not know the receiver's clock yet.
const NoDeadline Timestamp = 0

// clockOrigin is the Unix epoch with a monotonic reading. A Timestamp therefore starts at the wall clock, so that it
// continues across a restart, and ignores every later step of that clock.
var clockOrigin = func() time.Time {
	start := time.Now()
	return start.Add(-time.Duration(start.UnixNano()))
}()

// NewTimestamp converts a time of the local clock.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(t.Sub(clockOrigin).Milliseconds()) }

// maxRemainingTime exceeds the lifetime of every copy of a request. A later deadline is in the clock of an earlier process,
// whose wall clock was set back. It counts as passed, and the response gives the sender the new clock.
const maxRemainingTime = 10 * time.Second

// resentFlag is Caller.IsResent, in the byte of the priority.
const resentFlag = 1 << 7

// Request is one item of a Requests message.
type Request struct {
	Caller   Caller
	Group    layout.GroupID
	Priority admission.Priority
	Deadline Timestamp
	// Body is an encoded schema.Request.
	Body []byte
}

// GetRemainingTime is negative once the deadline has passed.
func (r *Request) GetRemainingTime(now time.Time) time.Duration {
	if r.Deadline == NoDeadline {
		return math.MaxInt64
	}
	if remaining := time.Duration(r.Deadline-NewTimestamp(now)) * time.Millisecond; remaining <= maxRemainingTime {
		return remaining
	}
	return -time.Millisecond
}

// batcher accumulates one message for each destination.
type batcher struct {
	outbox message.Outbox
	// header starts each message.
	header  []byte
	batches []batch
	indexes map[message.Address]int
	// lastIndex is that of the last batch used, which is usually also the next.
	lastIndex int
}

type batch struct {
	to      message.Address
	payload []byte
}

// getPayload returns the buffer for a destination. Buffers are reused, and Flush sends copies of the exact size.
func (b *batcher) getPayload(to message.Address) *[]byte {
	index, isFound := b.lastIndex, b.lastIndex < len(b.batches) && b.batches[b.lastIndex].to == to
	if !isFound {
		index, isFound = b.indexes[to]
	}
	if !isFound || len(b.batches[index].payload) >= maxMessageBytes {
		if b.indexes == nil {
			b.indexes = map[message.Address]int{}
		}
		index = len(b.batches)
		if index < cap(b.batches) {
			b.batches = b.batches[:index+1]
		} else {
			b.batches = append(b.batches, batch{})
		}
		b.indexes[to] = index
		b.batches[index] = batch{to, append(b.batches[index].payload[:0], b.header...)}
	}
	b.lastIndex = index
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

// numberMessages writes consecutive IDs into the accumulated messages, and returns the next one.
func (b *batcher) numberMessages(id uint64) uint64 {
	for i := range b.batches {
		byteOrder.PutUint64(b.batches[i].payload[1:], id)
		id++
	}
	return id
}

func readFixedUint(reader *codec.Reader) uint64 {
	var encoded [8]byte
	for i := range encoded {
		encoded[i] = reader.ReadUint8()
	}
	return byteOrder.Uint64(encoded[:])
}

// Requester batches a gateway's requests.
type Requester struct {
	batcher
	nextMessageID uint64
}

// NewRequester returns a Requester that sends through outbox.
func NewRequester(outbox message.Outbox, random *rand.Rand) *Requester {
	return &Requester{batcher{outbox: outbox, header: []byte{byte(message.Requests), messageIDSize: 0}}, random.Uint64()}
}

// Flush sends the accumulated messages.
func (r *Requester) Flush() {
	r.nextMessageID = r.numberMessages(r.nextMessageID)
	r.batcher.Flush()
}

// Request queues a request. Its Caller needs no Node.
func (r *Requester) Request(to message.Address, request Request) {
	payload := r.getPayload(to)
	buffer := codec.AppendUint(codec.AppendUint(*payload, request.Caller.ID), uint64(request.Group))
	flags := byte(request.Priority)
	if request.Caller.IsResent {
		flags |= resentFlag
	}
	buffer = codec.AppendUint(append(buffer, flags), uint64(request.Deadline))
	*payload = codec.AppendBytes(buffer, request.Body)
}

// ReadRequests yields the requests of a Requests message, up to the first malformed one.
func ReadRequests(from layout.NodeID, reader *codec.Reader) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		readFixedUint(reader) // the message's ID
		for reader.HasMore() {
			id, group, flags := reader.ReadUint(), layout.GroupID(reader.ReadUint()), reader.ReadUint8()
			request := Request{
				Caller: Caller{Node: from, ID: id, IsResent: flags&resentFlag != 0}, Group: group,
				Priority: min(admission.Priority(flags&^resentFlag), admission.Bulk), Deadline: Timestamp(reader.ReadUint()), Body: reader.ReadBytes(),
			}
			if reader.Err() != nil || !yield(request) {
				return
			}
		}
	}
}

// Responder batches a group's responses.
type Responder struct {
	batcher
	needsRelay, hasOverdue, reachesParticipants bool
	// startedAt is the time of the first Flush.
	startedAt     time.Time
	nextMessageID uint64
}

// NeedsRelayOffset is the position of ResponseHeader.NeedsRelay in a payload. The rest of the header follows it.
const NeedsRelayOffset = 1 + messageIDSize

// NewResponder returns a Responder that sends through outbox.
func NewResponder(outbox message.Outbox) *Responder {
	header := []byte{byte(message.Responses), NeedsRelayOffset + 2 + 2*8: 0}
	return &Responder{batcher: batcher{outbox: outbox, header: header}}
}

// Flush fills in the headers of the accumulated messages, and sends them.
func (r *Responder) Flush(now time.Time) {
	if r.startedAt.IsZero() { // An ID that an earlier process has used would only lose one message.
		r.startedAt, r.nextMessageID = now, uint64(now.UnixNano())
	}
	r.nextMessageID = r.numberMessages(r.nextMessageID)
	for i := range r.batches {
		header := codec.AppendBool(codec.AppendBool(r.batches[i].payload[:NeedsRelayOffset], r.needsRelay), r.hasOverdue)
		header = codec.AppendBool(header, r.reachesParticipants)
		byteOrder.AppendUint64(byteOrder.AppendUint64(header, uint64(NewTimestamp(now))), uint64(now.Sub(r.startedAt)))
	}
	r.batcher.Flush()
}

// Respond queues a copy of response.
func (r *Responder) Respond(caller Caller, response schema.Response) {
	if response.Code == schema.Unavailable || response.Code == schema.Expired {
		caller.ticket.Cancel()
	} else {
		caller.ticket.Finish(len(response.Body))
	}
	if caller.isInternal {
		return
	}
	caller.recordStep(r.outbox.Recorder, trace.RequestAnswered)
	payload := r.getPayload(caller.getAddress())
	*payload = append(codec.AppendUint(*payload, caller.ID), byte(response.Code))
	*payload = codec.AppendBytes(codec.AppendBool(*payload, response.IsReplayed), response.Body)
}

// EncodeCreatedCount returns the response to a bulk creation. IsReplayed tells the gateway that an earlier copy may have created rows too.
func EncodeCreatedCount(caller Caller, count uint64) schema.Response {
	return schema.Response{IsReplayed: caller.IsResent, Body: codec.AppendUint(nil, count)}
}

// RespondCode queues a response without a body.
func (r *Responder) RespondCode(caller Caller, code schema.Code) {
	r.Respond(caller, schema.Response{Code: code})
}

// ResponseHeader starts a Responses message.
type ResponseHeader struct {
	// NeedsRelay asks the gateway to send its next requests through a follower.
	NeedsRelay bool
	// HasOverdue means that the leader serves later requests first, so these responses prove no earlier request lost.
	HasOverdue bool
	// ReachesParticipants means that an order group's leader can reach every group that its writes may need.
	ReachesParticipants bool
	Clock               Timestamp
	// Uptime is at most the age of the sender's process. An earlier one may have executed a duplicate of an older request.
	Uptime time.Duration
}

// ReadResponseHeader precedes ReadResponses.
func ReadResponseHeader(reader *codec.Reader) ResponseHeader {
	readFixedUint(reader) // the message's ID
	return ResponseHeader{reader.ReadBool(), reader.ReadBool(), reader.ReadBool(), Timestamp(readFixedUint(reader)), time.Duration(readFixedUint(reader))}
}

// ReadResponses yields the request IDs and responses that follow the header, up to the first malformed one.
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
