// Package state defines the store in which a replica keeps its applied rows.
//
// The store has no log of its own. It persists atomic checkpoints, and the Raft log supplies the writes after the last one.
package state

import "hash/maphash"

// Table is a separate key space. The values are stored on disk.
type Table uint8

// Each table has one access pattern, for which an implementation can specialize.
const (
	// Sequential tables: each key is written once, in nearly ascending order. Read by Get and Scan.
	Outcomes Table = iota + 1 // attempt key -> schema.Record
	Events                    // 8-byte log index -> the entry's events
	Charges                   // 2-byte order group, attempt key -> schema.Charge; each prefix ascends separately

	// Index tables: a key is a uniform hash of HashSize bytes and an attempt key, and the value is empty. Read by ScanHash.
	KeyIndex      // nearly all lookups find nothing
	CustomerIndex // one hash can have millions of keys
	RefundIndex   // nearly all lookups find nothing

	// Rows maps a customer ID or SKU of at most 255 bytes to a small value, which nearly every transaction reads and
	// overwrites. All values of one store have the same size. Read by Get and Scan.
	Rows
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
	// Discard releases a snapshot that will not be installed.
	Discard()
}

// Store is one replica's rows. One goroutine calls it. Reads see all earlier calls of Put.
//
// Methods return no error, because a replica cannot skip a committed entry: an implementation retries, or ends the process.
// Arguments are copied. Slices that the store returns, or passes to visit, are valid only until the next call of the
// store, or until visit returns; visit must not call the store.
type Store interface {
	Get(table Table, key []byte) (value []byte, isFound bool)
	Put(table Table, key, value []byte)
	// GetRow and PutRow are Get and Put for Rows. PrefetchRows announces their next calls.
	GetRow(key []byte, hint *RowHint) (value []byte, isFound bool)
	PutRow(key []byte, hint *RowHint, value []byte)
	PrefetchRows(read, written []RowHint)
	// PrefetchHash announces a lookup of a hash in an index table.
	PrefetchHash(table Table, hash uint64)
	// LoadRows announces calls of GetRow further ahead, so that their disk reads can overlap. It changes no result.
	// MayMissRows is false while every row is in memory, when LoadRows has no effect.
	LoadRows(keys [][]byte)
	MayMissRows() bool
	// Scan visits the keys that are at least start, in ascending order, until visit returns false.
	Scan(table Table, start []byte, visit func(key, value []byte) bool)
	// ScanHash is Scan for an index table, limited to the keys that share the first HashSize bytes of start.
	ScanHash(table Table, start []byte, visit func(key []byte) bool)

	// NeedsCheckpoint reports whether the unsaved writes have reached the store's buffer size.
	NeedsCheckpoint() bool
	// IsSaving reports whether a checkpoint is being written.
	IsSaving() bool
	// SaveCheckpoint starts to persist checkpoint, atomically with all earlier calls of Put, in the background.
	// It first waits for the previous checkpoint, which bounds memory.
	SaveCheckpoint(checkpoint Checkpoint)
	// GetCheckpoint returns the last durable checkpoint, or the zero value for an empty store.
	GetCheckpoint() Checkpoint
	// InstallSnapshot durably and atomically replaces all contents, including unsaved writes.
	InstallSnapshot(snapshot Snapshot)
}
