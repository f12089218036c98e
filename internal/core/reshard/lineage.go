package reshard

import (
	"cmp"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// These limits bound a checkpoint's Lineage. An election adds two points of about 15 bytes.
const maxAncestorPointCount, maxLineagePointCount = 512, 8192

// Ancestor is a group that this one has replaced, directly or through others.
type Ancestor struct {
	ID layout.GroupID `json:"id"`
	// History has the Chain and the Last entry of the state that its successors have copied.
	History replication.ReplayedHistory `json:"history"`
}

// Lineage has the latest ancestors of a group, by ID. It outlasts their deletion.
type Lineage []Ancestor

// FindHistory returns nil if l lacks the ancestor.
func (l Lineage) FindHistory(ancestor layout.GroupID) *replication.ReplayedHistory {
	if index := slices.IndexFunc(l, func(a Ancestor) bool { return a.ID == ancestor }); index >= 0 {
		return &l[index].History
	}
	return nil
}

// merge changes neither argument.
func (l Lineage) merge(other Lineage) Lineage {
	merged := slices.SortedStableFunc(slices.Values(slices.Concat(l, other)), func(a, b Ancestor) int { return cmp.Compare(a.ID, b.ID) })
	merged = slices.CompactFunc(merged, func(a, b Ancestor) bool { return a.ID == b.ID })
	pointCount := 0
	for i, ancestor := range slices.Backward(merged) {
		if pointCount += len(ancestor.History.Chain); pointCount > maxLineagePointCount {
			return merged[i+1:]
		}
	}
	return merged
}

func (l Lineage) append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(l)))
	for _, ancestor := range l {
		buffer = codec.AppendUint(ancestor.History.Last.Append(codec.AppendUint(buffer, uint64(ancestor.ID))), uint64(len(ancestor.History.Chain)))
		for _, point := range ancestor.History.Chain {
			buffer = point.Append(buffer)
		}
	}
	return buffer
}

func readLineage(reader *codec.Reader) (l Lineage) {
	for range reader.ReadCount() {
		ancestor := Ancestor{layout.GroupID(reader.ReadUint()), replication.ReplayedHistory{Last: replication.ReadHistoryPoint(reader)}}
		for range reader.ReadCount() {
			ancestor.History.Chain = append(ancestor.History.Chain, replication.ReadHistoryPoint(reader))
		}
		l = append(l, ancestor)
	}
	return l
}

// describeSelf returns a drained source as its successors' Ancestor.
func (r *Resharder) describeSelf() Ancestor {
	history := r.History.Summarize()
	history.Chain = history.Chain[max(len(history.Chain)-maxAncestorPointCount, 0):]
	return Ancestor{r.Group.ID, history}
}

// GetLineage returns nil for a group of the cluster file, and for a target that was never activated.
func (r *Resharder) GetLineage() Lineage { return r.lineage }

// HasAncestorPoint implements commit.Resharder. It is replication.History.ProvesPoint for the log of an ancestor.
func (r *Resharder) HasAncestorPoint(ancestor layout.GroupID, point replication.HistoryPoint) bool {
	history := r.lineage.FindHistory(ancestor)
	return history != nil && history.Chain[0].Index <= point.Index && history.MayContain(point)
}
