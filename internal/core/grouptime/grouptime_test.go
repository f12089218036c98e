package grouptime

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/steppedclock"
)

const year = 365 * 24 * time.Hour

// testGroup is five clocks that share one monotonic clock, and whose messages arrive at once.
type testGroup struct {
	now        time.Time
	clocks     [layout.ReplicaCount]*MajorityClock
	wallErrors [layout.ReplicaCount]time.Duration
	isDown     [layout.ReplicaCount]bool
	gate       version.Gate
	// held gets the messages instead of their receivers while isHolding.
	held      []message.Message
	isHolding bool
}

// runAtEachVersion covers the readings without a round trip, which members send before version.Second.
func runAtEachVersion(t *testing.T, test func(t *testing.T, active version.Version)) {
	for active := version.Initial; active <= version.Supported.Max; active++ {
		t.Run(fmt.Sprint("version ", active), func(t *testing.T) { test(t, active) })
	}
}

func newTestGroup(active version.Version) *testGroup {
	g := &testGroup{now: time.Now()}
	g.gate.Activate(active)
	group := &layout.Group{Members: [layout.ReplicaCount]layout.NodeID{0, 1, 2, 3, 4}}
	for _, node := range group.Members {
		g.clocks[node] = NewMajorityClock(group, message.Outbox{Self: message.Address{Node: node}, Sender: g, VersionGate: &g.gate})
	}
	return g
}

func (g *testGroup) readClock(node layout.NodeID) time.Time {
	return steppedclock.StepWallClock(g.now, g.wallErrors[node])
}

func (g *testGroup) Send(m message.Message) {
	if g.isHolding {
		g.held = append(g.held, m)
	} else if _, reader := m.Open(); !g.isDown[m.To.Node] {
		g.clocks[m.To.Node].ReceiveReading(g.readClock(m.To.Node), m.From.Node, &reader)
	}
}

func (g *testGroup) runFor(duration time.Duration) {
	for end := g.now.Add(duration); g.now.Before(end); g.now = g.now.Add(queryInterval) {
		for node := range layout.NodeID(len(g.clocks)) {
			if !g.isDown[node] {
				g.clocks[node].Flush(g.readClock(node))
			}
		}
	}
}

func (g *testGroup) requireError(t *testing.T, timestamp int64, expected time.Duration) {
	t.Helper()
	if actual := time.UnixMilli(timestamp).Sub(g.now.Round(0)); (actual - expected).Abs() > 2*time.Millisecond {
		t.Fatalf("the timestamp differs from the true time by %v, expected %v", actual, expected)
	}
}

func TestMinorityOfWrongClocksHasNoEffect(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, active version.Version) {
		for name, test := range map[string]struct {
			wallErrors [layout.ReplicaCount]time.Duration
			isDown     [layout.ReplicaCount]bool
		}{
			"own clock ahead":        {wallErrors: [...]time.Duration{50 * year, 0, 0, 0, 0}},
			"two ahead":              {wallErrors: [...]time.Duration{50 * year, 0, year, 0, 0}},
			"two behind":             {wallErrors: [...]time.Duration{-time.Hour, -year, 0, 0, 0}},
			"one ahead, one behind":  {wallErrors: [...]time.Duration{-time.Hour, time.Hour, 0, 0, 0}},
			"two ahead and two down": {[...]time.Duration{year, year, 0, 0, 0}, [...]bool{3: true, 4: true}},
		} {
			t.Run(name, func(t *testing.T) {
				g := newTestGroup(active)
				g.wallErrors, g.isDown = test.wallErrors, test.isDown
				g.runFor(5 * time.Second)
				g.requireError(t, g.clocks[0].GetTime(g.readClock(0)), 0)
			})
		}
	})
}

func TestClockIsUnknownWithoutMajority(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, active version.Version) {
		g := newTestGroup(active)
		g.isDown = [...]bool{2: true, 3: true, 4: true}
		if g.runFor(time.Minute); g.clocks[0].IsKnown() {
			t.Fatal("the clock is known from two readings")
		}
		g.isDown[2] = false
		if g.runFor(queryInterval); !g.clocks[0].IsKnown() || !g.clocks[2].IsKnown() {
			t.Fatal("the clock is unknown after the first query of a third member")
		}
	})
}

// The first readings that a new process gets were sent before their senders knew it, and have waited in its queues.
func TestReadingsWithoutRoundTripAreNotRecent(t *testing.T) {
	g := newTestGroup(version.Second)
	g.isHolding = true
	g.runFor(queryInterval)
	g.now = g.now.Add(500 * time.Millisecond)
	for _, m := range g.held {
		if _, reader := m.Open(); m.To.Node == 0 {
			g.clocks[0].ReceiveReading(g.now, m.From.Node, &reader)
		}
	}
	clock := g.clocks[0]
	if lag := g.now.UnixMilli() - clock.GetUpperBound(g.now); clock.IsRecent(g.now) && lag > 1 {
		t.Fatalf("the clock is recent, although its upper bound lags by %d ms", lag)
	}
	g.isHolding = false
	if clock.Flush(g.now); !clock.IsRecent(g.now) {
		t.Fatal("the clock is not recent after one round trip")
	}
	g.requireError(t, clock.GetUpperBound(g.now), 0)
}

// Members 3 and 4 receive nothing, and their messages are late. With the slow clock they would outnumber the right ones.
func TestReadingsWithoutRoundTripDoNotLowerUpperBound(t *testing.T) {
	g, upperBound := getUpperBoundBesideLateReadings(0)
	g.requireError(t, upperBound, 0)
}

func TestTwoSlowClocksBesideLateReadingsLowerUpperBoundAsExpected(t *testing.T) {
	g, upperBound := getUpperBoundBesideLateReadings(-time.Minute)
	lag := g.now.UnixMilli() - upperBound
	knownissue.ExpectFailure(t, knownissue.Deterministic, lag > 100 && g.clocks[0].IsRecent(g.now), "the upper bound lags by %d ms", lag)
}

func getUpperBoundBesideLateReadings(secondError time.Duration) (*testGroup, int64) {
	g := newTestGroup(version.Second)
	g.wallErrors[1], g.wallErrors[2], g.isDown = secondError, -time.Minute, [...]bool{3: true, 4: true}
	g.runFor(time.Second)
	g.isHolding = true
	g.clocks[3].Flush(g.now)
	g.clocks[4].Flush(g.now)
	g.now = g.now.Add(150 * time.Millisecond)
	for _, m := range g.held {
		if _, reader := m.Open(); m.To.Node == 0 {
			g.clocks[0].ReceiveReading(g.now, m.From.Node, &reader)
		}
	}
	return g, g.clocks[0].GetUpperBound(g.now)
}

func TestTimestampsStandStillWhileAllClocksAreSetBack(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, active version.Version) {
		g := newTestGroup(active)
		g.runFor(time.Second)
		source := NewSource(g.now, g.clocks[0], new(int64))
		previous := source.IssueTimestamp(g.readClock(0))
		for node := range g.wallErrors {
			g.wallErrors[node] = -120 * time.Second
		}
		for range 200 {
			g.runFor(time.Second)
			timestamp := source.IssueTimestamp(g.readClock(0))
			if timestamp < previous {
				t.Fatalf("the timestamp %d follows %d", timestamp, previous)
			}
			previous = timestamp
		}
		g.requireError(t, previous, -120*time.Second)
	})
}

func TestFirstTimestampFollowsReplicatedState(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, active version.Version) {
		g := newTestGroup(active)
		g.runFor(time.Second)
		for lead, expectedLead := range map[time.Duration]time.Duration{-time.Hour: 0, year: year} {
			logged := g.now.Add(lead).UnixMilli()
			source := NewSource(g.now, g.clocks[0], &logged)
			g.requireError(t, source.IssueTimestamp(g.now), expectedLead)
		}
	})
}

func TestLogAdvancesOnlyToIssuedTimestamps(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, active version.Version) {
		g := newTestGroup(active)
		g.runFor(time.Second)
		source := NewSource(g.now, g.clocks[0], new(int64))
		first := source.IssueTimestamp(g.now)
		second := source.IssueTimestamp(g.now.Add(time.Second))
		if logged, isNeeded := source.AdvanceLog(first); !isNeeded || logged != second {
			t.Errorf("AdvanceLog(%d) returned %d and %t, expected %d", first, logged, isNeeded, second)
		}
		for _, timestamp := range []int64{first, second, second + year.Milliseconds()} {
			if logged, isNeeded := source.AdvanceLog(timestamp); isNeeded {
				t.Errorf("AdvanceLog(%d) returned %d, although %d is proposed", timestamp, logged, second)
			}
		}
	})
}

func TestSourceIsAheadOnlyAfterMajorityIsSetBack(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, active version.Version) {
		for name, test := range map[string]struct {
			wallErrors [layout.ReplicaCount]time.Duration
			isDown     [layout.ReplicaCount]bool
			isAhead    bool
		}{
			"three set back":              {wallErrors: [...]time.Duration{0, 0, -time.Hour, -time.Hour, -time.Hour}, isAhead: true},
			"three set back and two down": {[...]time.Duration{-time.Hour, -time.Hour, -time.Hour, 0, 0}, [...]bool{3: true, 4: true}, true},
			"two set back":                {wallErrors: [...]time.Duration{-time.Hour, -time.Hour, 0, 0, 0}},
			"two set back and two down":   {[...]time.Duration{-time.Hour, -time.Hour, 0, 0, 0}, [...]bool{3: true, 4: true}, false},
			"all set back slightly":       {wallErrors: [...]time.Duration{-MaxLead, -MaxLead, -MaxLead, -MaxLead, -MaxLead}},
		} {
			g := newTestGroup(active)
			g.runFor(5 * time.Second)
			source := NewSource(g.now, g.clocks[0], new(int64))
			source.IssueTimestamp(g.now)
			g.wallErrors, g.isDown = test.wallErrors, test.isDown
			expected := test.isAhead && active >= version.Second // Without a round trip, a delayed reading looks like a slow clock.
			if g.runFor(2 * readingInterval); source.IsAhead(g.readClock(0)) != expected {
				t.Errorf("%s: IsAhead returned %t", name, !expected)
			}
		}
	})
}

func TestTimeOfDownMembersIsConfirmedBesideSlowClock(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, active version.Version) {
		g := newTestGroup(active)
		g.runFor(5 * time.Second)
		g.isDown[3], g.isDown[4], g.wallErrors[1] = true, true, -time.Hour
		g.runFor(time.Minute)
		if earlier := g.now.Add(-2 * readingInterval).UnixMilli(); g.clocks[0].ConfirmTime(earlier) != earlier || !g.clocks[0].IsAccurate(g.now) {
			t.Errorf("ConfirmTime(%d) returned %d, and IsAccurate %t", earlier, g.clocks[0].ConfirmTime(earlier), g.clocks[0].IsAccurate(g.now))
		}
		g.requireError(t, g.clocks[0].GetTime(g.now), 0)
	})
}
