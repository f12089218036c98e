package memtable

import (
	"bytes"
	"slices"
	"sort"
)

const maxLeafSize = 512

// keyOrder is a B-tree of two levels over row numbers, by ascending key and then by descending number.
type keyOrder struct {
	// view has the rows in leaves, whose number is rowCount.
	view     View
	rowCount int
	leaves   [][]uint32
}

// search returns the position of the first row whose key is at least key, or the end of the last leaf.
func (o *keyOrder) search(key []byte) (leafIndex, rowIndex int) {
	isAtLeastKey := func(number uint32) bool { return bytes.Compare(o.view.getKey(number), key) >= 0 }
	isInOrBeforeLeaf := func(i int) bool { return isAtLeastKey(o.leaves[i][len(o.leaves[i])-1]) }
	leafIndex = len(o.leaves) - 1
	if leafIndex > 0 && isInOrBeforeLeaf(leafIndex-1) {
		leafIndex = sort.Search(leafIndex-1, isInOrBeforeLeaf)
	}
	leaf := o.leaves[leafIndex]
	if !isInOrBeforeLeaf(leafIndex) {
		return leafIndex, len(leaf)
	}
	return leafIndex, sort.Search(len(leaf)-1, func(i int) bool { return isAtLeastKey(leaf[i]) })
}

func (o *keyOrder) insertRow(number uint32) {
	if o.leaves == nil {
		o.leaves = [][]uint32{{number}}
		return
	}
	leafIndex, rowIndex := o.search(o.view.getKey(number))
	leaf := slices.Insert(o.leaves[leafIndex], rowIndex, number)
	if len(leaf) == maxLeafSize {
		o.leaves = slices.Insert(o.leaves, leafIndex+1, append(make([]uint32, 0, maxLeafSize), leaf[maxLeafSize/2:]...))
		leaf = leaf[:maxLeafSize/2]
	}
	o.leaves[leafIndex] = leaf
}

// CountUnorderedRows returns the number of rows that a scan must first insert.
func (v *View) CountUnorderedRows() int {
	v.table.mutex.Lock()
	defer v.table.mutex.Unlock()
	return max(v.CountRows()-v.table.order.rowCount, 0)
}

// lockOrder locks the mutex, once the order has all rows of the view.
func (v *View) lockOrder() *keyOrder {
	o := &v.table.order
	for {
		v.table.mutex.Lock()
		if o.rowCount >= len(v.offsets) {
			return o
		}
		if len(o.view.offsets) < len(v.offsets) {
			o.view = *v
		}
		for end := min(len(v.offsets), o.rowCount+maxCatchUpCount); o.rowCount < end; o.rowCount++ {
			o.insertRow(uint32(o.rowCount))
		}
		v.table.mutex.Unlock()
	}
}

// listOffsets fills the capacity of offsets with the rows that are not hidden, from the key start upward.
func (v *View) listOffsets(offsets []uint32, start []byte) []uint32 {
	o := v.lockOrder()
	defer v.table.mutex.Unlock()
	leafIndex, rowIndex := o.search(start)
	for _, leaf := range o.leaves[leafIndex:] {
		for _, number := range leaf[rowIndex:] {
			if int(number) >= len(v.offsets) || len(offsets) > 0 && bytes.Equal(v.getKey(number), v.getKeyAt(offsets[len(offsets)-1])) {
				continue
			}
			offsets = append(offsets, v.offsets[number])
			if len(offsets) == cap(offsets) {
				return offsets
			}
		}
		rowIndex = 0
	}
	return offsets
}
