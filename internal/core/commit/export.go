package commit

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ExportAttempts returns a page of an order group's table in state.AttemptScope: the items from action.From to before action.To.
func ExportAttempts(reader state.Reader, table state.Table, action *schema.Maintenance, request *schema.Request) schema.Response {
	return exportRange(reader, table, action.From.AppendKey(nil), action.To.AppendKey(nil), request, table.GetSpec().IsExported)
}

// ExportBranches is ExportAttempts for a participant, and the slots of action.Coordinator. A key starts with the order group that
// has made its attempt, so it reads the ranges of that coordinator's predecessors first, one per page.
func ExportBranches(reader state.Reader, table state.Table, l *layout.Layout, action *schema.Maintenance, request *schema.Request) schema.Response {
	coordinator, spec := &l.Groups[action.Coordinator], table.GetSpec()
	var ranges [][2][]byte
	for id := range action.Coordinator + 1 {
		prefix := slices.Clip(index.AppendCoordinatorPrefix(nil, id))
		if g, end := &l.Groups[id], action.To.AppendKey(prefix); g.Kind == layout.Order && g.HasServed() && g.SharesSlots(coordinator) && string(request.Cursor) < string(end) {
			ranges = append(ranges, [2][]byte{action.From.AppendKey(prefix), end})
		}
	}
	if coordinator.Step == 0 || len(ranges) == 0 {
		prefix := slices.Clip(index.AppendCoordinatorPrefix(nil, action.Coordinator))
		return exportRange(reader, table, action.From.AppendKey(prefix), action.To.AppendKey(prefix), request, spec.IsExported)
	}
	response := exportRange(reader, table, ranges[0][0], ranges[0][1], request, func(value []byte) bool {
		location, _ := spec.Locate(value) // A checksum has covered it since it was encoded.
		return coordinator.ContainsSlot(location.Origin.Slot) && (spec.IsExported == nil || spec.IsExported(value))
	})
	if page, _ := schema.DecodePage(response.Body); !page.HasMore && len(ranges) > 1 { // exportRange has just encoded it.
		page.Cursor, page.HasMore = ranges[1][0], true
		response.Body = page.Encode()
	}
	return response
}

// ExportScan returns a page of a table in state.ScanScope: the items whose origin isInExport accepts.
func ExportScan(reader state.Reader, table state.Table, request *schema.Request, isInExport func(origin schema.OrderID) bool) schema.Response {
	return exportRange(reader, table, nil, nil, request, func(value []byte) bool {
		location, _ := table.GetSpec().Locate(value) // A checksum has covered it since it was encoded.
		return isInExport(location.Origin)
	})
}

// exportRange returns a page of the values of table, for which isListed is true, with keys from start to before end.
func exportRange(reader state.Reader, table state.Table, start, end []byte, request *schema.Request, isListed func([]byte) bool) schema.Response {
	if string(request.Cursor) > string(start) { // The cursor of ExportBranches can be in an earlier range.
		start = request.Cursor
	}
	page := schema.PageBuilder{Limit: request.Limit}
	var next []byte
	reader.Scan(table, start, func(key, value []byte) bool {
		switch {
		case end != nil && string(key) >= string(end):
			return false
		case page.IsFull():
			next = slices.Clone(key)
			return false
		case isListed == nil || isListed(value):
			page.Add(value)
		}
		return true
	})
	return schema.Response{Body: page.Finish(next, next != nil)}
}

// areValidItems reports whether group can import items, whose attempts must have at most maxTerm, into table.
func areValidItems(group *layout.Group, table state.Table, items []byte, maxTerm uint64) bool {
	var scratch schema.Request
	spec := table.GetSpec()
	for reader := codec.NewReader(items); reader.HasMore(); {
		item := reader.ReadBytes()
		location, err := spec.Locate(item)
		if err != nil || location.Slot < group.FirstSlot || location.Slot >= group.EndSlot || location.Origin.Attempt.Term > maxTerm {
			return false
		}
		if spec.IsValid != nil && !spec.IsValid(item, &scratch) {
			return false
		}
	}
	return true
}

func isEmpty(reader state.Reader, kind layout.Kind) bool {
	hasItem := false
	for _, table := range state.ListExportedTables(kind) {
		reader.Scan(table, nil, func(_, _ []byte) bool {
			hasItem = true
			return false
		})
	}
	return !hasItem
}
