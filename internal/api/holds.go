package api

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (e *exchange) startRelease() {
	if e.checkNoFields() {
		e.addSlotCall(schema.ReleaseHold, layout.Order)
	}
}

// finishRelease reports the hold's final status, whichever request has set it.
func (e *exchange) finishRelease() {
	if record, isOK := e.getRecord(); isOK {
		e.isReplayed = false
		e.setOutput(e.renderer.AppendHoldRecord(e.output, &record))
	}
}
