package api

import (
	"bytes"
	"fmt"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

type decodeFunc func(*decode.Decoder, []byte, *schema.Request) error

func (e *exchange) decodeBody(decodeRequest decodeFunc) bool {
	err := decodeRequest(&e.decoder, e.content, &e.request)
	if err != nil {
		e.failInvalid(err.Error())
	}
	return err == nil
}

func (e *exchange) bindKeyHeader() bool {
	if e.keyHeaderCount != 1 {
		e.failInvalid(fmt.Sprintf("the request must have one Idempotency-Key header, got %d", e.keyHeaderCount))
		return false
	}
	e.request.Key = decode.UnquoteKey(e.keyHeader)
	err := decode.CheckKey(e.request.Key)
	if err != nil {
		e.failInvalid("Idempotency-Key " + err.Error())
	}
	return err == nil
}

// getRecord decodes the response to the only call. It returns false after it has set a problem.
func (e *exchange) getRecord() (schema.Record, bool) {
	response := e.getResponse()
	if response == nil {
		return schema.Record{}, false
	}
	e.isReplayed = response.IsReplayed && schema.PeekOperation(e.Calls[0].Request).IsKeyed()
	record, err := schema.DecodeRecord(response.Body)
	if err != nil {
		e.failInternal(fmt.Errorf("decode record: %w", err))
	}
	return record, err == nil
}

func newKeyedHandler(operation schema.Operation, decodeRequest decodeFunc) handler {
	return handler{func(e *exchange) {
		if !e.bindKeyHeader() || !e.decodeBody(decodeRequest) {
			return
		}
		e.addSlotCall(operation, layout.Order)
		if operation == schema.Checkout && e.request.Cart.Hold == nil || operation == schema.Hold {
			e.server.metrics.HotSKUs.Observe(e.request.Cart.Lines)
		}
	}, (*exchange).finishKeyedWrite}
}

func (e *exchange) finishKeyedWrite() {
	record, isOK := e.getRecord()
	if !isOK {
		return
	}
	e.outcome, e.statusCode = render.ConvertCode(record.Code), render.GetRecordStatusCode(&record)
	if record.Code != schema.OK {
		e.contentType = problemContentType
	}
	e.setOutput(e.renderer.AppendRecord(e.output, &record))
}

// newOutcomeHandler reports the outcome of a checkout or a hold, or mismatchCode if the key belongs to another kind of write.
func newOutcomeHandler(operation schema.Operation, mismatchCode schema.Code) handler {
	start := func(e *exchange) {
		if operation != schema.Cancel || e.checkNoFields() {
			e.addSlotCall(operation, layout.Order)
		}
	}
	return handler{start, func(e *exchange) {
		record, isOK := e.getRecord()
		if !isOK {
			return
		}
		if stored := schema.PeekOperation(record.Request); stored != schema.Checkout && stored != schema.Hold && stored != schema.Cancel {
			e.failCode(mismatchCode)
			return
		}
		e.output = render.AppendCheckoutOutcome(e.output, &record)
	}}
}

// checkNoFields sets a problem unless the body is empty or an empty object. A client that sends fields expects them to limit the write.
func (e *exchange) checkNoFields() (isValid bool) {
	if content := string(bytes.Join(bytes.Fields(e.content), nil)); len(e.fullChunks) > 0 || content != "" && content != "{}" {
		e.failInvalid(fmt.Sprintf("the body is %.50q, but this endpoint takes no fields", e.content))
		return false
	}
	return true
}
