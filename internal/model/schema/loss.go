package schema

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// GroupSpan describes a group without a layout, which a restore can change.
type GroupSpan struct {
	Name               string
	Kind               layout.Kind
	FirstSlot, EndSlot layout.Slot
}

// NewGroupSpan returns the GroupSpan of group.
func NewGroupSpan(group *layout.Group) GroupSpan {
	return GroupSpan{group.Name, group.Kind, group.FirstSlot, group.EndSlot}
}

// ContainsSlot reports whether the group owned slot.
func (s GroupSpan) ContainsSlot(slot layout.Slot) bool {
	return s.FirstSlot <= slot && slot < s.EndSlot
}

func (s GroupSpan) append(buffer []byte) []byte {
	buffer = append(codec.AppendBytes(buffer, []byte(s.Name)), byte(s.Kind))
	return codec.AppendUint(codec.AppendUint(buffer, uint64(s.FirstSlot)), uint64(s.EndSlot))
}

func readGroupSpan(reader *codec.Reader) GroupSpan {
	return GroupSpan{string(reader.ReadBytes()), layout.Kind(reader.ReadUint8()), layout.Slot(reader.ReadUint()), layout.Slot(reader.ReadUint())}
}

// AcceptedLoss records that an order group has continued with a participant whose commits differed from its own.
type AcceptedLoss struct {
	Coordinator, Participant GroupSpan
	// CoordinatorCount and ParticipantCount are the numbers of shared commits that the two had.
	CoordinatorCount, ParticipantCount uint64
	// The participant had none of the attempts from From to before To. It can also lack earlier ones, whose prepares were deferred.
	// From is zero if it lacked a restore.
	From, To AttemptID
}

// ContainsSlot reports whether both groups owned slot.
func (l *AcceptedLoss) ContainsSlot(slot layout.Slot) bool {
	return l.Coordinator.ContainsSlot(slot) && l.Participant.ContainsSlot(slot)
}

// ContainsAttempt reports whether the participant is known to lack id. From says nothing about attempts of format 1, unless it is zero.
func (l *AcceptedLoss) ContainsAttempt(id AttemptID) bool {
	return l.From.Compare(id) <= 0 && id.Compare(l.To) < 0 && (!id.IsFromFormat1() || l.From == AttemptID{})
}

// SelectCurrentLosses omits each loss that a later one of the same groups has superseded: the participant has since returned
// to disks without any attempt that followed it, so only the later range is missing. losses is in the order of the log.
func SelectCurrentLosses(losses []AcceptedLoss) (current []AcceptedLoss) {
	laterFrom := map[[2]GroupSpan]AttemptID{}
	for _, loss := range slices.Backward(losses) {
		groups := [2]GroupSpan{loss.Coordinator, loss.Participant}
		if from, hasLater := laterFrom[groups]; !hasLater || loss.To.Compare(from) < 0 {
			current, laterFrom[groups] = append(current, loss), loss.From
		}
	}
	slices.Reverse(current)
	return current
}

// AppendAcceptedLosses appends the encoding of losses.
func AppendAcceptedLosses(buffer []byte, losses ...AcceptedLoss) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(losses)))
	for _, loss := range losses {
		buffer = codec.AppendUint(codec.AppendUint(loss.Participant.append(loss.Coordinator.append(buffer)), loss.CoordinatorCount), loss.ParticipantCount)
		buffer = loss.To.Append(loss.From.Append(buffer))
	}
	return buffer
}

// ReadAcceptedLosses reads a value written by AppendAcceptedLosses.
func ReadAcceptedLosses(reader *codec.Reader) (losses []AcceptedLoss) {
	for range reader.ReadCount() {
		losses = append(losses, AcceptedLoss{readGroupSpan(reader), readGroupSpan(reader), reader.ReadUint(), reader.ReadUint(), ReadAttemptID(reader), ReadAttemptID(reader)})
	}
	return losses
}
