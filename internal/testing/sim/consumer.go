package sim

import (
	"bytes"
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/api/cursor"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// consumer follows one partition of the feed across resizes, with the API's cursor.
type consumer struct {
	*Simulation
	slots  schema.SlotRange
	cursor cursor.Cursor
	events [][]byte
	isBusy bool
}

func (s *Simulation) newConsumer(slots schema.SlotRange) *consumer {
	c := &consumer{Simulation: s, slots: slots}
	c.restart()
	return c
}

func (c *consumer) restart() {
	segments := cursor.ListSegments(c.Layout.ListGroups(layout.Order), c.slots)
	c.cursor, c.events = cursor.Cursor{Segments: segments, Positions: make([][]byte, len(segments))}, nil
}

// readPage reads the segment whose turn it is.
func (c *consumer) readPage(onDone func(isAtEnd bool)) {
	c.cursor.FollowSuccessors(c.Layout)
	index := c.cursor.GroupIndex
	segment, request := c.cursor.Segments[index], schema.Request{Operation: schema.ListEvents, Cursor: c.cursor.Positions[index], Filter: schema.NewListFilter()}
	request.Limit, request.Filter.Slots, c.isBusy = DrawElement(c.Random, 1, 3, 100), segment.Slots, true
	c.callGroup(segment.Group, request, func(response schema.Response) {
		if c.isBusy = false; response.Code == schema.CursorInvalidated && c.Layout.Groups[segment.Group].State == layout.DeletedGroup {
			c.Counters["cursors beyond the retention"]++
			c.restart()
			onDone(false)
			return
		}
		RequireEqual("the code of a page of the feed", response.Code, schema.OK)
		page := MustDecode(schema.DecodePage(response.Body))
		c.events, c.cursor.Positions[index], c.cursor.GroupIndex = append(c.events, page.Items...), page.Cursor, (index+1)%len(c.cursor.Segments)
		isRetired := bytes.Equal(page.Cursor, schema.FeedEnd)
		if isRetired {
			c.Counters["cursors that left a retired group"]++
		}
		onDone(!page.HasMore && !isRetired)
	})
}

// continueConsumer stands for readFeed in a run with resizes.
func (w *workload) continueConsumer(onDone func()) {
	if c := DrawElement(w.Random, w.consumers...); c.isBusy {
		onDone()
	} else {
		c.readPage(func(bool) { onDone() })
	}
}

// checkConsumers requires that each has had every event of its partition once, and each customer's in the order of the final feed.
func (w *workload) checkConsumers() {
	for _, c := range w.consumers {
		fresh := w.newConsumer(c.slots)
		expected, actual := fresh.readToEnd(), c.readToEnd()
		if !maps.EqualFunc(actual, expected, slices.Equal) {
			Failf("wrong answer: a consumer of the slots %v has had the events %x, expected %x", c.slots, actual, expected)
		}
	}
}

func (c *consumer) readToEnd() (eventsBySlot map[layout.Slot][]string) {
	for endCount := 0; endCount < len(c.cursor.Segments); {
		c.RunUntil("a page of the feed", func() bool { return !c.isBusy })
		c.readPage(func(isAtEnd bool) {
			if endCount++; !isAtEnd {
				endCount = 0
			}
		})
		c.RunUntil("a page of the feed", func() bool { return !c.isBusy })
	}
	eventsBySlot = map[layout.Slot][]string{}
	for _, encoded := range c.events {
		event := MustDecode(schema.DecodeEvent(encoded))
		slot := event.Order.GetOrderID().Slot
		eventsBySlot[slot] = append(eventsBySlot[slot], string(encoded))
	}
	return eventsBySlot
}
