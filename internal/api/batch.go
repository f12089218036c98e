package api

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// typicalBatchItemSize is that of a checkout with one line.
const typicalBatchItemSize = 120

func (e *exchange) startBatch() {
	expectedCount := min(len(e.content), maxBodySize) / typicalBatchItemSize
	e.Calls, e.itemErrors = slices.Grow(e.Calls, expectedCount), make([]error, 0, expectedCount)
	e.request.Operation = schema.Checkout
	if err := e.decoder.DecodeBatch(e.content, &e.request, e.addBatchItem); err != nil {
		e.failInvalid(err.Error())
		return
	}
	e.server.metrics.CheckoutArrivals.Add(uint64(len(e.itemErrors)))
	if len(e.Calls) == 0 {
		e.finishBatch()
	}
}

func (e *exchange) finishBatch() {
	e.output, e.checkouts = append(e.output, `{"results":[`...), new(metrics.Tally)
	calls := e.Calls
	for i, itemErr := range e.itemErrors {
		if i > 0 {
			e.output = append(e.output, ',')
		}
		if itemErr != nil {
			e.appendProblemResult(render.Outcome(schema.InvalidRequest), itemErr.Error())
			continue
		}
		if err := e.appendResult(&calls[0]); err != nil {
			e.failInternal(err)
			return
		}
		calls = calls[1:]
	}
	e.output = append(e.output, "]}"...)
}

func (e *exchange) addBatchItem(itemErr error) {
	e.itemErrors = append(e.itemErrors, itemErr)
	if itemErr == nil {
		e.server.metrics.HotSKUs.Observe(e.request.Cart.Lines)
		e.addCall(e.server.getLayout().FindGroup(layout.Order, layout.HashSlot(e.request.Owner)))
	}
}

func (e *exchange) appendResult(call *gateway.Call) error {
	if code := call.Response.Code; code != schema.OK {
		detail := ""
		if code == schema.KeyReused {
			detail = describeKeyReuse(call)
		}
		e.appendProblemResult(render.ConvertCode(code), detail)
		return nil
	}
	record, err := schema.DecodeRecord(call.Response.Body)
	if err != nil {
		return err
	}
	e.startResult(render.ConvertCode(record.Code), render.GetRecordStatusCode(&record), call.Response.IsReplayed)
	e.output, err = e.renderer.AppendRecord(e.output, &record)
	e.output = append(e.output, '}')
	return err
}

func (e *exchange) appendProblemResult(outcome render.Outcome, detail string) {
	e.startResult(outcome, outcome.GetStatusCode(), false)
	e.output = append(render.AppendProblem(e.output, outcome, detail), '}')
}

func (e *exchange) startResult(outcome render.Outcome, statusCode int, isReplayed bool) {
	e.checkouts.Add(outcome, isReplayed)
	e.output = render.AppendInteger(e.output, `{"status_code":`, int64(statusCode))
	e.output = append(render.AppendBool(e.output, `,"replayed":`, isReplayed), `,"body":`...)
}
