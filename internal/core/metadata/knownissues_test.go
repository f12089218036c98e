package metadata

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func TestLeaderChangesPostponeReplacementAsExpected(t *testing.T) {
	const dead = 2
	l := newTestLeader()
	l.runTicks(3)
	l.killMembers(dead)
	timeoutTicks := int(convertToTicks(l.StateMachine.topology.Settings.DeadNodeTimeout))
	isReplaced := func() bool { return l.StateMachine.topology.ListGenerations()[dead].GetBindingNumber() > 0 }
	for range 4 {
		l.runTicks(timeoutTicks / 2)
		l.StopLeading()
		l.startLeading(l)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, !isReplaced(), "the member is not replaced after twice dead_node_timeout")
	if l.runTicks(2 * timeoutTicks); !isReplaced() {
		t.Error("the member is not replaced under a stable leader")
	}
}
