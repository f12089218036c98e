package transport

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestEveryCycleTakesHalfARoundTripPerZoneCrossing(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	peers := []Peer{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}, {Zone: "a"}}
	for cycle := range 1 << 8 {
		var actual, expected time.Duration
		for hop := range 4 {
			from, to := layout.NodeID(cycle>>(2*hop)%4), layout.NodeID(cycle>>(2*((hop+1)%4))%4)
			actual += directory(peers).computeZoneDelay(from, to, roundTrip)
			if peers[from].Zone != peers[to].Zone {
				expected += roundTrip / 2
			}
		}
		if actual != expected {
			t.Errorf("cycle %08b takes %v, expected %v", cycle, actual, expected)
		}
	}
}

func TestLongRoundTripDelaysBothDirections(t *testing.T) {
	peers := directory{{Zone: "a"}, {Zone: "b"}}
	outward, inward := peers.computeZoneDelay(0, 1, 80*time.Millisecond), peers.computeZoneDelay(1, 0, 80*time.Millisecond)
	if outward != 41*time.Millisecond || inward != 39*time.Millisecond {
		t.Errorf("the delays are %v and %v, expected 41ms and 39ms", outward, inward)
	}
}

func TestSlowNetworkDelaysMessagesAndLosesNone(t *testing.T) {
	const messageCount, size = 20, 50_000
	for name, test := range map[string]struct {
		faultyNode  int
		faults      Faults
		minDuration time.Duration
	}{
		"delay":            {0, Faults{Delay: 10 * time.Millisecond}, 200 * time.Millisecond},
		"loss":             {0, Faults{LossProbability: 0.5}, messageCount / 2 * minRetransmissionTimeout},
		"output bandwidth": {0, Faults{BytesPerSecond: 2e6}, 400 * time.Millisecond},
		"input bandwidth":  {1, Faults{BytesPerSecond: 2e6}, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startCluster(t, "aa")
			nodes[test.faultyNode].SetFaults(test.faults)
			start := time.Now()
			for i := range messageCount {
				nodes[0].sendSequence(nodes[1], size)
				requireReceivedCount(t, nodes[1], i+1)
			}
			if elapsed := time.Since(start); elapsed < test.minDuration {
				t.Errorf("the messages took %v, expected at least %v", elapsed, test.minDuration)
			}
			var sent, lost uint64
			nodes[0].options.Loop.Call(func() { sent, lost = nodes[0].CountSegments(1) })
			if sent < messageCount || (lost > sent/3) != (name == "loss") {
				t.Errorf("%d of %d segments were lost, expected about %v of them", lost, sent, test.faults.LossProbability)
			}
			requireNoDuplicatesOrFailures(t, nodes...)
		})
	}
}
