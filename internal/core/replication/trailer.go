package replication

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// typicalTrailerSize is the capacity that a payload reserves for its trailer.
const typicalTrailerSize = 80

const trailerFieldCount = 7 + layout.ReplicaCount

// trailer ends every payload between two members of a group, and is followed by its size in one byte.
// It describes the sender's disk, so that admitMessage can keep out one that is stale or has another history.
type trailer struct {
	committed  HistoryPoint
	diskEpochs [layout.ReplicaCount]raftlog.DiskEpoch
	// See confirmation.go.
	recoveryTerm, reconciledTerm, confirmedTerm uint64
	// membersWithTarget is the layout.MemberSet of those whose recoveries with diskEpochs have got a target.
	membersWithTarget uint64
}

func (t *trailer) listFields() [trailerFieldCount]*uint64 {
	fields := [trailerFieldCount]*uint64{
		&t.committed.Index, &t.committed.ID, &t.committed.Term, &t.recoveryTerm, &t.reconciledTerm, &t.confirmedTerm, &t.membersWithTarget,
	}
	for member := range t.diskEpochs {
		fields[trailerFieldCount-layout.ReplicaCount+member] = (*uint64)(&t.diskEpochs[member])
	}
	return fields
}

func (g *raftGroup) appendTrailer(payload []byte) []byte {
	state, start := &g.log.state, len(payload)
	t := trailer{
		g.getCommittedPoint(), state.DiskEpochs, state.RecoveryTerm, g.confirmation.reconciledTerm, state.ConfirmedTerm, uint64(g.findMembersWithTarget()),
	}
	for _, field := range t.listFields() {
		payload = codec.AppendUint(payload, *field)
	}
	return append(payload, byte(len(payload)-start))
}

// cutTrailer removes the trailer from the end of reader.
func cutTrailer(reader *codec.Reader) (t trailer, isValid bool) {
	rest := reader.PeekRest()
	if len(rest) == 0 || int(rest[len(rest)-1]) >= len(rest) {
		return t, false
	}
	start := len(rest) - 1 - int(rest[len(rest)-1])
	fields := codec.NewReader(rest[start : len(rest)-1])
	for _, field := range t.listFields() {
		*field = fields.ReadUint()
	}
	*reader = codec.NewReader(rest[:start])
	return t, fields.Err() == nil
}

// admitMessage reports whether a member's message may be processed, and otherwise tells the member why not.
func (g *raftGroup) admitMessage(member int, messageType message.Type, t *trailer) bool {
	g.raiseDiskEpoch(member, t.diskEpochs[member])
	g.peers[member].disk.committed, g.peers[member].disk.isCompared = t.committed, true
	switch {
	case messageType == message.RecoveryReport: // It may show a conflict, across which epochs are not comparable.
	case g.isStale(member, t) || messageType != message.RecoveryRequest && g.hasConflict(member):
		g.sendNotice(member)
		return false
	// The other types also come from disks that have not yet compared their history with this one.
	case messageType == message.Raft || messageType == message.ForwardedEntries || messageType == message.RecoveryFence:
		g.mergeDiskEpochs(t)
		g.mergeConfirmation(t)
	}
	return true
}

// sendNotice gives a member the report from which it learns why its messages are not admitted.
func (g *raftGroup) sendNotice(member int) {
	if p := &g.peers[member]; p.noticeTick != g.host.tickCount {
		p.noticeTick = g.host.tickCount
		g.sendReport(member, 0)
	}
}
