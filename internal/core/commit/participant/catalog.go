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
	if p.maintainer.GetPausedEpoch(p.now, p.leader.proposer) != 0 || p.now.Before(p.leader.refusesWritersUntil) || !p.leader.proposer.AdmitUnkeyedWrite() {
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
	var createdCount uint64
	var code schema.Code
	switch {
	case p.resharder.GetPhase() != reshard.Serving:
		code = schema.NotLeader // The gateway asks again, here or at a successor.
	case p.maintainer.Mode != schema.Serving:
		code = schema.WritesStopped
	case request.Operation == schema.PatchSKU:
		patched, code = p.patchSKU(request.Owner, &request.Patch, version)
	default:
		createdCount, code = p.createSKUs(request.Rows, version)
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

// requireCatalogValue is requireValue for a catalog write. A later or lost row does not show whether that write takes effect, so it counts as one that does.
func (p *Participant) requireCatalogValue(row *escrow.Row) (isLost bool) {
	if isLost = p.requireValue(row); isLost || p.isLaterRow(row.Name) {
		p.addUnsharedWrite(row.Name)
	}
	return isLost
}

// createSKUs opens each row, because a new leader can have reserved an absent SKU for a prepare that was refused.
// Its code is schema.Unavailable, for an unknown outcome, if a row is lost.
func (p *Participant) createSKUs(rows []schema.Row, version schema.Version) (createdCount uint64, code schema.Code) {
	for _, created := range rows {
		row := p.openRow(created.Name, state.NewRowHint(created.Name))
		if p.requireCatalogValue(row) {
			p.deferCatalogWrite(row.Name, version, &schema.Request{Operation: schema.CreateSKUs, Rows: []schema.Row{created}})
			code = schema.Unavailable
		} else if !row.Exists {
			p.saveRow(&row.Row, false)
			created.Name = row.Name
			row.Row, row.Exists = newSKU(created, version), true
			p.storeRow(&row.Row, &row.Hint)
			p.prepares.serial++ // As in patchSKU.
			p.addUnsharedWrite(row.Name)
			createdCount++
		}
		p.book.CloseRow(row)
	}
	return createdCount, code
}

func newSKU(created schema.Row, version schema.Version) schema.Row {
	created.Supplied, created.WrittenOff = created.Quantity, 0
	setVersion(&created, version)
	return created
}

func checkPatch(row *schema.Row, exists bool, patch *schema.Patch) schema.Code {
	switch {
	case !exists:
		return schema.NotFound
	case len(patch.ExpectedVersions) > 0 && !slices.Contains(patch.ExpectedVersions, row.Version):
		return schema.PreconditionFailed
	}
	return schema.OK
}

func applyPatch(row *schema.Row, patch *schema.Patch, version schema.Version) {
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
	setVersion(row, version)
}

// patchSKU returns the SKU without its quantities, which transactions in doubt may have changed.
func (p *Participant) patchSKU(sku []byte, patch *schema.Patch, version schema.Version) (patched schema.Row, code schema.Code) {
	row := p.openRow(sku, state.NewRowHint(sku))
	defer p.book.CloseRow(row)
	if p.requireCatalogValue(row) {
		p.deferCatalogWrite(sku, version, &schema.Request{Operation: schema.PatchSKU, Owner: sku, Patch: *patch})
		return patched, schema.Unavailable
	}
	if code := checkPatch(&row.Row, row.Exists, patch); code != schema.OK {
		return patched, code
	}
	p.saveRow(&row.Row, true)
	applyPatch(&row.Row, patch, version)
	p.book.CountPatch(row)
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
