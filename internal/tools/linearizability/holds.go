package linearizability

import (
	"slices"

	"heathmoor.example/checkoutdb/client"
)

const maxActiveHoldCount = 100

func (s *State) isActiveHold(w *Write) bool {
	return w.Operation == Hold && w.isCommitted() && s.keys.contains(w) && !s.endedHolds.contains(w)
}

func (o *Object) applyHold(s *State, w *Write) bool {
	activeCount := 0
	for _, other := range o.writes {
		if s.isActiveHold(other) {
			activeCount++
		}
	}
	if !w.isCommitted() {
		return w.Code == client.LimitExceeded && activeCount >= maxActiveHoldCount
	}
	return activeCount < maxActiveHoldCount && o.isWithinLimits(s, w)
}

// endHold applies a release, or a checkout's effect on its hold. A decline of the payment leaves the hold active.
func endHold(s *State, w *Write) bool {
	switch hold := w.Hold; {
	case hold == nil || !s.keys.contains(hold) || !haveSameLines(hold.Lines, w.Lines):
		return w.Code == client.HoldMismatch
	case s.endedHolds.contains(hold):
		return w.Code == client.HoldNotActive
	case w.isCommitted():
		s.endedHolds.add(hold)
		return w.Operation == Release || w.CreatedAt.Latest < hold.ExpiresAt
	}
	return w.Operation == Checkout && !w.isHoldDecline()
}

func (w *Write) isHoldDecline() bool {
	return w.Code == client.HoldMismatch || w.Code == client.HoldNotActive
}

func haveSameLines(a, b []client.Line) bool {
	counts := map[client.Line]int{}
	for _, line := range a {
		counts[line]++
	}
	return len(a) == len(b) && !slices.ContainsFunc(b, func(line client.Line) bool {
		counts[line]--
		return counts[line] < 0
	})
}

// NewHoldRead returns the transition of a read of a hold. end is the checkout or release that it shows, or nil.
func NewHoldRead(hold *Write, isFound bool, end *Write) Transition {
	return func(s *State) bool {
		return s.keys.contains(hold) == isFound && s.endedHolds.contains(hold) == (end != nil) && (end == nil || s.keys.contains(end))
	}
}
