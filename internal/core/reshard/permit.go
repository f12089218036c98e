package reshard

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// A source logs each target before it exports a page to it. Until then it permits that target's first election.

// prepareExport reports whether a page may be sent to target. Otherwise a repeat of the query follows the proposal.
func (l *leader) prepareExport(target layout.GroupID) (isPrepared bool) {
	if slices.Contains(l.startedTargets, target) || !l.Outbox.VersionGate.Allows(version.Second) {
		return true
	}
	if !slices.Contains(l.source.proposedTargets, target) {
		l.source.proposedTargets = append(l.source.proposedTargets, target)
		l.proposer.Propose(codec.AppendUint(newCommand(startTarget), uint64(target)))
	}
	return false
}

// permitsCreation also requires the phase Serving, because the exports before version.Second were not logged.
func (l *leader) permitsCreation(target layout.GroupID) bool {
	return l.phase == Serving && l.Machine.IsConfirmed() && !slices.Contains(l.startedTargets, target)
}

func (l *leader) answerCreationQuery(from message.Address, reader *codec.Reader) {
	target, nonce := layout.GroupID(reader.ReadUint()), reader.ReadUint()
	if reader.Err() != nil || !l.permitsCreation(target) {
		return
	}
	l.proposer.ConfirmRead(func(_ time.Time, isConfirmed bool) {
		if isConfirmed && l.permitsCreation(target) {
			l.Outbox.Send(from, replication.EncodePermit(target, nonce))
		}
	})
}
