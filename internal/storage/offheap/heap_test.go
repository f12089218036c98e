package offheap

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestCollapserVisitsEachPageOnceWhileItIsResident(t *testing.T) {
	mapping := AllocateSlice[byte](5 * HugePageSize)
	defer FreeSlice(mapping)
	memory := getHugePages(mapping)[:4*HugePageSize]
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // A kernel that refuses it has no huge pages.
	fill := func(start, size int) { copy(memory[start:], bytes.Repeat([]byte{1}, size)) }
	var collapser HeapCollapser
	expectVisits := func(maxCount int, expected ...int) {
		t.Helper()
		var indexes []int
		collapser.visitNewPages(getRange(memory), func(page uintptr) bool {
			collapsePage(page)
			indexes = append(indexes, int(page-getRange(memory).start)/HugePageSize)
			return len(indexes) < maxCount
		})
		if !slices.Equal(indexes, expected) {
			t.Fatalf("visited the pages %v, expected %v", indexes, expected)
		}
	}
	fill(0, 3*HugePageSize+HugePageSize/2)
	expectVisits(2, 0, 1)
	expectVisits(2, 2)
	DiscardPages(memory[:HugePageSize])
	expectVisits(2)
	fill(0, HugePageSize)
	expectVisits(2, 0)
	if count, expected := bytes.Count(memory, []byte{1}), 3*HugePageSize+HugePageSize/2; count != expected {
		t.Errorf("%d bytes have kept their value, expected %d", count, expected)
	}
}
