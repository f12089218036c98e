package coordinator

import (
	"cmp"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// After a return to a copy, the abandoned disks and the latest ones each have entries that the others lack, and only a clock
// tells which are which. So an order group logs its time while it serves with all its participants, and passes it on to them.
// A new history opens no stream before a command.CoordinatorReconciled has ended the earlier time.

// serviceTimeInterval bounds the age of a serving history's time. A copy that is tried out elsewhere would otherwise look later.
const serviceTimeInterval = 2 * time.Second

func (l *leader) canLogServiceTime() bool {
	return l.clock.IsKnown() && l.reconciliation.GetRefusal() == schema.OK && l.outbox.VersionGate.Allows(version.Second)
}

func (l *leader) proposeReconciled(now time.Time) {
	encoded := codec.AppendUint([]byte{command.CoordinatorReconciled}, l.proposer.GetTerm())
	if l.hasProposedServiceTime = l.canLogServiceTime(); l.hasProposedServiceTime {
		encoded = codec.AppendInt(encoded, l.clock.GetTime(now))
	}
	l.proposer.Propose(encoded)
}

// proposeMissingServiceTime repeats the command after a confirmation, and after finalize-upgrade.
func (l *leader) proposeMissingServiceTime(now time.Time) {
	if l.serviceTime.Last == 0 && !l.hasProposedServiceTime && l.state.ReconciledTerm == l.proposer.GetTerm() && l.canLogServiceTime() {
		l.proposeReconciled(now)
	}
}

// renewServiceTime accompanies a heartbeat, and so needs no entry or batch of its own.
func (l *leader) renewServiceTime(now time.Time) {
	if l.serviceTime.Last == 0 || l.state.ReconciledTerm != l.proposer.GetTerm() || !l.canLogServiceTime() {
		return
	}
	if age := time.Duration(l.clock.GetTime(now)-l.serviceTime.Last) * time.Millisecond; age.Abs() >= serviceTimeInterval {
		l.proposeReconciled(now)
	}
}

// applyReconciled keeps no earlier time, which may be from before this history began.
func (c *Coordinator) applyReconciled(reader *codec.Reader) {
	if c.state.ReconciledTerm, c.serviceTime.Last = reader.ReadUint(), 0; reader.HasMore() {
		c.serviceTime.Last = reader.ReadInt()
		c.serviceTime.First = cmp.Or(c.serviceTime.First, c.serviceTime.Last)
	}
}

func (s *outgoingStream) sendServiceTime(now time.Time) {
	serviceTime, sent := s.leader.serviceTime, s.positions.sentServiceTime
	if serviceTime.Last != 0 && serviceTime.Last != sent && s.IsOpen() && (sent == 0 || s.IsReachable(now)) {
		s.positions.sentServiceTime = serviceTime.Last
		s.AddItem(now, serviceTime.Append([]byte{byte(commit.ServiceTimeItem)}))
	}
}

// omitFutureTime returns the zero value for a time from clocks that were ahead, which would make the latest disks look abandoned.
func (l *leader) omitFutureTime(serviceTime reconcile.ServiceTime) reconcile.ServiceTime {
	if !l.clock.IsKnown() || serviceTime.Last > l.clock.GetUpperBound(l.now)+grouptime.MaxLead.Milliseconds() {
		return reconcile.ServiceTime{}
	}
	return serviceTime
}
