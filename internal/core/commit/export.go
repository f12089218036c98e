package commit

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ExportAttempts returns a page of a table in state.AttemptScope: the items from action.From to before action.To.
// keyPrefix selects their coordinator in a participant.
func ExportAttempts(reader state.Reader, table state.Table, keyPrefix []byte, action *schema.Maintenance, request *schema.Request) schema.Response {
	keyPrefix = slices.Clip(keyPrefix)
	return exportRange(reader, table, action.From.AppendKey(keyPrefix), action.To.AppendKey(keyPrefix), request, table.GetSpec().IsExported)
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
	if len(request.Cursor) > 0 {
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
