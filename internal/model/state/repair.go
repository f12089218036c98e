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

// DamageSkipper is a Reader of StartRead that can continue after damaged data.
type DamageSkipper interface {
	// ScanIntact is Scan without the damaged blocks. Unless isComplete, a visited row may have a later version in one of them.
	ScanIntact(table Table, start []byte, visit func(key, value []byte) bool) (isComplete bool)
	// ReadIfIntact calls read, which uses this Reader, and ends only that call at damaged data.
	ReadIfIntact(read func()) (isComplete bool)
}

// SkipDamage returns the DamageSkipper of any Reader.
func SkipDamage(reader Reader) DamageSkipper {
	if skipper, canSkip := reader.(DamageSkipper); canSkip {
		return skipper
	}
	return intactReader{reader}
}

// intactReader is for a Reader that never meets damaged data.
type intactReader struct{ Reader }

func (r intactReader) ScanIntact(table Table, start []byte, visit func(key, value []byte) bool) bool {
	r.Scan(table, start, visit)
	return true
}

func (intactReader) ReadIfIntact(read func()) bool {
	read()
	return true
}

// LaterRowStore is a Store that lets a replica pass changes of rows that it cannot repair. A row's value must then affect
// nothing but that row. Until the replica has applied GetLaterRowIndex, it must neither save a checkpoint nor lead.
type LaterRowStore interface {
	// GetRowOrLater is Get for a committed change of a row, with a hint for Rows. Once IsRepairFailing, it may return isLost,
	// or unless isLeader another replica's row as of a later committed entry.
	GetRowOrLater(table Table, key []byte, hint *RowHint, isLeader bool) (value []byte, isFound, isLost bool)
	// DeferChange must follow isLost. The row stays unreadable until the table's ChangeFunc has applied change, or a repair has replaced it.
	DeferChange(table Table, key, change []byte)
	// IsLaterRow reports whether the row already has the writes of the entry being applied. PutRow ignores them, but Put does not.
	IsLaterRow(key []byte) bool
	// GetLaterRowIndex returns the highest index of such a row, or 0.
	GetLaterRowIndex() uint64
}

// ChangeFunc returns a row after a change from DeferChange. It modifies no argument, and any goroutine may call it.
type ChangeFunc func(value []byte, exists bool, change []byte) (nextValue []byte, nextExists bool)
