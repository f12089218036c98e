// Package state defines the store in which a replica keeps its applied rows.
//
// The store has no log of its own. It persists atomic checkpoints, and the Raft log supplies the writes after the last one.
package state

import (
	"encoding/binary"
	"hash/maphash"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// HashSize is the length of the hash that starts each key of an index table.
const HashSize = 8

var keySeed = maphash.MakeSeed()

// RowHint saves repeated work on one key of Rows. It belongs to that key and to one Store.
type RowHint struct {
	// Hash differs between processes.
	Hash uint64
	// Location is set by the Store, and ignored once it is out of date.
	Location uint64
}

// NewRowHint returns the hint for a key that has not been read.
func NewRowHint(key []byte) RowHint { return RowHint{Hash: maphash.Bytes(keySeed, key)} }

// DebitValue subtracts amount from the quantity of a value of Rows, unless it is less. Every such value starts with a
// little-endian word whose lowest 53 bits are the quantity.
func DebitValue(value []byte, amount int64) bool {
	word := binary.LittleEndian.Uint64(value)
	if uint64(amount) > word&schema.MaxAmount {
		return false
	}
	binary.LittleEndian.PutUint64(value, word-uint64(amount))
	return true
}

// Checkpoint identifies the log position of a store's contents.
type Checkpoint struct {
	Index, Term uint64
	// Metadata is the state machine's in-memory state at Index. It can be tens of MiB.
	Metadata []byte
}

// Snapshot is a checkpoint that was received from another replica. Only the Store that staged it can install it.
type Snapshot interface {
	// GetIndex and GetTerm return the position of the snapshot's Checkpoint.
	GetIndex() uint64
	GetTerm() uint64
	// GetMetadata returns the Metadata of that Checkpoint.
	GetMetadata() []byte
	// Discard releases a snapshot that will not be installed.
	Discard()
}

// Reader reads rows. Slices that it returns, or passes to visit, are valid only until its next call, or until visit
// returns; visit must not call the Reader.
type Reader interface {
	Get(table Table, key []byte) (value []byte, isFound bool)
	// Scan visits the keys that are at least start, in ascending order, until visit returns false.
	Scan(table Table, start []byte, visit func(key, value []byte) bool)
	// ScanHash is Scan for an index table, limited to the keys that share the first HashSize bytes of start.
	ScanHash(table Table, start []byte, visit func(key []byte) bool)
}

// Prefetcher is a Reader that waits for the disk, and can overlap those waits.
type Prefetcher interface {
	// PrefetchRecord announces a Get, in a table of RecordKind, of the first key that starts with prefix.
	PrefetchRecord(table Table, prefix []byte)
}

// PutFunc writes one row, and copies its arguments.
type PutFunc func(table Table, key, value []byte)

// Store is one replica's rows. One goroutine at a time calls it. Reads see all earlier calls of Put. Arguments are copied.
//
// Only GetRow and the methods of Reader can wait for the disk. They return no error, because a replica cannot skip a
// committed entry: they wait until damaged data is repaired.
type Store interface {
	Reader
	Put(table Table, key, value []byte)
	// GetRow and PutRow are Get and Put for Rows. PrefetchRows announces their next calls.
	GetRow(key []byte, hint *RowHint) (value []byte, isFound bool)
	PutRow(key []byte, hint *RowHint, value []byte)
	PrefetchRows(read, written []RowHint)
	// DebitRow is a faster GetRow and PutRow that change the value by DebitValue. If it returns false, which it may for
	// any row, it has changed nothing.
	DebitRow(key []byte, hint *RowHint, amount int64) bool
	// MayContainHash is false only if an index table has no key with hash. PrefetchHash announces its call.
	MayContainHash(table Table, hash uint64) bool
	PrefetchHash(table Table, hash uint64)

	// StartRead calls read with the contents as of this call. A call of read that needs the disk, or visits many rows, is
	// abandoned by a panic and repeated on another goroutine, so read must use only variables of its own.
	// StartRead or a later Poll then calls done. isComplete is false if read needed damaged data.
	StartRead(read func(Reader), done func(isComplete bool))
	// Preload brings the data that read uses into memory, and LoadRows the rows with keys. read is as for StartRead.
	// IsLoading is true until both have finished. MayMissRows is false while LoadRows would have no effect.
	Preload(read func(Reader))
	LoadRows(keys [][]byte)
	IsLoading() bool
	MayMissRows() bool
	// HasManyRows reports whether Rows is so large that the first read of each row is a major cost.
	HasManyRows() bool
	// CacheRow saves that read. value must be the row's current value.
	CacheRow(key []byte, hint *RowHint, value []byte)

	// NeedsCheckpoint reports whether the unsaved writes have reached the store's buffer size.
	NeedsCheckpoint() bool
	// IsSaving reports whether SaveCheckpoint or InstallSnapshot has yet to finish. Neither may be called until then.
	IsSaving() bool
	// SaveCheckpoint starts to persist checkpoint, atomically with all earlier calls of Put.
	SaveCheckpoint(checkpoint Checkpoint)
	// InstallSnapshot starts to replace all contents, including unsaved writes, durably and atomically.
	InstallSnapshot(snapshot Snapshot)
	// GetCheckpoint returns the last durable checkpoint, or the zero value for an empty store.
	GetCheckpoint() Checkpoint

	// Poll takes the results of the background work that has finished. The store's driver announces them by an event.
	Poll()
}
