package participant

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestMetadataOfVersion2BoundsLastAttemptByItsTerm(t *testing.T) {
	const term = 7
	metadata := new(schema.MaintenanceState).Append(append(codec.AppendUint(nil, versionBase+2), 0))
	metadata = append(schema.Barrier{}.Append(commit.Tally{Count: 1}.Append(append(metadata, 0, term, 3))), 0)
	l := layout.New([]layout.Group{{Kind: layout.Payment, EndSlot: layout.SlotCount}}, 1)
	p := New(l, &l.Groups[0], state.NewMemoryStore(), message.Outbox{}, nil)
	if err := p.Restore(metadata); err != nil {
		t.Fatal(err)
	}
	s := p.escrow.peekSource(0)
	if expected := (schema.AttemptID{Term: term, Sequence: commit.UnknownSequence}); s.lastAttempt != expected {
		t.Errorf("lastAttempt is %v, expected %v", s.lastAttempt, expected)
	}
	replayed := schema.AttemptID{Term: term, Sequence: 5}
	if p.escrow.addPending(s, replayed, nil); s.lastAttempt != replayed {
		t.Errorf("lastAttempt is %v after a prepare, expected %v", s.lastAttempt, replayed)
	}
}
