package cursor

import (
	"errors"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func newSegment(first, end layout.Slot, group layout.GroupID) Segment {
	return Segment{schema.SlotRange{First: first, End: end}, group}
}

func newFeedList(segments ...Segment) List {
	return List{Name: testList.Name, GroupCount: len(segments), PositionCount: len(segments), Segments: segments}
}

func TestFeedCursorKeepsItsSegmentsWhenGroupsChange(t *testing.T) {
	before, after := newFeedList(newSegment(10, 20, 0), newSegment(20, 25, 1), newSegment(25, 30, 2)), newFeedList(newSegment(10, 30, 700))
	issued := testCursor
	issued.Segments = before.Segments
	if actual, err := after.Parse(before.Append(nil, issued)); err != nil || !areEqual(actual, issued) || !slices.Equal(actual.Segments, issued.Segments) {
		t.Errorf("expected %v, got %v and error %v", issued, actual, err)
	}
	if actual, err := before.Parse(testList.Append(nil, testCursor)); err != nil || !areEqual(actual, issued) || !slices.Equal(actual.Segments, issued.Segments) {
		t.Errorf("a cursor of version 2: expected %v, got %v and error %v", issued, actual, err)
	}
	for _, other := range []List{testList, newFeedList(newSegment(10, 29, 0)), newFeedList(newSegment(10, 31, 0)), newFeedList(newSegment(20, 30, 0))} {
		if _, err := other.Parse(before.Append(nil, issued)); !errors.Is(err, ErrInvalid) {
			t.Errorf("a list with the segments %v returned the error %v, expected ErrInvalid", other.Segments, err)
		}
	}
}
