package reconcile

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
)

// SalvageRequiredProblem is that of a group with State.NeedsSalvage.
const SalvageRequiredProblem control.ProblemKind = "salvage_required"

// State is what every replica of a group keeps for its comparisons.
type State struct {
	// ReconciledTerm is replicated: the last Raft term in which the comparisons with all peers matched.
	ReconciledTerm uint64
	// NeedsSalvage is replicated and final. An earlier release has continued without the lost writes of some group, so the
	// cluster accepts no writes. Each group passes it on to its peers.
	NeedsSalvage bool
	// Confirmation is local.
	Confirmation replication.Confirmation
	History      replication.History
}

// AppendProblems appends the problem of a group that needs salvage.
func (s *State) AppendProblems(problems []control.Problem, groupName string) []control.Problem {
	if !s.NeedsSalvage {
		return problems
	}
	return append(problems, control.Problem{Kind: SalvageRequiredProblem, Group: groupName,
		Detail: "an earlier release accepted a loss of writes in only some groups, so the cluster serves only reads, replays and backups. " +
			"Stop the nodes, run dump on each disk and salvage on the dumps, and restore the result into a new cluster"})
}

// Append appends the replicated fields.
func (s *State) Append(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendUint(buffer, s.ReconciledTerm), s.NeedsSalvage)
}

// Read reads a value written by Append. Earlier releases have no NeedsSalvage.
func (s *State) Read(reader *codec.Reader, isEarlierRelease bool) {
	s.ReconciledTerm = reader.ReadUint()
	s.NeedsSalvage = !isEarlierRelease && reader.ReadBool()
}
