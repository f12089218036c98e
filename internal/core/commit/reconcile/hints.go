package reconcile

import "heathmoor.example/checkoutdb/internal/base/codec"

// EncodeHints returns the subjects of the unwitnessed writes, or nil if the log has none. They are not part of the replicated
// state, because a leader learns of a witness before the log says so, and a restored replica may know no subjects.
func (g *Gate) EncodeHints() (hints []byte) {
	if g.lastWriteIndex == 0 {
		return nil
	}
	for _, field := range []uint64{g.omitWitnessed(g.commonIndex), g.omitWitnessed(g.listedIndex), g.omitWitnessed(g.overflowIndex), g.minOverflowSubject} {
		hints = codec.AppendUint(hints, field)
	}
	for _, w := range g.writes {
		hints = codec.AppendUint(codec.AppendUint(hints, w.subject), g.appliedIndex-w.index)
	}
	return hints
}

// RestoreHints follows ReadState for a checkpoint at index. Without hints, an unwitnessed write delays every subject.
func (g *Gate) RestoreHints(index uint64, hints []byte) error {
	if g.appliedIndex = index; len(hints) == 0 {
		return nil
	}
	reader := codec.NewReader(hints)
	g.commonIndex, g.listedIndex, g.overflowIndex, g.minOverflowSubject = reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	for reader.HasMore() {
		g.writes = append(g.writes, write{reader.ReadUint(), index - reader.ReadUint()})
	}
	return reader.Err()
}
