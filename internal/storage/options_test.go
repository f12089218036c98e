package storage

import (
	"bytes"
	"testing"

	"heathmoor.example/checkoutdb/internal/state"
)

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
