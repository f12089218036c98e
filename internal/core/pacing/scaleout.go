package pacing

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A scaled-out cluster spreads its load over many groups and streams, whose batches are small, so the message rate sets
// its capacity. Its floors apply even when no batch is outstanding. The values come from journal/scaling.md.
const (
	entryFloor     = 5 * time.Millisecond
	minStreamFloor = 8 * time.Millisecond
	maxStreamFloor = 20 * time.Millisecond
	// streamFloorPerGroup bounds the message rate of an inventory leader, which hears from every order group.
	streamFloorPerGroup = 250 * time.Microsecond
)

// GetStreamFloor returns the period of a coordinator's batches to each participant, or 0 if only the load sets it. A
// checkout waits for its slowest vote, so payment streams would gain nothing from a shorter one than inventory streams.
func GetStreamFloor(l *layout.Layout) time.Duration {
	if !l.IsScaledOut() {
		return 0
	}
	return min(minStreamFloor+time.Duration(len(l.ListGroups(layout.Order)))*streamFloorPerGroup, maxStreamFloor)
}

// EntryFloors are the least times from one log entry to the next.
type EntryFloors struct {
	// Reads applies while the next entry has only reads. It is longer, so that they share the next batch's entry
	// instead of delaying it with one of their own.
	Commands, Reads time.Duration
}

// GetEntryFloors returns zeros if only the load sets the interval.
func GetEntryFloors(l *layout.Layout) EntryFloors {
	if !l.IsScaledOut() {
		return EntryFloors{}
	}
	return EntryFloors{Commands: entryFloor, Reads: GetStreamFloor(l) + entryFloor}
}

// NewForwardingPacer paces the gateway on the nodes of a scaled-out cluster's inventory sets, whose followers
// combine the reads of popular SKUs for their leader.
func NewForwardingPacer() *Pacer { return newPacer(200, 1_000, 0, 4*time.Millisecond) }
