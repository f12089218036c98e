package participant

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestMetadataOfVersion2BoundsLastAttemptByItsTerm(t *testing.T) {
	const term = 7
	metadata := new(schema.MaintenanceState).Append(append(codec.AppendUint(nil, versionBase+2), 0))
	metadata = append(schema.Barrier{}.Append(reconcile.CommitDigest{Count: 1}.Append(append(metadata, 0, term, 3))), 0)
	l := layout.New([]layout.Group{{Kind: layout.Payment, EndSlot: layout.SlotCount}}, 1)
	p := New(l, &l.Groups[0], state.NewMemoryStore(), message.Outbox{}, nil)
	if err := p.Restore(metadata); err != nil {
		t.Fatal(err)
	}
	if actual, expected := p.prepares.peekSource(0).lastUnrecordedTransfer, (schema.AttemptID{Term: term, Sequence: commit.UnknownSequence}); actual != expected {
		t.Errorf("lastUnrecordedTransfer is %v, expected %v", actual, expected)
	}
}
