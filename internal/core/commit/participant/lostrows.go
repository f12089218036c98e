package participant

import (
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// No replica can skip a committed change, so damage that cannot be repaired would stop the whole group at the first one.
// A leader therefore lets none commit for a row that it cannot read: it votes Contended, and proposes no catalog write.
// Followers read no row for a prepare.

// tryLoadRow is loadRow for a vote. It sets row.isLost instead of waiting for a repair that keeps failing.
func (p *Participant) tryLoadRow(row *reservedRow) {
	if p.fallibleStore == nil {
		row.exists = p.loadRow(&row.Row, &row.hint)
		return
	}
	var value []byte
	if value, row.exists, row.isLost = p.fallibleStore.TryGetRow(row.Name, &row.hint); row.exists {
		decodeRow(&row.Row, value)
	}
}

// requireValue precedes a committed change of row, which another leader may have accepted.
func (p *Participant) requireValue(row *reservedRow) {
	if row.isLost {
		row.exists = p.loadRow(&row.Row, &row.hint)
	}
}

// tryRead is state.FallibleReader's TryRead.
func (p *Participant) tryRead(read func(state.Reader)) (isLost bool) {
	if p.fallibleStore == nil {
		read(p.store)
		return false
	}
	return p.fallibleStore.TryRead(read)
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
