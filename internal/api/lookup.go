package api

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// newLookupHandler serves one page with those of the body's names that exist in the groups of kind.
func newLookupHandler(kind layout.Kind, appendRow render.AppendFunc) handler {
	return handler{start: func(e *exchange) {
		names, err := e.decoder.DecodeNames(e.content, decode.MaxRowCount)
		if err != nil {
			e.failInvalid(err.Error())
			return
		}
		e.addLookupCalls(schema.ListRows, kind, names)
		if len(e.Calls) > 0 {
			e.executeCalls()
		}
		e.reportFoundRows(appendRow)
	}}
}

func (e *exchange) startAvailabilityLookup() {
	const maxNameCount = 1000
	names, err := e.decoder.DecodeNames(e.content, maxNameCount)
	if err != nil {
		e.failInvalid(err.Error())
		return
	}
	if e.addLookupCalls(schema.ListAvailability, layout.Inventory, names); len(e.Calls) == 0 {
		e.finishAvailabilityLookup()
	}
}

func (e *exchange) finishAvailabilityLookup() {
	e.reportFoundRows((*render.Renderer).AppendAvailability)
}

// addLookupCalls sorts the names, so that a store reads each block once.
func (e *exchange) addLookupCalls(operation schema.Operation, kind layout.Kind, names [][]byte) {
	slices.SortFunc(names, bytes.Compare)
	groupNames := map[layout.GroupID][][]byte{}
	for _, name := range slices.CompactFunc(names, bytes.Equal) {
		group := e.server.getLayout().FindGroup(kind, layout.HashSlot(name))
		groupNames[group] = append(groupNames[group], name)
	}
	e.request.Operation = operation
	for group, names := range groupNames {
		for chunk := range slices.Chunk(names, maxRowsPerCall) {
			e.request.Names, e.request.Limit = chunk, len(chunk)
			e.addCall(group)
		}
	}
}

func (e *exchange) reportFoundRows(appendRow render.AppendFunc) {
	w := pageWriter{exchange: e, appendItem: appendRow}
	e.output = append(e.output, `{"data":[`...)
	for _, call := range e.Calls {
		if call.Response.Code != schema.OK {
			e.failCode(call.Response.Code)
			return
		}
		if _, isOK := w.addPage(call.Response.Body); !isOK {
			return
		}
	}
	w.finishPage(false)
}
