package state

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Table is a separate key space. The values are stored on disk.
type Table uint8

// The tables. Each has one entry in tableSpecs, which storage, backup, restore and salvage follow.
const (
	Outcomes      Table = iota + 1 // attempt key -> schema.Record
	Events                         // 8-byte log index -> the entry's events
	Charges                        // 2-byte order group, attempt key -> schema.Charge
	KeyIndex                       // idempotency keys, or card authorizations
	CustomerIndex                  // one hash can have millions of keys
	RefundIndex                    // only in format 1
	// Rows maps a customer ID or SKU of at most 255 bytes to a value of at most 255 bytes, which nearly every
	// transaction reads and overwrites.
	Rows
	Refunds       // order key -> schema.RefundRow
	Transfers     // 2-byte order group, attempt key, row name -> schema.Transfer
	Holds         // expiry, order key -> schema.HoldState
	CustomerHolds // customer ID -> the active holds

	// TableCount is one more than the last table.
	TableCount
)

var tableSpecs = [TableCount]TableSpec{
	Outcomes: {
		Name: "records", Kind: RecordKind,
		Section: schema.RecordSection, GroupKinds: []layout.Kind{layout.Order}, Scope: AttemptScope,
		Locate: locateRecord, IsValid: isValidRecord, IsExported: isKeyedRecord,
	},
	Events: {
		Name: "events", Kind: RecordKind,
		Section: schema.EventSection, GroupKinds: []layout.Kind{layout.Order}, Scope: FeedScope, Locate: locateFeedEntry,
	},
	Charges: {
		Name: "charges", Kind: RecordKind,
		Section: schema.ChargeSection, GroupKinds: []layout.Kind{layout.Payment}, Scope: AttemptScope, Locate: locateCharge,
	},
	KeyIndex:      {Name: "key index", Kind: IndexKind, IsFiltered: true, Scope: DerivedScope},
	CustomerIndex: {Name: "customer index", Kind: IndexKind, Scope: DerivedScope},
	RefundIndex:   {Name: "refund index", Kind: IndexKind, IsFiltered: true, Scope: DerivedScope},
	Rows: {
		Name: "rows", Kind: MutableKind, IsFiltered: true,
		Section: schema.RowSection, GroupKinds: []layout.Kind{layout.Inventory, layout.Payment}, Scope: RowScope,
		Locate: locateRow, IsValid: isValidRow,
	},
	// An order group derives its refunds from its records.
	Refunds: {
		Name: "refunds", Kind: MutableKind, IsFiltered: true,
		Section: schema.RefundSection, GroupKinds: []layout.Kind{layout.Payment}, Scope: ScanScope, Locate: locateRefund,
	},
	Transfers: {
		Name: "transfers", Kind: RecordKind,
		Section: schema.TransferSection, GroupKinds: []layout.Kind{layout.Inventory, layout.Payment}, Scope: AttemptScope, Locate: locateTransfer,
	},
	Holds:         {Name: "holds", Kind: MutableKind, IsFiltered: true, Scope: DerivedScope},
	CustomerHolds: {Name: "customers' holds", Kind: MutableKind, IsFiltered: true, Scope: DerivedScope},
}

// TableSpec describes how a table is stored, and how its items move between clusters.
type TableSpec struct {
	// Name is for messages.
	Name string
	Kind Kind
	// IsFiltered means that lookups of absent keys are frequent enough to pay for a filter in memory.
	IsFiltered bool
	Scope      Scope

	// The other fields are unset in DerivedScope.

	Section schema.Section
	// GroupKinds are the kinds of the groups that export the table.
	GroupKinds []layout.Kind
	// Locate returns an error if it cannot decode item.
	Locate func(item []byte) (Location, error)
	// IsValid, if set, reports whether an item that Locate accepts can be imported. scratch saves allocations.
	IsValid func(item []byte, scratch *schema.Request) bool
	// IsExported, if set, selects the stored values that are items.
	IsExported func(value []byte) bool
}

// Kind is a table's access pattern, for which an implementation can specialize.
type Kind uint8

const (
	// RecordKind is for keys that are written once, in a few nearly ascending sequences, and read by Get and Scan.
	RecordKind Kind = iota + 1
	// IndexKind is for keys without values that are read by ScanHash. A key is a hash of HashSize bytes and a suffix of
	// at least 4 bytes. A table's suffixes have one size, and few of them differ before their last 4 bytes.
	IndexKind
	// MutableKind is for values that are overwritten, and read by Get and Scan.
	MutableKind
)

// Scope says how an export selects the items that precede the coordinators' barriers.
type Scope uint8

const (
	// DerivedScope is for a table without items, which the import of other tables rebuilds.
	DerivedScope Scope = iota + 1
	// AttemptScope is for items that are written once, under the key of index.AppendItemKey. An export is a range of one
	// coordinator's attempts.
	AttemptScope
	// FeedScope is like AttemptScope, but in the order of the log.
	FeedScope
	// ScanScope is for items that are written once, under other keys. An export scans the table and tests each attempt.
	ScanScope
	// RowScope is for items that change. A participant keeps their values as of the barrier in memory.
	RowScope
)

// IsAppendOnly reports whether a later export can continue an earlier one.
func (s Scope) IsAppendOnly() bool { return s == AttemptScope || s == FeedScope }

// Location says where an item belongs.
type Location struct {
	// Slot selects the group that stores the item.
	Slot layout.Slot
	// Origin is the attempt that wrote the item, with a slot of its coordinator. It is zero in RowScope.
	Origin schema.OrderID
	// KeySuffix distinguishes the items of one Origin. It may alias the item.
	KeySuffix []byte
}

// GetSpec returns the table's description, which the caller must not modify.
func (t Table) GetSpec() *TableSpec { return &tableSpecs[t] }

// GetKind returns the table's access pattern.
func (t Table) GetKind() Kind { return tableSpecs[t].Kind }

// IsFiltered returns TableSpec.IsFiltered.
func (t Table) IsFiltered() bool { return tableSpecs[t].IsFiltered }

// ListExportedTables returns the tables that together have all data of a group of kind.
func ListExportedTables(kind layout.Kind) (tables []Table) {
	for table := range TableCount {
		if slices.Contains(tableSpecs[table].GroupKinds, kind) {
			tables = append(tables, table)
		}
	}
	return tables
}

// FindTable returns the table whose items a group of kind exports in section.
func FindTable(kind layout.Kind, section schema.Section) (Table, error) {
	for table := range TableCount {
		if spec := &tableSpecs[table]; spec.Section == section && slices.Contains(spec.GroupKinds, kind) {
			return table, nil
		}
	}
	return 0, fmt.Errorf("groups of kind %d have no section %d", kind, section)
}

// ListCoordinators returns the values of schema.Maintenance.Coordinator whose exports make up the table of group.
func (t Table) ListCoordinators(l *layout.Layout, group *layout.Group) []layout.GroupID {
	if group.Kind != layout.Order && tableSpecs[t].Scope == AttemptScope {
		return l.ListPeers(group.ID)
	}
	return []layout.GroupID{group.ID}
}
