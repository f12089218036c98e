package participant

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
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
