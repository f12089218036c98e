package participant

import (
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A leader accepts no change of a row that it cannot read: it votes Contended, and proposes no catalog write.
// Followers read no row for a prepare. For a change that was accepted before the damage, see deferredchanges.go.

// tryLoadRow is loadRow for a vote. It sets row.IsLost instead of waiting for a repair that keeps failing.
func (p *Participant) tryLoadRow(row *escrow.Row) {
	if p.fallibleStore == nil {
		row.Exists, row.IsLost = p.loadRow(&row.Row, &row.Hint)
		return
	}
	var value []byte
	if value, row.Exists, row.IsLost = p.fallibleStore.TryGetRow(row.Name, &row.Hint); row.Exists {
		decodeRow(&row.Row, value)
	}
}

// requireValue precedes a committed change of row, which another leader may have accepted. deferChange must follow isLost.
func (p *Participant) requireValue(row *escrow.Row) (isLost bool) {
	if row.IsLost {
		row.Exists, isLost = p.loadRow(&row.Row, &row.Hint)
	}
	return isLost
}

// proposeIfReadable proposes a catalog write, whose encoded form is encoded, once it has read all its rows.
func (p *Participant) proposeIfReadable(caller rpc.Caller, request *schema.Request, encoded []byte) {
	if !p.store.MayMissRows() {
		p.proposeCatalogWrite(caller, encoded)
		return
	}
	p.reads.Start(0, func(reader state.Reader) schema.Response {
		if request.Operation == schema.PatchSKU {
			reader.Get(state.Rows, request.Owner)
		}
		for i := range request.Rows {
			reader.Get(state.Rows, request.Rows[i].Name)
		}
		return schema.Response{}
	}, func(response schema.Response) {
		if response.Code == schema.OK {
			p.proposeCatalogWrite(caller, encoded)
		} else {
			p.responder.Respond(caller, response)
		}
	})
}

// isLaterRow reports whether the stored row already has the changes of the entry being applied.
func (p *Participant) isLaterRow(name []byte) bool {
	return p.laterRowStore != nil && p.laterRowStore.IsLaterRow(name)
}
