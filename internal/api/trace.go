package api

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const maxTraceSeconds = 600

func (e *exchange) handleTrace() {
	text := e.query.Get("seconds")
	seconds, err := strconv.Atoi(text)
	if err != nil || seconds < 1 || seconds > maxTraceSeconds {
		e.failInvalid(fmt.Sprintf("seconds must be an integer from 1 to %d, got %s", maxTraceSeconds, decode.Quote([]byte(text))))
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(seconds)*time.Second)
	defer cancel()
	go e.forwardCancellation(ctx, cancel)
	if recording, err := e.server.captureTrace(ctx); err != nil {
		e.failInvalid(err.Error())
	} else {
		e.setJSON(recording)
	}
}

// recordCheckouts precedes the response.
func (r *pendingRequest) recordCheckouts(recorder *trace.Recorder) {
	for i := range r.Calls {
		if id := recorder.SampleRequest(r.Calls[i].Request); id != 0 {
			recorder.RecordAt(r.startedAt, trace.Event{Kind: trace.RequestRead, CheckoutID: id})
			recorder.Record(trace.Event{Kind: trace.ResponseWritten, CheckoutID: id})
		}
	}
}
