package replication

import (
	"testing"
	"time"
)

func TestDiskStallDuringSaturationDoesNotDelayLaterFailover(t *testing.T) {
	s := addLeadingGroup(t, newTestHost()).set
	member := (s.self + 1) % len(s.members)
	s.links[member].last = probe{localDelay: time.Minute, loadAllowance: maxAllowance}
	s.updateLoadAllowance(member)
	s.links[member].last = probe{}
	const decayDuration = 16 * time.Second
	for range decayDuration / TickInterval {
		s.updateLoadAllowance(member)
	}
	if allowance := s.loadAllowances[member]; allowance != 0 {
		t.Fatalf("%v after the stall, the load allowance is %v, expected 0", decayDuration, allowance)
	}
}
