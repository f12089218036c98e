package schema

import (
	"math"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// SlotRange has the slots from First to before End.
type SlotRange struct{ First, End layout.Slot }

// Contains reports whether slot is in r.
func (r SlotRange) Contains(slot layout.Slot) bool { return r.First <= slot && slot < r.End }

// Intersect returns the slots that are in both ranges.
func (r SlotRange) Intersect(other SlotRange) (common SlotRange, isEmpty bool) {
	common = SlotRange{max(r.First, other.First), min(r.End, other.End)}
	return common, common.First >= common.End
}

// ListFilter selects items of a list: events by Slots, and orders and charges by their time. A nil ListFilter selects all.
type ListFilter struct {
	Slots SlotRange
	// CreatedFrom is inclusive, and CreatedBefore exclusive. Both are in milliseconds since the Unix epoch.
	CreatedFrom, CreatedBefore int64
}

// NewListFilter returns a ListFilter that selects all items.
func NewListFilter() *ListFilter {
	return &ListFilter{Slots: SlotRange{End: layout.SlotCount}, CreatedFrom: math.MinInt64, CreatedBefore: math.MaxInt64}
}

// ContainsTime reports whether f selects an item with createdAt.
func (f *ListFilter) ContainsTime(createdAt int64) bool {
	return f == nil || f.CreatedFrom <= createdAt && createdAt < f.CreatedBefore
}

func (o Operation) hasFilter() bool { return o == ListOrders || o == ListCharges || o == ListEvents }

func (f *ListFilter) append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(f.Slots.First)), uint64(f.Slots.End))
	return codec.AppendInt(codec.AppendInt(buffer, f.CreatedFrom), f.CreatedBefore)
}

func readListFilter(reader *codec.Reader) *ListFilter {
	slots := SlotRange{layout.Slot(reader.ReadUint()), layout.Slot(reader.ReadUint())}
	return &ListFilter{Slots: slots, CreatedFrom: reader.ReadInt(), CreatedBefore: reader.ReadInt()}
}
