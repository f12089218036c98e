package api

import (
	"net/url"
	"strings"

	"heathmoor.example/checkoutdb/internal/api/cursor"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxEventFanOut bounds the groups that are read at once, and so the memory and discarded work of one page.
const maxEventFanOut = 64

// handleEvents merges the order groups' feeds round-robin. The cursor has each group's position and the group whose
// turn is next, so no group starves under a small limit.
func (e *exchange) handleEvents() {
	groups := e.server.layout.ListGroups(layout.Order)
	w, isOK := e.startPage(len(groups), len(groups), (*render.Renderer).AppendEvent)
	if !isOK {
		return
	}
	// queue has the indexes of the groups that are not known to be at their end.
	queue := make([]int, len(groups))
	for i := range queue {
		queue[i] = (w.cursor.GroupIndex + i) % len(groups)
	}
	failure := schema.OK
	e.request.Operation = schema.ListEvents
	for len(queue) > 0 && !w.isFull() {
		fanOut := min(len(queue), maxEventFanOut)
		e.resetCalls()
		for _, index := range queue[:fanOut] {
			e.request.Cursor, e.request.Limit = w.cursor.Positions[index], max((w.limit-w.itemCount)/fanOut, 1)
			e.addCall(groups[index].ID)
		}
		e.executeCalls()
		// The position of a group whose page is not used stays unchanged.
		for i := 0; i < fanOut && w.hasSpace(); i++ {
			index, response := queue[0], &e.Calls[i].Response
			queue = queue[1:]
			if response.Code == schema.InvalidRequest || response.Code == schema.CursorInvalidated {
				w.failPage(response.Code)
				return
			}
			if response.Code != schema.OK {
				failure = response.Code
				continue
			}
			page, isOK := w.addPage(response.Body)
			if !isOK {
				return
			}
			w.cursor.Positions[index] = page.Cursor
			if page.HasMore {
				queue = append(queue, index)
			}
			if len(page.Items) > 0 {
				w.cursor.GroupIndex = (index + 1) % len(groups)
			}
		}
	}
	// An unavailable group does not hold back the others' events, but an empty page means that all are at their end.
	if w.itemCount == 0 && failure != schema.OK {
		w.failPage(failure)
		return
	}
	w.finishPage(true)
}

// hasForeignFeedCursor reports whether a truncated request target reads the feed with another cluster's cursor. That of a
// cluster with more order groups can exceed this cluster's limit for a head.
func (e *exchange) hasForeignFeedCursor(target string) bool {
	encodedQuery, isFeed := strings.CutPrefix(target, "/v1/events?")
	query, _ := url.ParseQuery(encodedQuery) // It omits a parameter that is cut within an escape.
	list := cursor.List{ClusterID: []byte(e.server.settings.Load().config.ClusterID)}
	return isFeed && list.IsForeignPrefix([]byte(query.Get("cursor")))
}
