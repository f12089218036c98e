package schema

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// AcceptedLoss records that an order group has continued with a participant whose commits differed from its own.
type AcceptedLoss struct {
	Participant layout.GroupID
	// CoordinatorCount and ParticipantCount are the numbers of shared commits that the two had.
	CoordinatorCount, ParticipantCount uint64
	// The participant had none of the attempts from From to before To.
	From, To AttemptID
}

// AppendAcceptedLosses appends the encoding of losses.
func AppendAcceptedLosses(buffer []byte, losses ...AcceptedLoss) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(losses)))
	for _, loss := range losses {
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, uint64(loss.Participant)), loss.CoordinatorCount), loss.ParticipantCount)
		buffer = loss.To.Append(loss.From.Append(buffer))
	}
	return buffer
}

// ReadAcceptedLosses reads a value written by AppendAcceptedLosses.
func ReadAcceptedLosses(reader *codec.Reader) (losses []AcceptedLoss) {
	for range reader.ReadCount() {
		losses = append(losses, AcceptedLoss{layout.GroupID(reader.ReadUint()), reader.ReadUint(), reader.ReadUint(), ReadAttemptID(reader), ReadAttemptID(reader)})
	}
	return losses
}
