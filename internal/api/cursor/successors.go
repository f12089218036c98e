package cursor

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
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

// MergeSegments joins the neighbors that have the same group and position, so that a cursor shrinks with the number of groups.
func (c *Cursor) MergeSegments() {
	merged := Cursor{CutoverHash: c.CutoverHash}
	for i, segment := range c.Segments {
		if last := len(merged.Segments) - 1; last >= 0 && merged.Segments[last].Group == segment.Group && bytes.Equal(merged.Positions[last], c.Positions[i]) {
			merged.Segments[last].Slots.End = segment.Slots.End
		} else {
			merged.Segments, merged.Positions = append(merged.Segments, segment), append(merged.Positions, c.Positions[i])
		}
		if i == c.GroupIndex {
			merged.GroupIndex = len(merged.Segments) - 1
		}
	}
	*c = merged
}

// ComputeCutoverHash identifies the cutovers that have created the groups of c, and is 0 without any. A resize that is repeated
// after a return to older disks has the same group IDs, and a position before a group's first own event has no other evidence.
func (c *Cursor) ComputeCutoverHash(l *layout.Layout) (hash uint32) {
	for _, segment := range c.Segments {
		if id := l.Groups[segment.Group].Cutover.ID; id != 0 {
			hash = crc32.Update(hash, checksumTable, binary.BigEndian.AppendUint64(nil, id)) | 1
		}
	}
	return hash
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
