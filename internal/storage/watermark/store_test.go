package watermark

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

var servedMark = HighWaterMark{Incarnation: LogIncarnation{1}, Last: Position{Sequence: 7, Checksum: 8}, FirstNeeded: 2}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireMark expects no mark if expected is the zero value.
func requireMark(t *testing.T, store *Store, incarnation LogIncarnation, expected HighWaterMark, expectsProof bool) {
	t.Helper()
	mark, canProve, err := store.SelectMark(incarnation)
	requireNoError(t, err)
	if (mark == nil) != (expected == HighWaterMark{}) || mark != nil && *mark != expected || canProve != expectsProof {
		t.Fatalf("SelectMark returned %+v with canProve %t, expected %+v with %t", mark, canProve, expected, expectsProof)
	}
}

func TestEvidenceLastsUntilAnotherIncarnationHasServed(t *testing.T) {
	store, other := NewMemoryStore(), LogIncarnation{2}
	requireNoError(t, store.SaveMark(servedMark))
	requireMark(t, store, other, servedMark, true)
	for _, incarnation := range []LogIncarnation{{3}, other} {
		requireNoError(t, store.AnnounceIncarnation(incarnation))
		requireMark(t, store, servedMark.Incarnation, servedMark, false)
		requireMark(t, store, incarnation, HighWaterMark{Incarnation: incarnation, IsProvisional: true}, true)
	}
	later := HighWaterMark{Incarnation: other, Last: Position{Sequence: 1}}
	requireNoError(t, store.SaveMark(later))
	requireMark(t, store, servedMark.Incarnation, later, true)
	requireNoError(t, store.Revoke())
	requireMark(t, store, other, later, false)
}

func TestCorruptOrShortMarkIsIgnored(t *testing.T) {
	for index := range markSize {
		corrupt := servedMark.append(nil)
		corrupt[index] ^= 2
		for _, data := range [][]byte{corrupt, servedMark.append(nil)[:index]} {
			if mark := decodeMark(data); mark != nil {
				t.Errorf("decodeMark(%x) returned %+v, expected nil", data, mark)
			}
		}
	}
}

func TestDiskEpochsBelongToOneIncarnationAndGroup(t *testing.T) {
	store, saved := NewMemoryStore(), DiskEpochs{1, 2, 3}
	requireNoError(t, store.SaveDiskEpochs(LogIncarnation{1}, 4, saved))
	for _, test := range []struct {
		incarnation LogIncarnation
		group       layout.GroupID
		expected    DiskEpochs
	}{{LogIncarnation{1}, 4, saved}, {LogIncarnation{2}, 4, DiskEpochs{}}, {LogIncarnation{1}, 5, DiskEpochs{}}} {
		if epochs, err := store.LoadDiskEpochs(test.incarnation, test.group); err != nil || epochs != test.expected {
			t.Errorf("LoadDiskEpochs returned %v and %v for %+v", epochs, err, test)
		}
	}
}
