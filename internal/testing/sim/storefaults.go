package sim

import (
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// degradeStores gives all replicas of a group cold data, and any number of them bad blocks that are later repaired.
func (f *fault) degradeStores() {
	for _, n := range f.members {
		if n.Process == nil || n.Process.Stores[f.group] == nil {
			continue
		}
		store := n.Process.Stores[f.group]
		store.isCold, store.hasBadBlocks = true, f.DrawChance(50)
		f.Tracef("degrade the store of %v; bad blocks: %t", n, store.hasBadBlocks)
		f.Schedule(f.duration, func() { store.isCold, store.hasBadBlocks = false, false })
	}
}

func (s *observedStore) deferRead() bool {
	p := s.process
	if !s.isCold || p.DrawChance(30) {
		return false
	}
	p.Counters["deferred reads"]++
	p.Schedule(p.DrawDuration(2*p.GetCommitTime()), func() {
		if p.isRunning() {
			p.PostEvent(message.GetGroupPort(s.group), replication.StoreProgressed{})
		}
	})
	return true
}

func (s *observedStore) StartRead(read func(state.Reader), done func(isComplete bool)) {
	if s.LostRow.Key != nil {
		reader, isComplete := lossyReader{countingReader{s.MemoryStore, s}, s.LostRow}, false
		s.MemoryStore.StartRead(func(state.Reader) { isComplete = reader.ReadIfIntact(func() { read(reader) }) }, func(bool) { done(isComplete) })
		return
	}
	if !s.hasBadBlocks || s.process.DrawChance(50) {
		s.MemoryStore.StartRead(func(reader state.Reader) { read(countingReader{reader, s}) }, done)
		return
	}
	s.process.Counters["refused reads"]++
	s.MemoryStore.StartRead(func(state.Reader) {}, func(bool) { done(false) })
}

// TryGetRow implements state.FallibleReader.
func (s *observedStore) TryGetRow(key []byte, hint *state.RowHint) (value []byte, isFound, isLost bool) {
	isLost = s.TryRead(func(state.Reader) { value, isFound = s.GetRow(key, hint) })
	return value, isFound, isLost
}

// TryRead implements state.FallibleReader.
func (s *observedStore) TryRead(read func(state.Reader)) (isLost bool) {
	if s.hasBadBlocks && s.process.DrawChance(30) {
		s.process.Counters["lost rows"]++
		return true
	}
	read(s)
	return false
}
