package cursor

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestCursorLeavesRetiredGroupOnlyAtItsStartOrEnd(t *testing.T) {
	l := layout.New([]layout.Group{
		{ID: 0, State: layout.RetiredGroup, EndSlot: layout.SlotCount},
		{ID: 1, Step: 1, Cutover: layout.Cutover{ID: 1}, EndSlot: 25},
		{ID: 2, Step: 1, Cutover: layout.Cutover{ID: 1}, FirstSlot: 25, EndSlot: layout.SlotCount},
	}, 0)
	c := Cursor{
		GroupIndex: 2, Positions: [][]byte{[]byte("middle"), schema.FeedEnd, nil},
		Segments: []Segment{newSegment(10, 20, 0), newSegment(20, 30, 0), newSegment(30, 40, 0)},
	}
	c.FollowSuccessors(l)
	segments := []Segment{newSegment(10, 20, 0), newSegment(20, 25, 1), newSegment(25, 30, 2), newSegment(30, 40, 2)}
	positions := [][]byte{[]byte("middle"), schema.FeedAfterImport, schema.FeedAfterImport, nil}
	if c.GroupIndex != 3 || !slices.Equal(c.Segments, segments) || !slices.EqualFunc(c.Positions, positions, bytes.Equal) {
		t.Errorf("the cursor is %v, expected the index 3, the segments %v and the positions %v", c, segments, positions)
	}
}

func TestResizeInvalidatesCursorOfWholeDatabase(t *testing.T) {
	resized := testList
	resized.StepNumber = 2
	if _, err := resized.Parse(testList.Append(nil, testCursor)); !errors.Is(err, ErrOtherGroups) {
		t.Errorf("the error is %v, expected ErrOtherGroups", err)
	}
	if actual, err := resized.Parse(resized.Append(nil, testCursor)); err != nil || !areEqual(actual, testCursor) {
		t.Errorf("expected %v, got %v and error %v", testCursor, actual, err)
	}
}
