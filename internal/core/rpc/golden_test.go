package rpc

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values, recorder, now := golden.Values{}, new(golden.Recorder), time.UnixMilli(1e12)
	requester, responder, waits := NewRequester(recorder.NewOutbox(), rand.New(rand.NewPCG(1, 2))), NewResponder(recorder.NewOutbox()), NewWaitSender(recorder.NewOutbox())
	caller := Caller{ID: 11, IsResent: true}
	requester.Request(message.Address{}, Request{Caller: caller, Group: 12, Priority: 1, Deadline: 13, Body: []byte{14}})
	requester.Flush()
	recorder.AddPayload(values, "Requests")
	responder.Flush(now)
	for _, flag := range []*bool{&responder.needsRelay, &responder.hasOverdue, &responder.reachesParticipants} {
		*flag = true
		responder.Respond(caller, schema.Response{Code: schema.OutOfStock, IsReplayed: true, Body: []byte{12}})
		responder.Flush(now.Add(time.Second))
		recorder.AddPayload(values, "Responses")
		*flag = false
	}
	waits.SendQuery(caller, message.Address{Node: 12, Port: 13}, []byte{14})
	waits.Flush()
	recorder.AddPayload(values, "WaitQueries")
	waits.SendReply(WaitQuery{Token: []byte{14}}, true)
	waits.Flush()
	recorder.AddPayload(values, "WaitReplies")
	golden.Require(t, "rpc", values)
}
