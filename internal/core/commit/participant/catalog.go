package participant

import (
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Creating or patching SKUs changes one group and no reserved quantity, so it is a single log command.

func (p *Participant) isCatalogWrite(operation schema.Operation) bool {
	return p.traits.HasCatalog && (operation == schema.CreateSKUs || operation == schema.PatchSKU)
}

func (p *Participant) proposeCatalogWrite(caller rpc.Caller, request []byte) {
	if p.maintainer.GetPausedEpoch(p.now, p.leader.proposer) != 0 || p.now.Before(p.leader.refusesWritersUntil) {
		p.responder.RespondCode(caller, schema.NotLeader) // The gateway asks again.
		return
	}
	encoded := codec.AppendUint([]byte{command.CatalogWrite}, uint64(schema.NewVersion(p.random)))
	p.leader.proposer.Propose(append(encoded, request...))
	p.leader.writers = append(p.leader.writers, caller)
}

// HasUnkeyedWrites implements replication.UnkeyedWriter.
func (p *Participant) HasUnkeyedWrites(time.Time) bool {
	l := p.leader
	return l != nil && (len(l.writers) > 0 || l.patchReadCount > 0 || l.catalogIndex > p.gate.GetWitnessedIndex())
}

func (p *Participant) applyCatalogWrite(version schema.Version, encoded []byte) error {
	var request schema.Request
	if err := request.Decode(encoded); err != nil {
		return err
	}
	if !p.isCatalogWrite(request.Operation) {
		return fmt.Errorf("operation %d is not a write of this group", request.Operation)
	}
	var patched schema.Row
	createdCount, code := uint64(0), schema.OK
	switch {
	case p.resharder.GetPhase() != reshard.Serving:
		code = schema.NotLeader // The gateway asks again, here or at a successor.
	case p.maintainer.Mode != schema.Serving:
		code = schema.WritesStopped
	case request.Operation == schema.PatchSKU:
		patched, code = p.patchSKU(request.Owner, &request.Patch, version)
	default:
		createdCount = p.createSKUs(request.Rows, version)
	}
	if p.leader == nil {
		return nil
	}
	caller := p.leader.writers[0]
	p.leader.writers = p.leader.writers[1:]
	switch {
	case code != schema.OK:
		p.respondToCatalogWrite(caller, &request, schema.Response{Code: code})
	case request.Operation == schema.PatchSKU && request.Patch.OmitsStock:
		p.respondToCatalogWrite(caller, &request, schema.Response{Body: patched.Append(nil)})
	case request.Operation == schema.PatchSKU:
		l := p.leader
		l.patchReadCount++
		p.readRow(request.Owner, func(response schema.Response) {
			if l.patchReadCount--; response.Code == schema.NotLeader { // The gateway would take that to mean that the patch was not applied.
				response.Code = schema.Unavailable
			}
			p.respondToCatalogWrite(caller, &request, response)
		})
	default:
		p.respondToCatalogWrite(caller, &request, rpc.EncodeCreatedCount(caller, createdCount))
	}
	return nil
}

// setVersion takes schema.NoVersion for a command.UnversionedCatalogWrite.
func setVersion(row *schema.Row, version schema.Version) {
	if version == schema.NoVersion {
		version = row.DeriveVersion()
	}
	row.Version = version
}

// requireCatalogValue is requireValue for a catalog write. A later row does not show whether that write takes effect, so it counts as one that does.
func (p *Participant) requireCatalogValue(row *escrow.Row) {
	if p.requireValue(row); p.isLaterRow(row.Name) {
		p.addUnsharedWrite(row.Name)
	}
}

// createSKUs opens each row, because a new leader can have reserved an absent SKU for a prepare that was refused.
func (p *Participant) createSKUs(rows []schema.Row, version schema.Version) (createdCount uint64) {
	for _, created := range rows {
		row := p.openRow(created.Name, state.NewRowHint(created.Name))
		if p.requireCatalogValue(row); !row.Exists {
			p.saveRow(&row.Row, false)
			created.Name, created.Supplied, created.WrittenOff = row.Name, created.Quantity, 0
			setVersion(&created, version)
			row.Row, row.Exists = created, true
			p.storeRow(&row.Row, &row.Hint)
			p.prepares.serial++ // As in patchSKU.
			p.addUnsharedWrite(row.Name)
			createdCount++
		}
		p.book.CloseRow(row)
	}
	return createdCount
}

// patchSKU returns the SKU without its quantities, which transactions in doubt may have changed.
func (p *Participant) patchSKU(sku []byte, patch *schema.Patch, version schema.Version) (patched schema.Row, code schema.Code) {
	row := p.openRow(sku, state.NewRowHint(sku))
	defer p.book.CloseRow(row)
	if p.requireCatalogValue(row); !row.Exists {
		return patched, schema.NotFound
	}
	if len(patch.ExpectedVersions) > 0 && !slices.Contains(patch.ExpectedVersions, row.Version) {
		return patched, schema.PreconditionFailed
	}
	p.saveRow(&row.Row, true)
	if patch.HasPrice {
		row.Price = patch.Price
	}
	if patch.HasPurchaseLimit {
		row.PurchaseLimit = patch.PurchaseLimit
	}
	if patch.HasOnSale {
		row.OnSale = patch.OnSale
	}
	if patch.HasSale {
		row.Sale = patch.Sale
	}
	p.book.CountPatch(row)
	setVersion(&row.Row, version)
	p.storeRow(&row.Row, &row.Hint)
	p.addUnsharedWrite(sku)
	// Later reads must not share the result of a read point that precedes the patch.
	p.prepares.serial++
	return schema.Row{Name: sku, Price: row.Price, PurchaseLimit: row.PurchaseLimit, OnSale: row.OnSale, Sale: row.Sale, Version: row.Version}, schema.OK
}

// abandonWrites reports the proposed writes as unknown: the next leader may still commit them.
func (p *Participant) abandonWrites() {
	for _, caller := range p.leader.writers {
		p.responder.RespondCode(caller, schema.Unavailable)
	}
}
