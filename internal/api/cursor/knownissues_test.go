package cursor

import (
	"errors"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func TestListCannotContinueAfterCutoverAsExpected(t *testing.T) {
	resized := testList
	resized.StepNumber++
	_, err := resized.Parse(testList.Append(nil, testCursor))
	if err != nil && !errors.Is(err, ErrOtherGroups) {
		t.Fatalf("the error is %v, expected ErrOtherGroups or none", err)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, err != nil, "a cursor from before the cutover gets the error %q", err)
}
