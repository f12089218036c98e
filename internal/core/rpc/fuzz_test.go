package rpc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// bodyRecorder joins the payloads of the sent messages, without their headers.
type bodyRecorder struct{ body []byte }

func (r *bodyRecorder) Send(m message.Message) {
	messageType, reader := m.Open()
	if messageType == message.Responses {
		ReadResponseHeader(&reader)
	} else {
		readFixedUint(&reader)
	}
	r.body = append(r.body, reader.PeekRest()...)
}

// checkRoundTrip requires that the items of a body survive being sent again. forward decodes a body, sends each item
// to the outbox, and returns their descriptions.
func checkRoundTrip(f *testing.F, example []byte, forward func(*codec.Reader, message.Outbox) []string) {
	for size := range len(example) + 1 {
		f.Add(example[:size])
	}
	f.Add([]byte{1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01})
	f.Fuzz(func(t *testing.T, body []byte) {
		var recorder bodyRecorder
		reader := codec.NewReader(body)
		items := forward(&reader, message.Outbox{Sender: &recorder})
		reader = codec.NewReader(recorder.body)
		if again := forward(&reader, message.Outbox{Sender: &bodyRecorder{}}); reader.Err() != nil || !slices.Equal(again, items) {
			t.Fatalf("%x decodes to %q, whose encoding decodes to %q with the error %v", body, items, again, reader.Err())
		}
	})
}

func FuzzReadRequests(f *testing.F) {
	checkRoundTrip(f, []byte{0xac, 0x02, 1, 2, 9, 3, 'a', 'b', 'c', 7, 0, 9, 0, 0}, func(reader *codec.Reader, outbox message.Outbox) (items []string) {
		requester := NewRequester(outbox, rand.New(rand.NewPCG(1, 1)))
		*reader = codec.NewReader(append(make([]byte, messageIDSize), reader.PeekRest()...))
		for request := range ReadRequests(0, reader) {
			requester.Request(message.Address{}, request)
			items = append(items, fmt.Sprint(request))
		}
		requester.Flush()
		return items
	})
}

func FuzzReadResponses(f *testing.F) {
	checkRoundTrip(f, []byte{0xac, 0x02, 0, 1, 2, 'a', 'b', 7, 11, 0, 0}, func(reader *codec.Reader, outbox message.Outbox) (items []string) {
		responder := NewResponder(outbox)
		for id, response := range ReadResponses(reader) {
			responder.Respond(Caller{ID: id}, response)
			items = append(items, fmt.Sprint(id, response))
		}
		responder.Flush(time.Time{})
		return items
	})
}
