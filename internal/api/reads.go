package api

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/api/cursor"
	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// A page that has rows or a filter ends early after maxPageBytes or maxPageDuration.
	maxPageBytes    = 8 << 20
	maxPageDuration = time.Second
	// typicalItemBytes is reserved for each item before a group is asked, so that a refused page costs the groups nothing.
	typicalItemBytes = 1 << 10
)

func newRowHandler(operation schema.Operation, kind layout.Kind, appendRow render.AppendFunc) handler {
	return handler{func(e *exchange) { e.addSlotCall(operation, kind) }, func(e *exchange) { e.finishRow(appendRow) }}
}

func (e *exchange) finishRow(appendRow render.AppendFunc) {
	if response := e.getResponse(); response != nil {
		e.setOutput(appendRow(&e.renderer, e.output, response.Body))
		e.setETag(response.Body)
	}
}

// setETag also forbids caching, because the ETag does not cover the stock.
func (e *exchange) setETag(body []byte) {
	var row schema.Row
	var err error
	switch schema.PeekOperation(e.Calls[0].Request) {
	case schema.GetRow, schema.PatchSKU:
		row, err = schema.DecodeRow(body)
	case schema.GetAvailability:
		var availability schema.Availability
		availability, err = schema.DecodeAvailability(body)
		row = availability.Row
	}
	if err == nil && row.Version != schema.NoVersion {
		e.addField("ETag", e.entityTags.format(row.Version))
		e.addField("Cache-Control", "no-store")
	}
}

// pageWriter renders one page of a list into the exchange's output.
type pageWriter struct {
	*exchange
	appendItem       render.AppendFunc
	list             cursor.List
	cursor           cursor.Cursor
	limit, itemCount int
	deadline         time.Time
	// hasRead means that the cursor has advanced by a group's page.
	hasRead bool
}

// startPage parses the query. It returns false after it has set a problem.
// It completes list, whose cursors are valid only with the same e.request.Filter. Its groups are those of kind in l.
func (e *exchange) startPage(l *layout.Layout, kind layout.Kind, list cursor.List, appendItem render.AppendFunc) (pageWriter, bool) {
	list.ClusterID = fmt.Append(nil, e.server.settings.Load().config.ClusterID)
	list.Name = fmt.Appendf(nil, "/%s/%s/%s", e.route.operation, e.request.Owner, e.query.Get("group"))
	if f := e.request.Filter; f != nil {
		list.Name = fmt.Appendf(list.Name, "/%d/%d/%d/%d", f.Slots.First, f.Slots.End, f.CreatedFrom, f.CreatedBefore)
	}
	w := pageWriter{exchange: e, appendItem: appendItem, limit: schema.DefaultPageSize, list: list, deadline: e.startedAt.Add(maxPageDuration)}
	var err error
	if e.query.Has("limit") {
		if w.limit, err = strconv.Atoi(e.query.Get("limit")); err != nil || w.limit < 1 || w.limit > schema.MaxPageSize {
			e.failInvalid(fmt.Sprintf("limit must be an integer from 1 to %d, got %s", schema.MaxPageSize, decode.Quote([]byte(e.query.Get("limit")))))
			return w, false
		}
	}
	if w.cursor, err = w.list.Parse([]byte(e.query.Get("cursor"))); err != nil {
		if errors.Is(err, cursor.ErrLaterGroups) && !e.confirmLayout(l, kind) {
			return w, false
		}
		code := schema.InvalidRequest
		if !errors.Is(err, cursor.ErrInvalid) { // This cluster may be a restored backup of that one.
			code = schema.CursorInvalidated
		}
		w.failPage(code)
		return w, false
	}
	e.output = append(e.output, `{"data":[`...)
	return w, e.reserveBytes(w.limit * typicalItemBytes)
}

func (w *pageWriter) failPage(code schema.Code) {
	if code == schema.InvalidRequest {
		w.failInvalid(fmt.Sprintf("cursor %s %v, or was issued with other query parameters", decode.Quote([]byte(w.query.Get("cursor"))), cursor.ErrInvalid))
		return
	}
	if code == schema.CursorInvalidated && w.list.Segments == nil {
		w.fail(render.Outcome(code), "the cursor is from another cluster, or a resize has replaced the list's groups; read the list again from its start")
		return
	}
	w.failCode(code)
}

// addPage renders a group's page. It returns false after it has set a problem.
func (w *pageWriter) addPage(body []byte) (schema.Page, bool) {
	page, err := schema.DecodePage(body)
	w.hasRead = true
	for i := 0; i < len(page.Items) && err == nil; i++ {
		w.itemCount++
		if w.itemCount > 1 {
			w.output = append(w.output, ',')
		}
		w.output, err = w.appendItem(&w.renderer, w.output, page.Items[i])
	}
	switch {
	case err != nil:
		w.failInternal(fmt.Errorf("render page: %w", err))
	case !w.reserveBytes(len(w.output)):
		w.failCode(schema.Overloaded)
	default:
		return page, true
	}
	return page, false
}

func (w *pageWriter) hasSpace() bool { return w.itemCount < w.limit && len(w.output) < maxPageBytes }

func (w *pageWriter) isFull() bool {
	return !w.hasSpace() || (w.itemCount > 0 || w.request.Filter != nil && w.hasRead) && time.Now().After(w.deadline)
}

func (w *pageWriter) finishPage(hasMore bool) {
	if !hasMore {
		w.output = append(w.output, `],"next_cursor":null}`...)
		return
	}
	w.output = append(w.list.Append(append(w.output, `],"next_cursor":"`...), w.cursor), `"}`...)
}

// newListHandler serves the list of the path's customer or, if it has none, walks all groups of a kind in order,
// or only the one that the parameter group names.
func newListHandler(operation schema.Operation, kind layout.Kind, appendItem render.AppendFunc) handler {
	return handler{start: func(e *exchange) {
		e.request.Operation = operation
		for {
			l := e.server.getLayout()
			e.serveList(l, kind, appendItem)
			// A first page that has met a cutover has no cursor to invalidate, so it starts again.
			if e.outcome != render.Outcome(schema.CursorInvalidated) || e.query.Get("cursor") != "" || e.query.Has("group") {
				return
			}
			if !e.awaitLayout(func(next *layout.Layout) bool { return next.StepCount > l.StepCount }) {
				e.failCode(schema.Unavailable)
				return
			}
			e.result, e.output = result{}, e.output[:0]
		}
	}}
}

func (e *exchange) serveList(l *layout.Layout, kind layout.Kind, appendItem render.AppendFunc) {
	groups := l.ListGroups(kind)
	if len(e.request.Owner) > 0 {
		groups = []*layout.Group{&l.Groups[l.FindGroup(kind, e.slot)]}
	} else if name := e.query.Get("group"); e.query.Has("group") {
		index := slices.IndexFunc(l.Groups, func(group layout.Group) bool { return group.Name == name && group.Kind == kind && group.HasServed() })
		if index < 0 {
			if !strings.HasPrefix(name, kind.String()+"-") || e.confirmLayout(l, kind) {
				e.failInvalid(fmt.Sprintf("group must name a group of kind %v, got %s", kind, decode.Quote([]byte(name))))
			}
			return
		}
		groups = []*layout.Group{&l.Groups[index]} // The gateway invalidates the list of a retired one.
	}
	if !e.bindTimeFilter() {
		return
	}
	list := cursor.List{GroupCount: len(groups), PositionCount: 1}
	for i := 0; i < len(groups) && len(e.request.Owner) == 0; i++ { // A customer's position is valid in any group.
		list.StepNumber = max(list.StepNumber, groups[i].Step)
	}
	if w, isOK := e.startPage(l, kind, list, appendItem); isOK {
		w.walkGroups(groups)
	}
}

func (w *pageWriter) walkGroups(groups []*layout.Group) {
	for w.cursor.GroupIndex < len(groups) && !w.isFull() {
		w.request.Cursor, w.request.Limit = w.cursor.Positions[0], w.limit-w.itemCount
		response := w.callGroup(groups[w.cursor.GroupIndex].ID)
		if response.Code != schema.OK {
			w.failPage(response.Code)
			return
		}
		page, isOK := w.addPage(response.Body)
		switch {
		case !isOK:
			return
		case page.HasMore:
			w.cursor.Positions[0] = page.Cursor
		default:
			w.cursor.GroupIndex, w.cursor.Positions[0] = w.cursor.GroupIndex+1, nil
		}
	}
	w.finishPage(w.cursor.GroupIndex < len(groups))
}
