package api

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxRowsPerCall bounds the size of a log entry, and so the delay that a bulk request causes to checkouts.
const maxRowsPerCall = 1000

func (e *exchange) handleCreateSKUs() {
	rows, err := e.decoder.DecodeSKUs(e.content)
	if err != nil {
		e.failInvalid(err.Error())
		return
	}
	e.createRows(schema.CreateSKUs, layout.Inventory, layout.Inventory, rows)
}

func (e *exchange) handleCreateAccounts() {
	rows, err := e.decoder.DecodeAccounts(e.content)
	if err != nil {
		e.failInvalid(err.Error())
		return
	}
	e.createRows(schema.CreateAccounts, layout.Order, layout.Payment, rows)
}

// createRows sends calls to groups of targetKind. The rows of one call are stored by one group of storageKind.
func (e *exchange) createRows(operation schema.Operation, targetKind, storageKind layout.Kind, rows []schema.Row) {
	type partition struct{ target, storage layout.GroupID }
	partitions := map[partition][]schema.Row{}
	isSeen := make(map[string]bool, len(rows))
	for _, row := range rows {
		if isSeen[string(row.Name)] {
			continue
		}
		isSeen[string(row.Name)] = true
		slot := layout.HashSlot(row.Name)
		key := partition{e.server.getLayout().FindGroup(targetKind, slot), e.server.getLayout().FindGroup(storageKind, slot)}
		partitions[key] = append(partitions[key], row)
	}
	e.request.Operation = operation
	for key, partitionRows := range partitions {
		for e.request.Rows = range slices.Chunk(partitionRows, maxRowsPerCall) {
			e.addCall(key.target)
		}
	}
	if len(e.Calls) > 0 {
		e.executeCalls()
	}
	e.reportCreatedRows(int64(len(rows)))
}

func (e *exchange) reportCreatedRows(rowCount int64) {
	var createdCount int64
	var failures []schema.Code
	for _, call := range e.Calls {
		if call.Response.Code != schema.OK {
			failures = append(failures, call.Response.Code)
			continue
		}
		reader := codec.NewReader(call.Response.Body)
		createdCount += int64(reader.ReadUint())
		if reader.Err() != nil {
			e.failInternal(fmt.Errorf("decode row count: %w", reader.Err()))
			return
		}
	}
	switch {
	case len(failures) == 0:
		e.output = render.AppendInteger(e.output, `{"created":`, createdCount)
		e.output = append(render.AppendInteger(e.output, `,"existing":`, rowCount-createdCount), '}')
	case len(failures) == len(e.Calls) && len(slices.Compact(failures)) == 1:
		e.failCode(failures[0])
	default:
		// Any other status would claim that nothing was stored.
		e.fail(render.Outcome(schema.Unavailable), "only some rows may have been created; repeat the request")
	}
}
