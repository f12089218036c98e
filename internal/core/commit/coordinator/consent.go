package coordinator

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
)

// acceptedMismatch is the replicated form of a commit.Consent, which only one leader knows. It lasts until the stream has
// removed the mismatch, so that a failover needs no second trust-disk. The zero value covers no mismatch.
type acceptedMismatch struct {
	comparison commit.Comparison
	// recoveryTerm and peerLeadership are this group's and the participant's at the time of the consent.
	recoveryTerm   uint64
	peerLeadership replication.HistoryPoint
}

func (m acceptedMismatch) appendTo(buffer []byte) []byte {
	return m.peerLeadership.Append(codec.AppendUint(m.comparison.Append(buffer), m.recoveryTerm))
}

func readAcceptedMismatch(reader *codec.Reader) acceptedMismatch {
	return acceptedMismatch{commit.ReadComparison(reader), reader.ReadUint(), replication.ReadHistoryPoint(reader)}
}

// coversMismatch reports whether current is what remains of m. A side that has recovered since may have lost more.
func (m acceptedMismatch) coversMismatch(current acceptedMismatch, isPeerCurrent bool) bool {
	return current.comparison.IsSubsetOf(m.comparison) && current.recoveryTerm == m.recoveryTerm &&
		(isPeerCurrent || current.peerLeadership == m.peerLeadership)
}

// proposeMismatch logs mismatch as this stream's accepted one, unless it is both the applied and the last proposed one.
func (s *outgoingStream) proposeMismatch(mismatch acceptedMismatch) {
	if l := s.leader; l.acceptedMismatches[s.group] != mismatch || s.proposedMismatch != mismatch {
		s.proposedMismatch = mismatch
		l.proposer.Propose(mismatch.appendTo(codec.AppendUint([]byte{command.Consent}, uint64(s.group))))
	}
}

// applyConsent executes the rest of a command.Consent.
func (m *metadata) applyConsent(reader *codec.Reader) {
	participant := reader.ReadUint()
	m.acceptedMismatches[participant] = readAcceptedMismatch(reader)
}
