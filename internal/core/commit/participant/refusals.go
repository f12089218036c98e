package participant

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A new leader reserves every pending prepare, so those of a failed coordinator could take all stock although they were
// refused. A leader therefore logs its refusals once decisions are overdue. It was the first to vote on those prepares,
// and a later leader applies the command before its takeover or never, so none of them can get a Yes.

const (
	maxRefusalBytes = 128 << 10
	refusalInterval = time.Second
)

// proposeRefusals skips rows that have only one coordinator. Its result is as for Flush.
func (p *Participant) proposeRefusals(now time.Time) (wakeAt time.Time) {
	l := p.leader
	if l == nil || !p.traits.IsShared || p.prepares.all.GetHeldSince().IsZero() || p.getRefusal() != schema.OK {
		return wakeAt
	}
	interval := refusalInterval
	if failpoint.Active == failpoint.ReleaseOnTimer {
		interval /= 5
	}
	if wakeAt = message.GetLater(p.prepares.all.GetHeldSince(), l.refusalsProposedAt).Add(interval); now.Before(wakeAt) {
		return wakeAt
	}
	encoded := []byte{command.Refusals}
	for coordinator := range layout.GroupID(len(p.layout.Groups)) {
		for pending := range p.prepares.peekSource(coordinator).pending.listAll() {
			isRefused := pending.reservation == nil && (pending.queued == nil || pending.queued.hasLeft())
			if (isRefused || failpoint.Active == failpoint.ReleaseOnTimer) && len(encoded) < maxRefusalBytes {
				encoded = pending.id.Append(codec.AppendUint(encoded, uint64(coordinator)))
			}
		}
	}
	if len(encoded) > 1 {
		l.proposer.Propose(encoded)
	}
	l.refusalsProposedAt = now
	return now.Add(interval)
}

func (p *Participant) applyRefusals(reader *codec.Reader) error {
	for reader.HasMore() {
		p.abortPrepare(p.prepares.peekSource(layout.GroupID(reader.ReadUint())), schema.ReadAttemptID(reader))
	}
	return reader.Err()
}
