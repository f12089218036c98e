package state

// RepairReporter is a Store whose data can be damaged.
type RepairReporter interface {
	// IsRepairFailing reports whether damage has outlasted several attempts to repair it. Any goroutine may call it.
	IsRepairFailing() bool
}

// FallibleReader is a Store whose reads can give up. Each waits for a repair only until IsRepairFailing, and then
// returns isLost. The result differs between replicas, so it must not affect the replicated state.
type FallibleReader interface {
	// TryGetRow is GetRow.
	TryGetRow(key []byte, hint *RowHint) (value []byte, isFound, isLost bool)
	// TryRead calls read, which is as for StartRead, before it returns.
	TryRead(read func(Reader)) (isLost bool)
}

// LaterRowStore is a Store that lets a follower pass rows that it cannot repair. Until the replica has applied
// GetLaterRowIndex, it must neither save a checkpoint nor lead.
type LaterRowStore interface {
	// GetRowOrLater is GetRow, but once IsRepairFailing it may return another replica's row as of a later committed entry.
	// The value must then affect nothing but that row.
	GetRowOrLater(key []byte, hint *RowHint) (value []byte, isFound bool)
	// IsLaterRow reports whether the row already has the writes of the entry being applied. The store ignores them.
	IsLaterRow(key []byte) bool
	// GetLaterRowIndex returns the highest index of such a row, or 0.
	GetLaterRowIndex() uint64
}
