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
// tells which are which. So an order group logs its time when it serves with all its participants, and passes it on to them.
// A new history opens no stream before a command.CoordinatorReconciled has ended the earlier time.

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

// applyReconciled keeps no earlier time, which may be from before this history began.
func (c *Coordinator) applyReconciled(reader *codec.Reader) {
	if c.state.ReconciledTerm, c.serviceTime.Last = reader.ReadUint(), 0; reader.HasMore() {
		c.serviceTime.Last = reader.ReadInt()
		c.serviceTime.First = cmp.Or(c.serviceTime.First, c.serviceTime.Last)
	}
}

func (s *outgoingStream) sendServiceTime(now time.Time) {
	if serviceTime := s.leader.serviceTime; !s.positions.hasServiceTime && serviceTime.Last != 0 && s.IsOpen() {
		s.positions.hasServiceTime = true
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
