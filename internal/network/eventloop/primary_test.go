package eventloop

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

func TestPeerIsAnsweredBetweenStepsOfLongIteration(t *testing.T) {
	if count := countBytesEchoedBetweenSteps(t, false); count != 1 {
		t.Errorf("%d bytes were echoed before the iteration's next step, expected 1", count)
	}
}

func TestLongIterationKeepsItsBatchOnContendedCores(t *testing.T) {
	if count := countBytesEchoedBetweenSteps(t, true); count != 0 {
		t.Errorf("%d bytes were echoed before the iteration's next step, expected 0", count)
	}
}

func countBytesEchoedBetweenSteps(t *testing.T, hasContendedCores bool) int {
	s, other := startScheduler(t, 1)
	primary := s.GetPrimaryLoop()
	primary.Call(func() { s.HasContendedCores = func(time.Time) bool { return hasContendedCores } })
	peer, handler := connectEcho(t, primary, false)
	writtenBytes := make(chan int, 1)
	runLongStep := func() {
		if _, err := peer.Write([]byte{1}); err != nil {
			panic(err)
		}
		for rawsocket.CountUnreadBytes(handler.conn.GetDescriptor()) == 0 {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(maxPrimaryDelay)
		other.Post(func() { writtenBytes <- handler.receivedBytes - handler.conn.CountUnsentBytes() })
	}
	// Right after the primary Loop's writes, the step cannot itself be one between steps.
	other.Call(func() {})
	primary.Post(func() { primary.Defer(func() { primary.Post(runLongStep) }) })
	return <-writtenBytes
}
