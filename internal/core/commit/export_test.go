package commit

import (
	"maps"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

type tableReader struct {
	state.Reader
	values map[string][]byte
}

func (r tableReader) Scan(_ state.Table, start []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(r.values)) {
		if key >= string(start) && !visit([]byte(key), r.values[key]) {
			return
		}
	}
}

func TestExportOfPredecessorsHasExactlyItsRangeOfAttempts(t *testing.T) {
	const groupCount, attemptsPerGroup = 4, 2
	var groups []layout.Group
	reader := tableReader{values: map[string][]byte{}}
	for id := range layout.GroupID(groupCount) {
		groups = append(groups, layout.Group{ID: id, Kind: layout.Order, State: layout.RetiredGroup, EndSlot: layout.SlotCount, Step: uint32(id), Cutover: layout.Cutover{ID: 1}})
		for i := range uint64(attemptsPerGroup) {
			charge := schema.Charge{Attempt: schema.AttemptID{Term: uint64(id)*attemptsPerGroup + i + 1, Sequence: 1}, Customer: []byte("alice")}
			reader.values[string(charge.Attempt.AppendKey(index.AppendCoordinatorPrefix(nil, id)))] = charge.Append(nil)
		}
	}
	groups[groupCount-1].State = layout.ActiveGroup
	l := layout.New(groups, 0)
	for from := uint64(1); from <= groupCount*attemptsPerGroup+1; from++ {
		for to := from; to <= groupCount*attemptsPerGroup+1; to++ {
			action := schema.Maintenance{Coordinator: groupCount - 1, From: schema.AttemptID{Term: from}, To: schema.AttemptID{Term: to}}
			itemCount := uint64(0)
			for request, hasMore := (schema.Request{Limit: 1}), true; hasMore; {
				page, _ := schema.DecodePage(ExportBranches(reader, state.Charges, l, &action, &request).Body)
				itemCount += uint64(len(page.Items))
				request.Cursor, hasMore = page.Cursor, page.HasMore
			}
			if itemCount != to-from {
				t.Errorf("the terms from %d to before %d have %d charges, expected %d", from, to, itemCount, to-from)
			}
		}
	}
}
