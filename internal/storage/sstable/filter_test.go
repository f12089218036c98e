package sstable

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestFilterHasNoFalseNegativeAndFewFalsePositives(t *testing.T) {
	const keyCount, maxFalsePositiveCount = 5 * partitionKeyCount, 5 * partitionKeyCount / 500
	random, entries := rand.New(rand.NewPCG(1, 2)), make([]Entry, keyCount)
	for i := range entries {
		entries[i] = Entry{random.Uint64(), uint64(i)}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Hash, b.Hash) })
	disk := vfs.NewMem()
	output, err := CreateOutput(disk, "file", false, nil)
	if err != nil {
		t.Fatal(err)
	}
	writer := NewWriter(output, state.KeyIndex, Dictionary{"middle"})
	addError := writer.AddEntries(entries)
	descriptor, finishError := writer.Finish()
	file, err := Open(NewHandleCache(disk, 1), "file", descriptor, func() { t.Error("the file is damaged") })
	if err := errors.Join(addError, finishError, output.Close(), err); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var cursor Cursor
	for _, location := range []string{"disk", "memory"} {
		if location == "memory" && file.LoadFilter() != nil {
			t.Fatal(file.GetDamage())
		}
		falsePositiveCount := 0
		for _, entry := range entries {
			if mayContain, _ := cursor.MayContainHash(file, entry.Hash); !mayContain {
				t.Fatalf("%s: the filter lacks hash %x", location, entry.Hash)
			}
			if mayContain, _ := cursor.MayContainHash(file, random.Uint64()); mayContain {
				falsePositiveCount++
			}
		}
		t.Logf("%s: %d false positives in %d lookups", location, falsePositiveCount, keyCount)
		if falsePositiveCount > maxFalsePositiveCount {
			t.Errorf("%s: expected at most %d false positives", location, maxFalsePositiveCount)
		}
	}
}
