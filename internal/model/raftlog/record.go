// Package raftlog defines the records in which a node's groups store their Raft logs.
package raftlog

import (
	"errors"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// ErrInProgress means that a write of records has started, and has not ended.
var ErrInProgress = errors.New("the log write is in progress")

// Entry is a Raft log entry.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Record is one change to one group's log. Its parts take effect in the order of the fields.
type Record struct {
	Group layout.GroupID
	// IsReset discards all entries; the next entry has the index ResetIndex+1.
	IsReset    bool
	ResetIndex uint64
	// Entries are consecutive. They replace all stored entries from their first index upward.
	Entries []Entry
	// State replaces the stored value.
	State ReplicaState
	// SavesFiles copies the log's files, for an operator, before the write that has this record. It is not stored.
	SavesFiles bool
}

// GroupLog is the recovered log of one group. A group without any record has the zero value.
type GroupLog struct {
	State ReplicaState
	// BaseIndex is the index before Entries[0]; without entries, it is the last index that the log had.
	BaseIndex uint64
	Entries   []Entry
}
