package state

import (
	"slices"
	"testing"
)

func TestMemoryStoreKeepsOnlyDurableCheckpoint(t *testing.T) {
	store := NewMemoryStore()
	store.BufferSize = 2
	store.Put(Rows, []byte("a"), []byte("1"))
	if !store.NeedsCheckpoint() {
		t.Fatal("NeedsCheckpoint is false with a full buffer")
	}
	store.SaveCheckpoint(Checkpoint{Index: 1})
	store.Put(Rows, []byte("a"), []byte("2"))
	store.SaveCheckpoint(Checkpoint{Index: 2})
	clone, destination := store.Clone(), NewMemoryStore()
	destination.InstallSnapshot(store.CreateSnapshot())
	store.Crash()
	for _, s := range []*MemoryStore{store, destination} {
		if value, _ := s.Get(Rows, []byte("a")); string(value) != "1" || s.GetCheckpoint().Index != 1 || s.IsSaving() {
			t.Fatalf("value %q at checkpoint %d, expected 1 at 1", value, s.GetCheckpoint().Index)
		}
	}
	clone.CompleteCheckpoint()
	clone.Crash()
	if value, _ := clone.Get(Rows, []byte("a")); string(value) != "2" || clone.GetCheckpoint().Index != 2 {
		t.Fatalf("the clone has value %q at checkpoint %d, expected 2 at 2", value, clone.GetCheckpoint().Index)
	}
}

func TestMemoryStoreScanHash(t *testing.T) {
	store := NewMemoryStore()
	for _, key := range []string{"hash0001c", "hash0002a", "hash0001a", "hash0001b"} {
		store.Put(CustomerIndex, []byte(key), nil)
	}
	var keys []string
	store.ScanHash(CustomerIndex, []byte("hash0001b"), func(key []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	if expected := []string{"hash0001b", "hash0001c"}; !slices.Equal(keys, expected) {
		t.Fatalf("keys %v, expected %v", keys, expected)
	}
}
