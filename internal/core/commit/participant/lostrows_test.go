package participant

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// damagedStore gives up on every fallible read, and has its rows as of laterIndex.
type damagedStore struct {
	*state.MemoryStore
	laterIndex    uint64
	defersChanges bool
}

func (*damagedStore) TryGetRow([]byte, *state.RowHint) ([]byte, bool, bool) { return nil, false, true }
func (*damagedStore) TryRead(func(state.Reader)) bool                       { return true }
func (s *damagedStore) IsLaterRow([]byte) bool                              { return s.laterIndex > 0 }
func (s *damagedStore) GetLaterRowIndex() uint64                            { return s.laterIndex }

func (s *damagedStore) GetRowOrLater(_ state.Table, key []byte, hint *state.RowHint, _ bool) (value []byte, isFound, isLost bool) {
	if s.defersChanges {
		return nil, false, true
	}
	value, isFound = s.GetRow(key, hint)
	return value, isFound, false
}

// DeferChange applies change at once, to the row that the participant could not read.
func (s *damagedStore) DeferChange(table state.Table, key, change []byte) {
	value, exists := s.Get(table, key)
	if value, exists = ApplyDeferredChange(value, exists, change); exists {
		s.Put(table, key, value)
	}
}

// followPrepare returns a follower with a balance of 5 in the account that change names, and a prepare of change.
func followPrepare(t *testing.T, store state.Store, change commit.Change) *Participant {
	l := layout.New([]layout.Group{{Kind: layout.Payment, EndSlot: layout.SlotCount}}, 1)
	p := New(l, &l.Groups[0], store, message.Outbox{}, nil)
	if err := p.Restore(nil); err != nil {
		t.Fatal(err)
	}
	p.storeRow(&schema.Row{Name: change.Name, Quantity: 5}, new(state.NewRowHint(change.Name)))
	batch := append(commit.Header{Term: 1, Number: commit.OpeningNumber}.NewPayload(message.StreamBatch, 0), byte(commit.PrepareItem))
	p.Apply(time.Time{}, codec.AppendBytes(batch, (&commit.Prepare{Changes: []commit.Change{change}}).Append(nil)))
	return p
}

func TestNewLeaderRefusesLostRowButCommitsInheritedPrepare(t *testing.T) {
	name := []byte("a")
	for kind, expected := range map[commit.ChangeKind]int64{commit.Withdraw: 3, commit.Supply: 7, commit.Create: 5} {
		p := followPrepare(t, &damagedStore{MemoryStore: state.NewMemoryStore()}, commit.Change{Kind: kind, Name: name, Amount: 2})
		p.reservePending()
		s, readCode := p.prepares.peekSource(0), schema.OK
		pending := s.listPending()[0]
		p.readRow(name, func(response schema.Response) { readCode = response.Code })
		if vote := p.book.Vote(pending.reservation, &p.mustDecode(pending).Prepare, p.rules); vote.Verdict != commit.Contended || vote.IsShortage || readCode != schema.Unavailable {
			t.Fatalf("kind %d: the vote is %+v, and a read gave %v; expected both to be refused", kind, vote, readCode)
		}
		p.commitReservation(0, s, pending.id)
		stored := schema.Row{Name: name}
		if p.loadRow(&stored, new(state.NewRowHint(name))); stored.Quantity != expected {
			t.Errorf("kind %d: the balance is %d, expected %d", kind, stored.Quantity, expected)
		}
	}
}

func TestLaterRowAffectsNoCheckAndNoBackup(t *testing.T) {
	store := &damagedStore{MemoryStore: state.NewMemoryStore(), laterIndex: 9}
	p := followPrepare(t, store, commit.Change{Kind: commit.Withdraw, Name: []byte("a"), Amount: 6})
	s := p.prepares.peekSource(0)
	p.applyBarrier(s, schema.Barrier{Epoch: 1})
	batch := append(commit.Header{Term: 1, Number: commit.OpeningNumber + 1}.NewPayload(message.StreamBatch, 0), byte(commit.CommitItem))
	p.Apply(time.Time{}, s.listPending()[0].id.Append(batch)) // The stored balance already lacks the amount.
	if p.FinishEntry(store.laterIndex); p.saved.values != nil {
		t.Fatalf("the backup has the values %q", p.saved.values)
	}
}
