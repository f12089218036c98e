package participant

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/inventory"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/payment"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A committed change of a lost row goes to the store, which applies it once it has the row; see state.LaterRowStore.

// The first byte of a deferred change. The values are stored on disk.
const (
	// accountEffect and skuEffect are followed by the fields of an escrow.Effect.
	accountEffect = iota + 1
	skuEffect
	// catalogWrite is followed by a version and a request for one SKU.
	catalogWrite
)

// deferEffect is commitEffect for a lost row.
func (p *Participant) deferEffect(coordinator layout.GroupID, s *source, id schema.AttemptID, fields *escrow.RecordFields, name []byte, e escrow.Effect) {
	changeType := byte(accountEffect)
	if p.traits.HasCatalog {
		changeType = skuEffect
	}
	p.deferChange(name, codec.AppendInt([]byte{changeType, byte(e.Kind)}, e.Amount))
	p.recordEffect(coordinator, s, id, fields, name, e) // A creation, whose effect depends on the row, has no record.
}

func (p *Participant) deferCatalogWrite(sku []byte, version schema.Version, request *schema.Request) {
	p.deferChange(sku, request.Append(codec.AppendUint([]byte{catalogWrite}, uint64(version))))
	p.prepares.serial++ // As in patchSKU.
}

func (p *Participant) deferChange(name, change []byte) {
	p.laterRowStore.DeferChange(state.Rows, name, change)
	// A backup and the target of a resize could otherwise keep the row's earlier value.
	p.saved = savedRows{}
	p.stopChangeLog()
}

// ApplyDeferredChange is the state.ChangeFunc of state.Rows.
func ApplyDeferredChange(value []byte, exists bool, change []byte) (nextValue []byte, nextExists bool) {
	var row schema.Row
	if exists {
		decodeRow(&row, value)
	}
	reader := codec.NewReader(change)
	changeType := reader.ReadUint8()
	var isChanged bool
	if changeType == catalogWrite {
		isChanged = applyDeferredCatalogWrite(&row, exists, &reader)
	} else {
		effect := escrow.Effect{Kind: commit.ChangeKind(reader.ReadUint8()), Amount: reader.ReadInt()}
		isChanged = effect.Kind != commit.Create || !exists
		effect.ChangeRow(&row)
	}
	switch {
	case !isChanged:
		return value, exists
	case changeType == accountEffect:
		return new(payment.Rules).AppendValue(nil, &row), true
	}
	return new(inventory.Rules).AppendValue(nil, &row), true
}

func applyDeferredCatalogWrite(row *schema.Row, exists bool, reader *codec.Reader) (isChanged bool) {
	version := schema.Version(reader.ReadUint())
	var request schema.Request
	_ = request.Decode(reader.PeekRest()) // A checksum has covered it since deferCatalogWrite encoded it.
	switch {
	case request.Operation == schema.CreateSKUs && !exists:
		*row = newSKU(request.Rows[0], version)
	case request.Operation == schema.PatchSKU && checkPatch(row, exists, &request.Patch) == schema.OK:
		applyPatch(row, &request.Patch, version)
	default:
		return false
	}
	return true
}
