package participant

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// loadCheckingStore fails the test on a GetRow that no LoadRows has announced.
type loadCheckingStore struct {
	*state.MemoryStore
	t      *testing.T
	loaded map[string]bool
}

func (s *loadCheckingStore) LoadRows(keys [][]byte) {
	for _, key := range keys {
		s.loaded[string(key)] = true
	}
}

func (s *loadCheckingStore) GetRow(key []byte, hint *state.RowHint) (value []byte, isFound bool) {
	if !s.loaded[string(key)] {
		s.t.Fatalf("row %q was read without LoadRows", key)
	}
	return s.MemoryStore.GetRow(key, hint)
}

func newLoadCheckingParticipant(t *testing.T, metadata []byte) *Participant {
	l := layout.New([]layout.Group{{Kind: layout.Payment, EndSlot: layout.SlotCount}}, 1)
	p := New(l, &l.Groups[0], &loadCheckingStore{state.NewMemoryStore(), t, map[string]bool{}}, message.Outbox{}, nil)
	if err := p.Restore(metadata); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestPreparesLoadTheRowsOfTheirCommitsAndSurviveRestore(t *testing.T) {
	const batchSize = maxChunkItemCount + 1
	var batches [][]byte
	for number := range uint64(2) {
		batch := commit.Header{Term: 1, Number: number + 1}.NewPayload(message.StreamBatch, 0)
		for sequence := number * batchSize; sequence < (number+1)*batchSize; sequence++ {
			prepare := commit.Prepare{Sequence: sequence, Changes: []commit.Change{{Kind: commit.Supply, Name: fmt.Append(nil, sequence), Amount: 1}}}
			batch = commit.AppendDecision(batch, schema.AttemptID{}, false)
			batch = codec.AppendBytes(append(batch, byte(commit.PrepareItem)), prepare.Append(nil))
		}
		batches = append(batches, batch)
	}
	p := newLoadCheckingParticipant(t, nil)
	p.PrefetchCommands(append([][]byte{{byte(message.Requests)}}, batches...))
	for _, batch := range batches {
		p.Apply(time.Time{}, batch)
	}
	restored := newLoadCheckingParticipant(t, p.EncodeMetadata())
	if count, _ := restored.CountInDoubt(); count != 2*batchSize || !bytes.Equal(restored.EncodeMetadata(), p.EncodeMetadata()) {
		t.Fatalf("Restore gave %d reservations or other metadata, expected the same %d", count, 2*batchSize)
	}
	commits := commit.Header{Term: 1, Number: 3}.NewPayload(message.StreamBatch, 0)
	for sequence := range uint64(2 * batchSize) {
		commits = commit.AppendDecision(commits, schema.AttemptID{Term: 1, Sequence: sequence}, true)
	}
	p.Apply(time.Time{}, commits)
	if count, _ := p.CountInDoubt(); count != 0 {
		t.Errorf("%d prepares remain after their commits", count)
	}
}

func (s *loadCheckingStore) CacheRow(key []byte, hint *state.RowHint, value []byte) {
	if s.loaded[string(key)] {
		s.t.Errorf("row %q was loaded although its value is in the log", key)
	}
	s.loaded[string(key)] = true
	s.MemoryStore.CacheRow(key, hint, value)
}

func TestFollowerLoadsOnlyTheAccountsThatAreLoggedWithoutValue(t *testing.T) {
	p := newLoadCheckingParticipant(t, nil)
	var prepares, commits, rows []byte
	for sequence, name := range []string{"known", "unknown"} {
		account := schema.Row{Name: []byte(name), Quantity: 10}
		p.storeRow(&account, new(state.NewRowHint(account.Name)))
		prepare := commit.Prepare{Sequence: uint64(sequence), Changes: []commit.Change{{Kind: commit.Purchase, Name: account.Name, Amount: 3}}}
		prepares = codec.AppendBytes(append(prepares, byte(commit.PrepareItem)), prepare.Append(nil))
		row := loggedRow{attempt: schema.AttemptID{Term: 1, Sequence: prepare.Sequence}, name: account.Name}
		if name == "known" {
			row.value = p.encodeValue(&account)
		}
		rows, commits = row.append(rows), commit.AppendDecision(commits, row.attempt, true)
	}
	// The third batch repeats the commits, with a value that is out of date.
	for i, batch := range []struct{ rows, items []byte }{{nil, prepares}, {rows, commits}, {rows, commits}} {
		header := commit.Header{Term: 1, Number: uint64(i + 1)}.NewPayload(message.StreamBatch, 0)
		encoded := slices.Concat(codec.AppendBytes([]byte{command.BatchWithRows}, batch.rows), header, batch.items)
		p.PrefetchCommands([][]byte{encoded})
		p.Apply(time.Time{}, encoded)
	}
	for _, name := range []string{"known", "unknown"} {
		account := schema.Row{Name: []byte(name)}
		p.loadRow(&account, new(state.NewRowHint(account.Name)))
		if account.Quantity != 7 {
			t.Errorf("account %s has the balance %d, expected 7", name, account.Quantity)
		}
	}
}
