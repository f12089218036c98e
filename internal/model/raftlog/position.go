package raftlog

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// IsBefore orders the ends of logs as Raft does in an election.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || (p.Term == other.Term && p.Index < other.Index)
}
