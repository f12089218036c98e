package metadata

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// A replacement needs dead_node_timeout without a zone down, which only a leader can observe. It sends each observation to
// the other members, and a new leader continues the latest one. So changes of the leader do not postpone a replacement.

// maxUnobservedDuration bounds the gap between two leaders' observations, in which a zone may have been down. A member that
// went silent with that zone is not yet dead.
const maxUnobservedDuration = layout.MinDeadNodeTimeout

// stability is a leader's observation of the zones.
type stability struct {
	// tickCount is the time since a leader last saw a zone down, or was not current.
	tickCount uint64
	// observedAt is by this node's clock, and zero without an observation.
	observedAt time.Time
}

func (s stability) encode(now time.Time) []byte {
	return codec.AppendInt(codec.AppendUint([]byte{byte(message.ZoneStability)}, s.tickCount), int64(now.Sub(s.observedAt)))
}

// observeZones runs at each tick.
func (l *leader) observeZones(now time.Time, isStable bool) {
	switch gap := now.Sub(l.stability.observedAt); {
	case !isStable && !l.hasObservedZones && l.tickCount <= reportLifetimeTicks: // The first reports are still arriving.
		l.sendToMembers([]byte{byte(message.ZoneStability)})
		return
	case !isStable:
		l.stability.tickCount = 0
	case l.hasObservedZones:
		l.stability.tickCount++
	case gap >= 0 && gap <= maxUnobservedDuration:
		l.stability.tickCount += uint64(gap / tickInterval)
	default:
		l.stability.tickCount = 1
	}
	l.hasObservedZones, l.stability.observedAt = true, now
	l.sendToMembers(l.stability.encode(now))
}

func (l *leader) sendToMembers(payload []byte) {
	if l.topology.ClusterVersion < version.Second {
		return
	}
	for _, member := range findFirstOrderGroup(l.topology).Members {
		if member != l.outbox.Self.Node {
			l.outbox.Send(message.Address{Node: member, Port: l.outbox.Self.Port}, payload)
		}
	}
}

// receiveStability takes an observation, or a new leader's empty request for one.
func (s *StateMachine) receiveStability(now time.Time, from message.Address, reader *codec.Reader) {
	if !reader.HasMore() {
		if !s.stability.observedAt.IsZero() {
			s.outbox.Send(from, s.stability.encode(now))
		}
		return
	}
	received := stability{reader.ReadUint(), now.Add(-time.Duration(reader.ReadInt()))}
	isLater := received.observedAt.After(s.stability.observedAt) || s.stability.observedAt.After(now) // The clock was set back.
	if reader.Err() == nil && isLater && (s.leader == nil || !s.leader.hasObservedZones) {
		s.stability = received
	}
}
