package participant

import (
	"cmp"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const comparisonRequestInterval = 100 * time.Millisecond

// requestComparisons asks the coordinators that have not confirmed this leader's history, whose streams stay open when it
// is rolled back. Their leaders are unknown here, so each round tries the next member, or all while requests wait.
func (p *Participant) requestComparisons(now time.Time) (wakeAt time.Time) {
	l := p.leader
	if l == nil || len(l.reconciliation.ListPending()) == 0 || !p.resharder.GetPhase().HasPeers() {
		return time.Time{}
	}
	if now.Before(l.comparisonRequestAt) {
		return l.comparisonRequestAt
	}
	for _, coordinator := range l.reconciliation.ListPending() {
		applied, evidence := p.prepares.peekSource(coordinator), p.getEvidence(coordinator).Append(nil)
		members := p.layout.Groups[coordinator].Members[:]
		if l.reconciliation.GetRefusal() == schema.OK {
			members = members[l.comparisonRound%len(members):][:1]
		}
		for _, member := range members {
			p.sendReply(message.Address{Node: member, Port: message.GetGroupPort(coordinator)}, applied.term, applied.position+1, commit.ComparisonRequest, evidence)
		}
	}
	l.comparisonRequestAt, l.comparisonRound = now.Add(comparisonRequestInterval), l.comparisonRound+1
	return l.comparisonRequestAt
}

func (p *Participant) getEvidence(coordinator layout.GroupID) reconcile.Evidence {
	history, s := p.state.History, p.prepares.peekSource(coordinator)
	compared := history.SelectComparedPoint(coordinator, p.getStreamView(coordinator).knownPosition)
	return reconcile.NewEvidence(history, &p.maintainer.MaintenanceState, s.digest, history.GetPeerPosition(coordinator), compared, s.serviceTime)
}

func (p *Participant) applyStreamStart(coordinator layout.GroupID, start commit.StreamStart) {
	p.state.History.SetPeerPosition(coordinator, start.Position)
	p.maintainer.BackupID = cmp.Or(start.AdoptedBackupID, p.maintainer.BackupID)
}

// addLosses takes the records of an earlier release. Only dump reads them, for salvage.
func (p *Participant) addLosses(s *source, losses []schema.AcceptedLoss) {
	s.losses = append(s.losses, losses...)
	p.state.NeedsSalvage = p.state.NeedsSalvage || len(losses) > 0
}

func (p *Participant) receiveComparison(reader *codec.Reader) {
	header, comparison, position := commit.ReadHeader(reader), reconcile.ReadComparison(reader), replication.ReadHistoryPoint(reader)
	if p.leader == nil || reader.Err() != nil || !p.isPeer(header.Group) || header.Term != p.prepares.peekSource(header.Group).term {
		return
	}
	if view := p.getStreamView(header.Group); view.knownPosition.Index < position.Index {
		view.knownPosition = position
	}
	if comparison.IsMatch() && !p.state.History.ContainsPoint(p.state.History.SelectComparedPoint(header.Group, position)) {
		return // This leader may only be deposed. Its next request makes the coordinator open a new stream.
	}
	if p.leader.reconciliation.AddComparison(header.Group, comparison) {
		p.leader.proposer.Propose(codec.AppendUint([]byte{command.ParticipantReconciled}, p.leader.proposer.GetTerm()))
	}
	if p.leader.reconciliation.IsBehind(header.Group) && p.confirmsLoss(header.Group, comparison, position) {
		p.state.History.ProposeMissingPoint(header.Group, position)
	}
}

// confirmsLoss reports whether this replica lacks what a comparison says. A delayed one can be that of disks which have been replaced since.
func (p *Participant) confirmsLoss(coordinator layout.GroupID, comparison reconcile.Comparison, position replication.HistoryPoint) bool {
	s := p.prepares.peekSource(coordinator)
	return !p.state.History.ContainsPoint(position) || s.digest.Count+uint64(len(s.listPending())) < comparison.Coordinator.Count ||
		comparison.ParticipantLoss == reconcile.MissingRestore && p.maintainer.BackupID == 0
}

// ListProblems implements replication.ProblemReporter.
func (p *Participant) ListProblems() []control.Problem {
	if p.leader == nil || !p.resharder.GetPhase().HasPeers() {
		return p.resharder.ListProblems()
	}
	return p.state.AppendProblems(p.maintainer.AppendProblems(p.leader.reconciliation.ListProblems()), p.group.Name)
}

// GetReconciliationState implements replication.Reconciler.
func (p *Participant) GetReconciliationState() replication.ReconciliationState {
	return replication.ReconciliationState{
		ReconciledTerm: p.state.ReconciledTerm,
		HasLostCommits: p.leader != nil && p.leader.reconciliation.HasLostCommits() || p.resharder.GetPhase() == reshard.Lost,
		IsStandby:      p.resharder.IsStandby(),
	}
}

// SetHistory implements replication.Reconciler.
func (p *Participant) SetHistory(history replication.History) { p.state.History = history }
