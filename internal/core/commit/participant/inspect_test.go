package participant

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// The first three releases prepared a transfer without its request.
func TestInspectDescribesTransferWithoutRequest(t *testing.T) {
	for kind, expected := range map[commit.ChangeKind]schema.Operation{commit.Supply: schema.Deposit, commit.Withdraw: schema.Withdrawal} {
		_, streams := followPrepare(t, state.NewMemoryStore(), commit.Change{Kind: kind, Name: []byte("a"), Amount: 2}).Inspect()
		var request schema.Request
		if transfers := streams[0].KeylessTransfers; len(transfers) != 1 || request.Decode(transfers[0].Request) != nil {
			t.Fatalf("kind %d: the transfers are %+v, expected a valid one", kind, transfers)
		}
		if request.Operation != expected || string(request.Owner) != "a" || request.Amount != 2 {
			t.Errorf("kind %d: the request is %+v, expected operation %d of 2 for a", kind, request, expected)
		}
	}
}
