package participant

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Creating or patching SKUs changes one group and no reserved quantity, so it is a single log command.

func (p *Participant) isCatalogWrite(operation schema.Operation) bool {
	return !p.isPayment && (operation == schema.CreateSKUs || operation == schema.PatchSKU)
}

func (p *Participant) proposeCatalogWrite(caller rpc.Caller, request []byte) {
	p.leader.proposer.Propose(append([]byte{byte(message.Requests)}, request...))
	p.leader.writers = append(p.leader.writers, caller)
}

func (p *Participant) applyCatalogWrite(encoded []byte) error {
	var request schema.Request
	if err := request.Decode(encoded); err != nil {
		return err
	}
	if !p.isCatalogWrite(request.Operation) {
		return fmt.Errorf("operation %d is not a write of this group", request.Operation)
	}
	createdCount := p.createSKUs(request.Rows)
	if request.Operation == schema.PatchSKU {
		p.patchSKU(request.Owner, &request.Patch)
	}
	if p.leader == nil {
		return nil
	}
	caller := p.leader.writers[0]
	p.leader.writers = p.leader.writers[1:]
	if request.Operation == schema.PatchSKU {
		p.respondWithRow(caller, request.Owner)
	} else {
		p.respond(caller, codec.AppendUint(nil, createdCount), true)
	}
	return nil
}

func (p *Participant) createSKUs(rows []schema.Row) (createdCount uint64) {
	for i := range rows {
		hint := new(state.NewRowHint(rows[i].Name))
		if !p.loadRow(&schema.Row{Name: rows[i].Name}, hint) {
			rows[i].Supplied, rows[i].WrittenOff = rows[i].Quantity, 0
			p.storeRow(&rows[i], hint)
			createdCount++
		}
	}
	return createdCount
}

func (p *Participant) patchSKU(sku []byte, patch *schema.Patch) {
	row := p.openRow(sku, state.NewRowHint(sku))
	defer p.closeRow(row)
	if !row.exists {
		return
	}
	if patch.HasPrice {
		row.Price = patch.Price
	}
	if patch.HasPurchaseLimit {
		row.PurchaseLimit = patch.PurchaseLimit
	}
	if patch.HasOnSale {
		row.OnSale = patch.OnSale
	}
	p.storeRow(&row.Row, &row.hint)
	// Later reads must not share the result of a read point that precedes the patch.
	p.escrow.serial++
}

// abandonWrites reports the proposed writes as unknown: the next leader may still commit them.
func (p *Participant) abandonWrites() {
	for _, caller := range p.leader.writers {
		p.responder.RespondCode(caller, schema.Unavailable)
	}
}
