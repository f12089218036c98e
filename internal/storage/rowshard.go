package storage

import "unsafe"

const (
	// A slot has 8 bits of the hash above a record's offset plus one. It is zero when empty.
	rowOffsetBits = 24
	rowOffsetMask = 1<<rowOffsetBits - 1
	slotsPerPage  = pageSize / 4
	// endOfPage is the byte after a page's last record.
	endOfPage = 0x7f
)

// rowShard is a hash table with linear probing, at a load factor between 0.55 and 0.83. No record spans two pages.
type rowShard struct {
	recordPages, slotPages []*page
	// recordsEnd is the offset after the last record.
	recordsEnd, slotCount, rowCount uint
}

func (s *rowShard) getSize() int { return int(s.recordsEnd + 4*s.slotCount) }

// isFull reports whether the next record's offset may not fit in a slot.
func (s *rowShard) isFull() bool { return s.recordsEnd >= rowOffsetMask-pageSize }

// getRecord returns the rest of a page, from the record on.
func (s *rowShard) getRecord(offset uint) []byte {
	return unsafe.Slice((*byte)(getAddress(s.recordPages, offset)), pageSize-offset%pageSize)
}

func (s *rowShard) appendRecord(pool *pagePool, record []byte) (offset uint) {
	if capacity := uint(len(s.recordPages)) * pageSize; s.recordsEnd+uint(len(record)) >= capacity {
		s.recordPages, s.recordsEnd = append(s.recordPages, pool.allocatePage()), capacity
	}
	offset = s.recordsEnd
	s.recordsEnd += uint(copy(s.getRecord(offset), record))
	s.getRecord(s.recordsEnd)[0] = endOfPage
	return offset
}

func (s *rowShard) getSlot(index uint) *uint32 { return (*uint32)(getAddress(s.slotPages, 4*index)) }

func (s *rowShard) getFirstIndex(hash uint64) uint {
	return uint(hash >> 32 * uint64(s.slotCount) >> 32)
}

func getRowTag(hash uint64) uint32 { return uint32(hash) &^ rowOffsetMask }

func getRowOffset(slot uint32) uint { return uint(slot&rowOffsetMask - 1) }

// findCandidate returns the first slot from index on that is empty or has the tag of hash.
func (s *rowShard) findCandidate(hash uint64, index uint) (slot uint32, slotIndex uint) {
	for ; ; index++ {
		if index == s.slotCount {
			index = 0
		}
		if slot = *s.getSlot(index); slot == 0 || slot&^rowOffsetMask == getRowTag(hash) {
			return slot, index
		}
	}
}

func (s *rowShard) addSlot(hash uint64, offset uint) {
	slot, index := s.findCandidate(hash, s.getFirstIndex(hash))
	for slot != 0 {
		slot, index = s.findCandidate(hash, index+1)
	}
	*s.getSlot(index) = getRowTag(hash) | uint32(offset+1)
}

// enlargeSlots leaves all slots empty.
func (s *rowShard) enlargeSlots(pool *pagePool) {
	pool.releasePages(s.slotPages)
	s.slotPages, s.slotCount = s.slotPages[:0], max(s.slotCount*3/2, 4)
	for uint(len(s.slotPages))*slotsPerPage < s.slotCount {
		s.slotPages = append(s.slotPages, pool.allocatePage())
	}
}
