package recovery

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// Report describes one member's replica to a recovering one.
type Report struct {
	// Incarnation identifies the member's process.
	Incarnation uint64
	Term        uint64
	Last        raftlog.Position
	// Commit exceeds Last.Index if the log is detached.
	Commit               uint64
	IsLeader, IsVerified bool
	Damage               raftlog.Damage
	// IsGivenUp means that an operator has accepted Damage.
	IsGivenUp bool
	// HasKnownLoss is that of the member's raftlog.RecoveryState, and HasRolledBackDisk that of any group on its disk.
	HasKnownLoss, HasRolledBackDisk bool
	// Conflicts has the members whose history the member can tell from its own.
	Conflicts layout.MemberSet
	// IsEpochPending means that the member has not yet stored the receiver's disk epoch.
	IsEpochPending bool
	// LogLacksEpoch is also true if the member has stored that epoch only until its next reboot.
	LogLacksEpoch bool
	// Returning has the members that it knows to be given up, or to have been until their latest recovery began.
	Returning layout.MemberSet
	// LacksWrites means that its log lacks entries of the receiver that are or may be committed.
	LacksWrites bool
	Detached    DetachedTail
	// RecoveryTerm is that of the member's raftlog.RecoveryState. It travels in the message's trailer.
	RecoveryTerm uint64
}

// DetachedTail describes the log of a Detached replica. It is zero for any other replica, and for a log without entries.
type DetachedTail struct {
	Last raftlog.Position
	// MinCheckpointIndex is the index of the oldest checkpoint that the log continues.
	MinCheckpointIndex uint64
	// IsIntact means that the log lacks only committed entries, as far as is known.
	IsIntact bool
}

// Append appends the encoding of r.
func (r *Report) Append(buffer []byte) []byte {
	for _, field := range [...]uint64{
		r.Incarnation, r.Term, r.Last.Term, r.Last.Index, r.Commit, uint64(r.Damage), uint64(r.Conflicts), uint64(r.Returning),
		r.Detached.Last.Term, r.Detached.Last.Index, r.Detached.MinCheckpointIndex,
	} {
		buffer = codec.AppendUint(buffer, field)
	}
	for _, flag := range r.listFlags() {
		buffer = codec.AppendBool(buffer, *flag)
	}
	return buffer
}

// ReadReport reads a value written by Report.Append.
func ReadReport(reader *codec.Reader) *Report {
	r := &Report{
		Incarnation: reader.ReadUint(), Term: reader.ReadUint(), Last: readPosition(reader), Commit: reader.ReadUint(),
		Damage: raftlog.Damage(reader.ReadUint8()), Conflicts: layout.MemberSet(reader.ReadUint8()), Returning: layout.MemberSet(reader.ReadUint8()),
		Detached: DetachedTail{Last: readPosition(reader), MinCheckpointIndex: reader.ReadUint()},
	}
	for _, flag := range r.listFlags() {
		*flag = reader.ReadBool()
	}
	return r
}

func (r *Report) listFlags() []*bool {
	return []*bool{
		&r.IsLeader, &r.IsVerified, &r.IsGivenUp, &r.HasKnownLoss, &r.HasRolledBackDisk, &r.IsEpochPending, &r.LogLacksEpoch, &r.LacksWrites,
		&r.Detached.IsIntact,
	}
}

func readPosition(reader *codec.Reader) raftlog.Position {
	return raftlog.Position{Term: reader.ReadUint(), Index: reader.ReadUint()}
}
