package participant

import (
	"cmp"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const positionInterval = 100 * time.Millisecond

// sendPositions asks the coordinators that have not confirmed this leader's history; an idle one would not notice a
// rollback. Their leaders are unknown here, so each round tries the next member, or all while requests wait.
func (p *Participant) sendPositions(now time.Time) (wakeAt time.Time) {
	l := p.leader
	if l == nil || len(l.reconciliation.ListPending()) == 0 {
		return time.Time{}
	}
	if now.Before(l.positionsAt) {
		return l.positionsAt
	}
	for _, coordinator := range l.reconciliation.ListPending() {
		applied := p.escrow.peekSource(coordinator)
		provenance := p.getProvenance(coordinator).Append(nil)
		members := p.layout.Groups[coordinator].Members[:]
		if l.reconciliation.GetRefusal() == schema.OK {
			members = members[l.positionRound%layout.ReplicaCount:][:1]
		}
		for _, member := range members {
			p.sendReply(message.Address{Node: member, Port: message.GetGroupPort(coordinator)}, applied.term, applied.position+1, commit.Position, provenance)
		}
	}
	l.positionsAt, l.positionRound = now.Add(positionInterval), l.positionRound+1
	return l.positionsAt
}

func (p *Participant) getProvenance(coordinator layout.GroupID) commit.Provenance {
	leadership := p.terms.History.GetPeerLeadership(coordinator)
	// A payment group's tallies omit only the writes of the first release, which precede every known leadership.
	hasUntalliedWrites := p.group.Kind == layout.Inventory || leadership == replication.HistoryPoint{}
	return commit.Provenance{
		Leadership: leadership, IsCurrent: !p.terms.Confirmation.IsPending || p.terms.DeniesCopy(coordinator),
		HasShortLogs: p.terms.HasShortLogs() && hasUntalliedWrites,
		BackupID:     p.maintainer.BackupID, IsRestoring: p.maintainer.Mode == schema.Restoring,
		LacksPosition: !p.terms.History.ContainsPoint(p.getStreamView(coordinator).knownPosition),
	}
}

// createOpening leaves out Opening.Unresolved.
func (p *Participant) createOpening(coordinator layout.GroupID, s *source) commit.Opening {
	leadership, _ := p.terms.History.GetLeadership() // Any applied point serves.
	return commit.Opening{
		Tally: s.tally, LastAttempt: s.lastAttempt, Consent: p.leader.reconciliation.GetConsent(coordinator), Provenance: p.getProvenance(coordinator),
		OwnLeadership:      leadership,
		HasAdoptedBackupID: p.maintainer.BackupID != 0 && p.maintainer.RestoredTerm == 0, Losses: s.losses,
	}
}

func (p *Participant) applyStreamStart(coordinator layout.GroupID, start commit.StreamStart) {
	p.terms.History.SetPeerLeadership(coordinator, start.Leadership)
	p.terms.History.SetAccused(coordinator, false)
	p.maintainer.BackupID = cmp.Or(start.BackupID, p.maintainer.BackupID)
	if p.leader != nil {
		p.leader.reconciliation.ExpireConsent(coordinator)
	}
}

func (p *Participant) receiveTallies(reader *codec.Reader) {
	header, comparison, position := commit.ReadHeader(reader), commit.ReadComparison(reader), replication.ReadHistoryPoint(reader)
	if p.leader == nil || reader.Err() != nil || header.Term != p.escrow.peekSource(header.Group).term {
		return
	}
	if view := p.getStreamView(header.Group); view.knownPosition.Index < position.Index {
		view.knownPosition = position
	}
	if comparison.IsMatch() && !p.terms.History.ContainsPoint(position) {
		return // This leader may only be deposed. Its next commit.Position makes the coordinator open a new stream.
	}
	if comparison.CoordinatorLoss == commit.ShortLogs {
		p.terms.ProposeAccusation(p.leader.proposer, header.Group, true)
	}
	if p.leader.reconciliation.Compare(header.Group, comparison) {
		p.leader.proposer.Propose(codec.AppendUint([]byte{command.ParticipantReconciled}, p.leader.proposer.GetTerm()))
	}
}

// ListProblems implements replication.ProblemReporter.
func (p *Participant) ListProblems() []control.Problem {
	if p.leader == nil {
		return nil
	}
	return p.maintainer.AppendProblems(p.leader.reconciliation.ListProblems())
}

// GetReconciliationState implements replication.Reconciler.
func (p *Participant) GetReconciliationState() replication.ReconciliationState {
	return replication.ReconciliationState{
		ReconciledTerm: p.terms.Reconciled,
		HasLostCommits: p.leader != nil && p.leader.reconciliation.HasLostCommits(),
	}
}

// SetHistory implements replication.Reconciler.
func (p *Participant) SetHistory(history replication.History) { p.terms.History = history }
