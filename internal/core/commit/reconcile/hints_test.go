package reconcile

import (
	"strconv"
	"testing"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func (g *testGate) restoreWithHints() *testGate {
	restored := g.restoreGate()
	if err := restored.RestoreHints(g.appliedIndex, g.EncodeHints()); err != nil {
		g.t.Fatal(err)
	}
	return restored
}

func TestHintsRestoreTheIndexOfEverySubject(t *testing.T) {
	for name, prepare := range map[string]func(g *testGate){
		"witnessed and later writes": func(g *testGate) {
			g.applyEntry(1, 2)
			g.applyEntry(2, 3)
			g.applyEntry()
			g.ObserveWitnessed(startTime, 11)
		},
		"an unlisted write": func(g *testGate) {
			g.AddUnlistedWrite(2)
			g.applyEntry()
		},
		"an overflow": func(g *testGate) {
			for range maxSubjectCount {
				g.applyEntry(1)
			}
			g.applyEntry(5, 4)
		},
		"a checkpoint without hints": func(g *testGate) {
			g.applyEntry(1)
			reader := codec.NewReader(g.AppendState(nil))
			g.ReadState(&reader)
			g.applyEntry(2)
		},
	} {
		original := newTestGate(t)
		prepare(original)
		restored := original.restoreWithHints()
		for _, g := range []*testGate{original, restored} {
			g.AddUnlistedWrite(7) // It is in the first entry after the checkpoint.
			g.applyEntry()
		}
		for subject := range uint64(9) {
			if actual, expected := restored.FindWrite(subject), original.FindWrite(subject); actual != expected {
				t.Errorf("%s: subject %d waits for index %d, expected %d", name, subject, actual, expected)
			}
		}
		if actual, expected := restored.FindListedWrite(), original.FindListedWrite(); actual != expected {
			t.Errorf("%s: a list waits for index %d, expected %d", name, actual, expected)
		}
	}
}

// The subjects of SKUs are hashes, so the lowest of a few is below nearly all others.
func TestOverflowOfHashedSubjectsDelaysWitnessedOneAsExpected(t *testing.T) {
	g := newTestGate(t)
	for i := range maxSubjectCount + 100 {
		g.applyEntry(xxh3.HashString(strconv.Itoa(i)))
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, g.FindWrite(xxh3.HashString("unchanged")) != 0, "the read of an unchanged SKU waits")
}
