package cursor

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// FollowSuccessors replaces each segment of a feed's cursor whose group has no further event for it by that group's successors.
// A segment that is at the end of a retired group continues after the events that they have imported, and one that is at its
// start reads those too. So each event appears once, and a customer's in their order. Its groups must be among those of l.
func (c *Cursor) FollowSuccessors(l *layout.Layout) {
	for i := 0; i < len(c.Segments); {
		segment, isAtEnd := c.Segments[i], bytes.Equal(c.Positions[i], schema.FeedEnd)
		if l.Groups[segment.Group].State < layout.RetiredGroup || !isAtEnd && len(c.Positions[i]) > 0 {
			i++
			continue
		}
		var position []byte
		if isAtEnd {
			position = schema.FeedAfterImport
		}
		successors := ListSegments(l.ListSuccessors(segment.Group), segment.Slots)
		c.Segments = slices.Concat(c.Segments[:i], successors, c.Segments[i+1:])
		c.Positions = slices.Concat(c.Positions[:i], slices.Repeat([][]byte{position}, len(successors)), c.Positions[i+1:])
		if c.GroupIndex > i {
			c.GroupIndex += len(successors) - 1
		}
	}
}

// ListSegments returns the parts of slots that each of groups has.
func ListSegments(groups []*layout.Group, slots schema.SlotRange) (segments []Segment) {
	for _, group := range groups {
		if common, isEmpty := slots.Intersect(schema.SlotRange{First: group.FirstSlot, End: group.EndSlot}); !isEmpty {
			segments = append(segments, Segment{Slots: common, Group: group.ID})
		}
	}
	return segments
}
