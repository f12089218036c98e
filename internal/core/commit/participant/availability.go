package participant

import (
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// appendExactAvailability takes a SKU without reservations.
func appendExactAvailability(row *schema.Row, buffer []byte) []byte {
	return (&schema.Availability{Row: *row, MinStock: row.Quantity, MaxStock: row.Quantity}).Append(buffer)
}

func encodeReservedAvailability(row *escrow.Row) schema.Response {
	if row.IsLost {
		return schema.Response{Code: schema.Unavailable}
	}
	availability := schema.Availability{Row: row.Row}
	availability.MinStock, availability.MaxStock = row.GetBounds()
	return encodeRow(&row.Row, row.Exists, func(_ *schema.Row, buffer []byte) []byte { return availability.Append(buffer) })
}

func (p *Participant) respondWithAvailability(caller rpc.Caller, sku []byte) {
	if row := p.findRow(sku); row != nil {
		p.respondWhenWitnessed(caller, sku, encodeReservedAvailability(row))
	} else {
		p.readStoredRow(sku, appendExactAvailability, func(response schema.Response) { p.respondWhenWitnessed(caller, sku, response) })
	}
}

// listAvailability is respondWithAvailability for each of skus, with one read of the store.
func (p *Participant) listAvailability(caller rpc.Caller, skus [][]byte) {
	var reservedItems, unreserved [][]byte
	for _, sku := range skus {
		if row := p.findRow(sku); row == nil {
			unreserved = append(unreserved, sku)
		} else if response := encodeReservedAvailability(row); response.Code == schema.OK {
			reservedItems = append(reservedItems, response.Body)
		} else if response.Code != schema.NotFound {
			p.responder.Respond(caller, response)
			return
		}
	}
	p.reads.Start(0, func(reader state.Reader) schema.Response {
		var page schema.PageBuilder
		for _, item := range reservedItems {
			page.Add(item)
		}
		var item []byte
		for _, sku := range unreserved {
			if value, exists := reader.Get(state.Rows, sku); exists {
				row := schema.Row{Name: sku}
				decodeRow(&row, value)
				item = appendExactAvailability(&row, item[:0])
				page.Add(item)
			}
		}
		return schema.Response{Body: page.Finish(nil, false)}
	}, func(response schema.Response) {
		var unwitnessedIndex uint64
		for _, sku := range skus {
			unwitnessedIndex = max(unwitnessedIndex, p.findUnwitnessedIndex(sku))
		}
		p.gate.Respond(p.now, unwitnessedIndex, caller, response, schema.NotLeader)
	})
}
