package api

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/schema"
)

type decodeFunc func(*decode.Decoder, []byte, *schema.Request) error

func (e *exchange) decodeBody(decodeRequest decodeFunc) bool {
	err := decodeRequest(&e.decoder, e.body, &e.request)
	if err != nil {
		e.failInvalid(err.Error())
	}
	return err == nil
}

func (e *exchange) bindKeyHeader() bool {
	values := e.ctx.Request.Header.PeekAll("Idempotency-Key")
	if len(values) != 1 {
		e.failInvalid(fmt.Sprintf("the request must have one Idempotency-Key header, got %d", len(values)))
		return false
	}
	e.request.Key = decode.UnquoteKey(values[0])
	err := decode.CheckKey(e.request.Key)
	if err != nil {
		e.failInvalid("Idempotency-Key " + err.Error())
	}
	return err == nil
}

// executeForRecord sends a request whose response is a Record. It returns false after it has set a problem.
func (e *exchange) executeForRecord(operation schema.Operation) (schema.Record, bool) {
	response := e.execute(operation, layout.Order)
	if response == nil {
		return schema.Record{}, false
	}
	e.isReplayed = response.IsReplayed && operation.IsKeyed()
	record, err := schema.DecodeRecord(response.Body)
	if err != nil {
		e.failInternal(fmt.Errorf("decode record: %w", err))
	}
	return record, err == nil
}

func (e *exchange) executeKeyedWrite(operation schema.Operation) {
	record, isOK := e.executeForRecord(operation)
	if !isOK {
		return
	}
	e.outcome, e.statusCode = render.ConvertCode(record.Code), render.GetRecordStatusCode(&record)
	if record.Code != schema.OK {
		e.contentType = problemContentType
	}
	e.setOutput(e.renderer.AppendRecord(e.output, &record))
}

func newKeyedHandler(operation schema.Operation, decodeRequest decodeFunc) func(*exchange) {
	return func(e *exchange) {
		if e.bindKeyHeader() && e.decodeBody(decodeRequest) {
			e.executeKeyedWrite(operation)
		}
	}
}

func (e *exchange) handleCheckout() {
	if e.bindKeyHeader() && e.decodeBody((*decode.Decoder).DecodeCheckout) {
		e.server.metrics.HotSKUs.Observe(e.request.Cart.Lines)
		e.executeKeyedWrite(schema.Checkout)
	}
	e.checkouts.Add(e.outcome, e.isReplayed)
}

func (e *exchange) handleCancel() { e.reportCheckoutOutcome(schema.Cancel, schema.KeyReused) }

func (e *exchange) handleGetCheckout() { e.reportCheckoutOutcome(schema.GetOutcome, schema.NotFound) }

// reportCheckoutOutcome fails with mismatchCode if the key belongs to another kind of write, such as a deposit.
func (e *exchange) reportCheckoutOutcome(operation schema.Operation, mismatchCode schema.Code) {
	record, isOK := e.executeForRecord(operation)
	if !isOK {
		return
	}
	if stored := schema.PeekOperation(record.Request); stored != schema.Checkout && stored != schema.Cancel {
		e.failCode(mismatchCode)
		return
	}
	e.output = render.AppendCheckoutOutcome(e.output, &record)
}

func (e *exchange) handlePatchSKU() {
	if e.decodeBody((*decode.Decoder).DecodePatch) {
		e.executeForRow(schema.PatchSKU, layout.Inventory, (*render.Renderer).AppendSKU)
	}
}
