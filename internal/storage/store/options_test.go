package store

import (
	"bytes"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestMemoryPercentScalesBudgets(t *testing.T) {
	for _, groupCount := range []int{1, 4} {
		listSizes := func(memoryPercent int) []int {
			directory, err := OpenDirectory(Options{Directory: t.TempDir(), GroupCount: groupCount, MemoryPercent: memoryPercent})
			requireNoError(t, err)
			defer func() { requireNoError(t, directory.Close()) }()
			b := directory.budget
			return []int{b.bufferSize, b.rowCacheSize, b.rowIndexSize, b.filterSize, int(directory.blockCache.MaxSize())}
		}
		defaultSizes := listSizes(0)
		for i, size := range listSizes(25) {
			if size == 0 || size != defaultSizes[i]/4 {
				t.Errorf("budget %d for %d groups is %d bytes at 25%%, expected a quarter of %d", i, groupCount, size, defaultSizes[i])
			}
		}
	}
}

func TestImmediateSuccessorIsNextPrefix(t *testing.T) {
	for _, test := range []struct {
		table, expectedTable state.Table
		key, expectedKey     string
	}{
		{state.Rows, state.Rows, "12345678", "12345678\x00"},
		{state.KeyIndex, state.KeyIndex, "1234567", "1234567\x00"},
		{state.KeyIndex, state.KeyIndex, "12345678", "12345679"},
		{state.KeyIndex, state.KeyIndex, "123456\xff\xff", "123457"},
		{state.KeyIndex, state.KeyIndex + 1, "\xff\xff\xff\xff\xff\xff\xff\xff", ""},
	} {
		prefix, expected := append([]byte{byte(test.table)}, test.key...), append([]byte{byte(test.expectedTable)}, test.expectedKey...)
		actual := comparer.ImmediateSuccessor([]byte{0xff}, prefix)[1:]
		if !bytes.Equal(actual, expected) || comparer.Split(actual) != len(actual) {
			t.Errorf("ImmediateSuccessor(%x) = %x with a prefix of %d bytes, expected the prefix %x", prefix, actual, comparer.Split(actual), expected)
		}
	}
}
