package commit

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// MaxLeadershipCount bounds the leaderships that a participant remembers of one coordinator.
const MaxLeadershipCount = 32

// FollowedLeadership is a coordinator's leadership that has used its stream. A list of them shows where two histories diverged.
type FollowedLeadership struct {
	// Start is in every history that has one of the leadership's attempts.
	Start replication.HistoryPoint
	// PrecedingAttempt is the participant's Opening.LastAttempt from before the leadership.
	PrecedingAttempt schema.AttemptID
}

// AppendLeaderships appends the encoding of leaderships.
func AppendLeaderships(buffer []byte, leaderships []FollowedLeadership) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(leaderships)))
	for _, leadership := range leaderships {
		buffer = leadership.PrecedingAttempt.Append(leadership.Start.Append(buffer))
	}
	return buffer
}

// ReadLeaderships reads a value written by AppendLeaderships.
func ReadLeaderships(reader *codec.Reader) (leaderships []FollowedLeadership) {
	for range reader.ReadCount() {
		leaderships = append(leaderships, FollowedLeadership{replication.ReadHistoryPoint(reader), schema.ReadAttemptID(reader)})
	}
	return leaderships
}
