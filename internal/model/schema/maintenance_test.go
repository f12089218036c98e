package schema

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// The second release's restore reads only these fields, and starts in any cluster whose groups seem empty.
func TestGroupStateStartsWithFieldsOfSecondRelease(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		state := GroupState{PendingCount: 1, CommitCount: 2, IsEmpty: isEmpty, HistoryPoint: []byte("point")}
		reader := codec.NewReader(state.Append(nil))
		ReadMaintenanceState(&reader)
		if reader.ReadUint() != 1 || reader.ReadUint() != 2 || reader.ReadBool() != isEmpty {
			t.Errorf("the encoding of %+v does not start with its counts and IsEmpty", state)
		}
	}
}
