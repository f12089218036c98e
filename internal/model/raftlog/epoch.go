package raftlog

import "math/bits"

// DiskEpoch identifies one recovery of a member. Its highest bit is set once an operator has given up the disk that had it.
type DiskEpoch uint64

const givenUpBit DiskEpoch = 1 << 63

// GetNumber returns e without the mark of GiveUp.
func (e DiskEpoch) GetNumber() uint64 { return uint64(e &^ givenUpBit) }

// GiveUp returns the epoch that follows e, and precedes every later recovery. No disk has it.
func (e DiskEpoch) GiveUp() DiskEpoch { return e | givenUpBit }

// IsGivenUp reports whether e is a result of GiveUp.
func (e DiskEpoch) IsGivenUp() bool { return e&givenUpBit != 0 }

// IsBefore reports whether other supersedes e.
func (e DiskEpoch) IsBefore(other DiskEpoch) bool {
	return bits.RotateLeft64(uint64(e), 1) < bits.RotateLeft64(uint64(other), 1)
}
