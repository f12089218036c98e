// Package hashmap is a map for short-lived entries whose keys are already hashes.
//
// The built-in map never shrinks, so after one backlog every access misses the CPU cache for the life of the process.
// This one shrinks, leaves no tombstones, touches one cache line per access, and iterates deterministically.
package hashmap

import (
	"iter"
	"unsafe"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const (
	minSlotCount = 64
	// A map above maxRetainedSlotCount halves once it has more than maxSlotsPerValue. The wide margins keep the swings
	// of normal batches from causing a resize.
	maxRetainedSlotCount = 8192
	maxSlotsPerValue     = 32
)

type slot[V any] struct {
	hash  uint64
	value *V // nil in an empty slot
}

// Map holds non-nil values under hashes whose low bits are uniform. Several values can share a hash. The zero value is empty.
type Map[V any] struct {
	slots []slot[V]
	count int
}

// Len returns the number of values.
func (m *Map[V]) Len() int { return m.count }

// PrefetchSlot is a hint that the hash is about to be used. A probe or a removal also reads the following slots.
func (m *Map[V]) PrefetchSlot(hash uint64) {
	if len(m.slots) > 0 {
		cpucache.PrefetchFrom(&m.slots[hash&uint64(len(m.slots)-1)], 3*unsafe.Sizeof(slot[V]{}))
	}
}

// Find returns a value with the hash that isMatch accepts, or nil. A nil isMatch accepts any.
func (m *Map[V]) Find(hash uint64, isMatch func(*V) bool) *V {
	if m.count == 0 {
		return nil
	}
	mask := uint64(len(m.slots) - 1)
	for i := hash & mask; m.slots[i].value != nil; i = (i + 1) & mask {
		if s := m.slots[i]; s.hash == hash && (isMatch == nil || isMatch(s.value)) {
			return s.value
		}
	}
	return nil
}

// Add inserts a value, even if another one has its hash.
func (m *Map[V]) Add(hash uint64, value *V) { m.insert(hash, value, false) }

// Swap replaces a value with the hash, or else adds one. It returns the replaced value or nil.
func (m *Map[V]) Swap(hash uint64, value *V) *V { return m.insert(hash, value, true) }

func (m *Map[V]) insert(hash uint64, value *V, mayReplace bool) (replaced *V) {
	if 2*m.count >= len(m.slots) {
		m.resize(max(2*len(m.slots), minSlotCount))
	}
	mask := uint64(len(m.slots) - 1)
	i := hash & mask
	for m.slots[i].value != nil && (!mayReplace || m.slots[i].hash != hash) {
		i = (i + 1) & mask
	}
	replaced = m.slots[i].value
	if replaced == nil {
		m.count++
	}
	m.slots[i] = slot[V]{hash, value}
	return replaced
}

// Remove deletes exactly this value under the hash, and reports whether it was present.
func (m *Map[V]) Remove(hash uint64, value *V) bool {
	if m.count == 0 {
		return false
	}
	mask := uint64(len(m.slots) - 1)
	gap := hash & mask
	for ; m.slots[gap] != (slot[V]{hash, value}); gap = (gap + 1) & mask {
		if m.slots[gap].value == nil {
			return false
		}
	}
	// Move back each following entry whose probe sequence crosses the gap.
	for i := (gap + 1) & mask; m.slots[i].value != nil; i = (i + 1) & mask {
		if (i-m.slots[i].hash)&mask >= (i-gap)&mask {
			m.slots[gap], gap = m.slots[i], i
		}
	}
	m.slots[gap] = slot[V]{}
	m.count--
	if len(m.slots) > maxRetainedSlotCount && maxSlotsPerValue*m.count < len(m.slots) {
		m.resize(len(m.slots) / 2)
	}
	return true
}

func (m *Map[V]) resize(slotCount int) {
	old := m.slots
	m.slots, m.count = make([]slot[V], slotCount), 0
	clear(m.slots) // A read of a new page would map the zero page, whose replacement interrupts all threads.
	for _, s := range old {
		if s.value != nil {
			m.Add(s.hash, s.value)
		}
	}
}

// All yields every value. The map must not change meanwhile.
func (m *Map[V]) All() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for _, s := range m.slots {
			if s.value != nil && !yield(s.value) {
				return
			}
		}
	}
}
