package api

import (
	"bytes"
	"net/url"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/api/cursor"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// maxEventFanOut bounds the groups that are read at once, and so the memory and discarded work of one page.
const maxEventFanOut = 64

// handleEvents serves a page of a partition. With a wait, it reads again whenever a group reports events in the partition.
func (e *exchange) handleEvents() {
	slots, isValid := e.bindPartition()
	if !isValid {
		return
	}
	wait, isValid := e.parseWait()
	if !isValid {
		return
	}
	// A new cursor, and one before version 3, has the groups of the cluster file.
	segments := cursor.ListSegments(e.server.getLayout().GetInitial().ListGroups(layout.Order), slots)
	w, isOK := e.startPage(e.server.getLayout(), layout.Order, cursor.List{GroupCount: len(segments), PositionCount: len(segments), Segments: segments}, (*render.Renderer).AppendEvent)
	if !isOK {
		return
	}
	var subscription *feedSubscription
	defer func() { subscription.cancel() }()
	for waitEnd := e.startedAt.Add(wait); ; w.hasRead, w.deadline = false, time.Now().Add(maxPageDuration) {
		if !w.followSuccessors() {
			return
		}
		// It precedes the read, so no event can fall between the two.
		if wait > 0 && (subscription == nil || !slices.Equal(subscription.segments, w.cursor.Segments)) {
			subscription.cancel()
			subscription = e.server.feedWatcher.subscribe(e.server.backend, w.cursor.Segments)
		}
		isLastRead := !time.Now().Before(waitEnd)
		isAtEnd, isOK := w.readSegments()
		switch {
		case !isOK:
			return
		case w.itemCount == 0 && w.hasFinishedSegment(): // Its successors can have events.
		case w.itemCount == 0 && !isAtEnd && time.Now().After(waitEnd):
			if w.finishFeedPage() {
				w.output = append(w.output[:len(w.output)-1], `,"has_more":true}`...)
			}
			return
		case w.itemCount > 0 || isAtEnd && (isLastRead || !w.awaitEvents(subscription, waitEnd)):
			w.finishFeedPage()
			return
		case !e.reserveBytes(w.limit * typicalItemBytes):
			return
		}
	}
}

func (w *pageWriter) hasFinishedSegment() bool {
	return slices.ContainsFunc(w.cursor.Positions, func(position []byte) bool { return bytes.Equal(position, schema.FeedEnd) })
}

// followSuccessors moves the cursor past the retired groups that it has finished. If it returns false, it has set a problem.
func (w *pageWriter) followSuccessors() (isOK bool) {
	var current *layout.Layout
	isInvalid := false
	isFollowed := w.awaitLayout(func(l *layout.Layout) bool {
		current = l
		for _, s := range w.cursor.Segments {
			if int(s.Group) >= len(l.Groups) || !l.Groups[s.Group].HasServed() {
				return false
			}
			g := &l.Groups[s.Group]
			isInvalid = isInvalid || g.Kind != layout.Order || s.Slots.First < g.FirstSlot || s.Slots.End > g.EndSlot
		}
		if isInvalid = isInvalid || w.cursor.CutoverHash != 0 && w.cursor.CutoverHash != w.cursor.ComputeCutoverHash(l); isInvalid {
			return true
		}
		w.cursor.CutoverHash = 0
		w.cursor.FollowSuccessors(l)
		w.cursor.MergeSegments()
		return !w.hasFinishedSegment()
	})
	if isFollowed && !isInvalid {
		return true
	}
	if isInvalid || w.confirmLayout(current, layout.Order) { // Its cutover is then from a history that the cluster has given up.
		w.failPage(schema.CursorInvalidated)
	}
	return false
}

// finishFeedPage issues no position at the end of a retired group, which would have no evidence of its history.
func (w *pageWriter) finishFeedPage() (isOK bool) {
	if !w.followSuccessors() || !w.reauthorize() {
		return false
	}
	if hash := w.cursor.ComputeCutoverHash(w.server.getLayout()); hash != 0 && w.server.settings.Load().config.GetTopology().ClusterVersion >= version.Second {
		w.cursor.CutoverHash = hash
	}
	w.finishPage(true)
	return true
}

// awaitEvents holds neither a core nor a page's memory. It returns false once the client or the server leaves.
// At waitEnd it asks for a last read, because a silent watch can also mean that this node is cut off.
func (e *exchange) awaitEvents(subscription *feedSubscription, waitEnd time.Time) (mayHaveEvents bool) {
	e.releaseCPU()
	e.reduceReservation(0)
	for !e.IsCancelled.Load() && !e.server.isStopping.Load() {
		if !time.Now().Before(waitEnd) {
			e.acquireCPU()
			return true
		}
		select {
		case <-subscription.changes:
			e.acquireCPU()
			return true
		case <-time.After(min(time.Until(waitEnd), schema.MaxWatchDuration)):
		}
	}
	return false
}

// readSegments merges the segments' feeds round-robin. The cursor has the segment whose turn is next, so none starves under
// a small limit. If isOK is false, it has set a problem.
func (w *pageWriter) readSegments() (isAtEnd, isOK bool) {
	segments := w.cursor.Segments
	// queue has the indexes of the segments that are not known to be at their end.
	queue := make([]int, len(segments))
	for i := range queue {
		queue[i] = (w.cursor.GroupIndex + i) % len(segments)
	}
	failure, hasAdvanced := schema.OK, false
	isFailing := func() bool { return w.itemCount == 0 && failure != schema.OK && (len(queue) == 0 || !hasAdvanced) }
	// A page that would fail reads on past its deadline, or a failed group would hide those beyond the first fan-out.
	for len(queue) > 0 && (!w.isFull() || isFailing()) {
		fanOut := min(len(queue), maxEventFanOut)
		w.resetCalls()
		for _, index := range queue[:fanOut] {
			w.addSegmentCall(segments[index], w.cursor.Positions[index], max((w.limit-w.itemCount)/fanOut, 1))
		}
		read := w.startSuccessorRead()
		w.executeCalls()
		w.awaitSuccessorRead(read)
		// The position of a segment whose page is not used stays unchanged.
		for i := 0; i < fanOut && w.hasSpace(); i++ {
			index, response := queue[0], &w.Calls[i].Response
			queue = queue[1:]
			// The start of the feed is always valid. The gateway has learned of its group's deletion before this handler.
			if response.Code == schema.CursorInvalidated && len(w.cursor.Positions[index]) == 0 {
				response.Code = schema.Unavailable
			}
			if response.Code == schema.InvalidRequest || response.Code == schema.CursorInvalidated {
				w.failPage(response.Code)
				return false, false
			}
			if response.Code != schema.OK {
				failure = response.Code
				continue
			}
			page, isOK := w.addPage(response.Body)
			if !isOK {
				return false, false
			}
			w.cursor.Positions[index] = page.Cursor
			if page.HasMore {
				queue, hasAdvanced = append(queue, index), true
			}
			if len(page.Items) > 0 {
				w.cursor.GroupIndex = (index + 1) % len(segments)
			}
		}
	}
	// An unavailable group does not hold back the others' events, but an empty page means that all are at their end.
	// A 503 would also undo a segment's advance past other partitions' events.
	if isFailing() {
		w.failPage(failure)
		return false, false
	}
	return len(queue) == 0, true
}

// addSegmentCall filters by the segment's slots, unless it is a whole group.
func (e *exchange) addSegmentCall(segment cursor.Segment, position []byte, limit int) {
	request := schema.Request{Operation: schema.ListEvents, Cursor: position, Limit: limit}
	if group := &e.server.getLayout().Groups[segment.Group]; segment.Slots != (schema.SlotRange{First: group.FirstSlot, End: group.EndSlot}) {
		request.Filter = schema.NewListFilter()
		request.Filter.Slots = segment.Slots
	}
	e.Calls = append(e.Calls, gateway.Call{Group: segment.Group, Request: request.Append(nil)})
}

// hasForeignFeedCursor reports whether a truncated request target reads the feed with another cluster's cursor. That of a
// cluster with more order groups can exceed this cluster's limit for a head.
func (e *exchange) hasForeignFeedCursor(target string) bool {
	encodedQuery, isFeed := strings.CutPrefix(target, "/v1/events?")
	query, _ := url.ParseQuery(encodedQuery) // It omits a parameter that is cut within an escape.
	list := cursor.List{ClusterID: []byte(e.server.settings.Load().config.ClusterID)}
	return isFeed && list.IsForeignPrefix([]byte(query.Get("cursor")))
}

// computeMaxHeadSize leaves room for a cursor of the feed. That can have a segment for each order group that has ever served,
// and a resize can add one for every five nodes.
func computeMaxHeadSize(c *config.Config) int {
	segmentCount := len(c.Nodes) / layout.ReplicaCount
	for i := range c.Layout.Groups {
		if c.Layout.Groups[i].Kind == layout.Order {
			segmentCount++
		}
	}
	return 8<<10 + 32*segmentCount
}
