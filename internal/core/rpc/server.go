package rpc

import (
	"bytes"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// A leader asks gateways to send through its followers once maxDirectCount messages have come from outside its group
// within a fanInInterval. Reading and answering them takes a quarter of a small machine's core (journal/experiments/performance/fan-in.md).
// The gateways of one node share a connection, so it counts once per message.RoundInterval. The smallest cluster then never relays.
const (
	fanInInterval  = 100 * time.Millisecond
	maxDirectCount = 300
)

// chunkSize is the number of requests whose cache misses overlap.
const chunkSize = 32

// Server admits the requests to a group's leader, for one term.
type Server struct {
	group       *layout.Group
	responder   *Responder
	queue       admission.Queue[Request]
	directCount int
	intervalEnd time.Time
	// countedRounds has, by node, the number of the last message.RoundInterval in which it was counted.
	countedRounds []int64
	// chunk is scratch space.
	chunk []Request
}

// NewServer returns a Server that passes each admitted request to start, from Receive or Flush. The request counts as in
// progress until responder answers its Caller, or until Caller.Discard.
func NewServer(group *layout.Group, responder *Responder, start func(now time.Time, request Request)) *Server {
	s := &Server{group: group, responder: responder}
	s.queue.Shed = func(request Request, code schema.Code) { responder.RespondCode(request.Caller, code) }
	s.queue.DropIfExpired = func(now time.Time, request Request) bool {
		isExpired := request.GetRemainingTime(now) < 0
		if isExpired {
			responder.RespondCode(request.Caller, schema.Expired)
		}
		return isExpired
	}
	s.queue.Start = func(now time.Time, request Request, ticket admission.Ticket) {
		request.Caller.ticket = ticket
		request.Caller.recordStep(responder.outbox.Recorder, trace.RequestAdmitted)
		start(now, request)
	}
	return s
}

// Receive takes the rest of a Requests message.
func (s *Server) Receive(now time.Time, from layout.NodeID, reader *codec.Reader) {
	s.countMessage(now, from)
	for request := range ReadRequests(from, reader) {
		cpucache.PrefetchAhead(request.Body)
		s.queue.Prefetch(request.Body)
		if s.chunk = append(s.chunk, request); len(s.chunk) == chunkSize {
			s.addChunk(now)
		}
	}
	s.addChunk(now)
}

func (s *Server) countMessage(now time.Time, from layout.NodeID) {
	if !now.Before(s.intervalEnd) {
		s.intervalEnd, s.directCount = now.Add(fanInInterval), 0
	}
	if s.group.FindMember(from) < 0 {
		for len(s.countedRounds) <= int(from) {
			s.countedRounds = append(s.countedRounds, 0)
		}
		if round := now.UnixNano() / int64(message.RoundInterval); s.countedRounds[from] != round {
			s.countedRounds[from] = round
			s.directCount++
		}
	}
	s.responder.needsRelay = s.directCount > maxDirectCount
}

func (s *Server) addChunk(now time.Time) {
	for i := range s.chunk {
		if request := &s.chunk[i]; request.GetRemainingTime(now) < 0 {
			s.responder.Respond(request.Caller, schema.Response{Code: schema.Expired, Body: []byte{expiredOnArrival}})
		} else {
			request.Caller.checkoutID = s.responder.outbox.Recorder.SampleRequest(request.Body)
			request.Caller.recordStep(s.responder.outbox.Recorder, trace.RequestArrived)
			s.queue.Add(now, request.Priority, request.Body, *request)
		}
	}
	clear(s.chunk)
	s.chunk = s.chunk[:0]
}

// expiredOnArrival is the body of a schema.Expired for a request that never waited at its leader.
const expiredOnArrival = 1

// IsExpiredOnArrival reports whether the round trip of a request was longer than the time that its deadline allowed.
func IsExpiredOnArrival(response schema.Response) bool {
	return response.Code == schema.Expired && bytes.Equal(response.Body, []byte{expiredOnArrival})
}

// Flush starts the requests for which there is room. Its result is as for message.Actor.
func (s *Server) Flush(now time.Time) time.Time {
	wakeAt := s.queue.Flush(now)
	s.responder.hasOverdue = s.queue.HasOverdue()
	return wakeAt
}

// SetReachesParticipants sets ResponseHeader.ReachesParticipants.
func (s *Server) SetReachesParticipants(reaches bool) { s.responder.reachesParticipants = reaches }

// Close sends the waiting requests back to their gateways.
func (s *Server) Close() {
	s.responder.needsRelay, s.responder.hasOverdue, s.responder.reachesParticipants = false, false, false
	for request := range s.queue.All() {
		s.responder.RespondCode(request.Caller, schema.NotLeader)
	}
}
