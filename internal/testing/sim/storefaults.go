package sim

import (
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// degradeStores gives all replicas of a group cold data, and any number of them bad blocks that are later repaired.
func (f *fault) degradeStores() {
	for _, n := range f.members {
		if n.process == nil {
			continue
		}
		store := n.process.stores[f.group]
		store.isCold, store.hasBadBlocks = true, f.drawChance(50)
		f.tracef("degrade the store of %v; bad blocks: %t", n, store.hasBadBlocks)
		f.schedule(f.duration, func() { store.isCold, store.hasBadBlocks = false, false })
	}
}

func (s *observedStore) deferRead() bool {
	p := s.process
	if !s.isCold || p.drawChance(30) {
		return false
	}
	p.counters["deferred reads"]++
	p.schedule(p.drawDuration(2*p.getCommitTime()), func() {
		if p.isRunning() {
			p.postEvent(message.GetGroupPort(s.group), replication.StoreProgressed{})
		}
	})
	return true
}

func (s *observedStore) StartRead(read func(state.Reader), done func(isComplete bool)) {
	if !s.hasBadBlocks || s.process.drawChance(50) {
		s.MemoryStore.StartRead(read, done)
		return
	}
	s.process.counters["refused reads"]++
	s.MemoryStore.StartRead(func(state.Reader) {}, func(bool) { done(false) })
}

// TryGetRow implements state.FallibleReader.
func (s *observedStore) TryGetRow(key []byte, hint *state.RowHint) (value []byte, isFound, isLost bool) {
	isLost = s.TryRead(func(state.Reader) { value, isFound = s.GetRow(key, hint) })
	return value, isFound, isLost
}

// TryRead implements state.FallibleReader.
func (s *observedStore) TryRead(read func(state.Reader)) (isLost bool) {
	if s.hasBadBlocks && s.process.drawChance(30) {
		s.process.counters["lost rows"]++
		return true
	}
	read(s)
	return false
}
