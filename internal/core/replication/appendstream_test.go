package replication

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// streamFixture is a leader without a RawNode, whose followers are the members 1 to 4.
type streamFixture struct {
	*raftGroup
	now time.Time
	// sentIndexes has the end of each member's last append, and appendCounts the number of its appends.
	sentIndexes  [layout.ReplicaCount]uint64
	appendCounts [layout.ReplicaCount]int
	// fragments has the sent fragments and receipts.
	fragments []message.Message
}

func newStreamFixture() *streamFixture {
	f := &streamFixture{now: testStart}
	h := NewHost(HostOptions{Layout: layout.New(nil, 0), Random: rand.New(rand.NewPCG(1, 2)), Outbox: message.Outbox{Sender: f}})
	f.raftGroup = &raftGroup{
		Group: &layout.Group{Members: [layout.ReplicaCount]layout.NodeID{0, 1, 2, 3, 4}}, host: h, logger: slog.New(slog.DiscardHandler),
		replica: new(Replica), role: raft.StateLeader, leaderTerm: testTerm,
	}
	f.replica.chain.Store(new(historyChain))
	h.groups, f.set = append(h.groups, f.raftGroup), h.joinReplicaSet(f.raftGroup)
	return f
}

func (f *streamFixture) Send(m message.Message) {
	messageType, reader := m.Open()
	if messageType != message.Raft {
		f.fragments = append(f.fragments, m)
		return
	}
	reader.ReadUint()
	cutTrailer(&reader)
	sent, _ := decodeRaftMessage(&reader, 1, getRaftID(int(m.To.Node)))
	f.sentIndexes[m.To.Node] = sent.GetIndex() + uint64(len(sent.Entries))
	f.appendCounts[m.To.Node]++
}

func (f *streamFixture) offerEntries(member int, afterIndex uint64) {
	f.routeRaftMessage(&pb.Message{
		Type: pb.MsgApp.Enum(), To: new(getRaftID(member)), Term: new(uint64(testTerm)), Index: &afterIndex, Entries: f.log.entries[afterIndex:],
	})
}

// deliverFragments plays both ends. It returns the appends that the fragments have completed.
func (f *streamFixture) deliverFragments(isLost func() bool) (appends [][]byte) {
	for ; len(f.fragments) > 0; f.fragments = f.fragments[1:] {
		m := f.fragments[0]
		messageType, reader := m.Open()
		reader.ReadUint()
		switch cutTrailer(&reader); {
		case isLost():
		case messageType == message.FragmentReceipt:
			f.receiveFragmentReceipt(int(m.To.Node), &reader)
		default:
			if m.Payload = f.receiveFragment(int(m.To.Node), &reader); m.Payload != nil {
				appends = append(appends, m.Payload)
				f.Send(m)
			}
		}
	}
	return appends
}

func (f *streamFixture) acknowledge(member int) {
	f.deliverFragments(func() bool { return false })
	f.observeAppendResponse(member, &pb.Message{Term: new(uint64(testTerm)), Index: new(f.sentIndexes[member])})
}

func (f *streamFixture) flushAfter(duration time.Duration) time.Time {
	f.now = f.now.Add(duration)
	return f.set.flushAppends(f.now)
}

func (f *streamFixture) propose(size int, members ...int) (wakeAt time.Time) {
	last := f.log.getLast().Index
	f.log.appendEntry(newEntry(testTerm, last+1, make([]byte, size)))
	for _, member := range members {
		f.offerEntries(member, last)
	}
	return f.flushAfter(0)
}

func (f *streamFixture) commit(members ...int) {
	for _, member := range members {
		f.acknowledge(member)
	}
	f.deliveredIndex = f.log.getLast().Index
	f.flushAfter(message.RoundInterval)
}

func (f *streamFixture) runRounds(count, size int, fastMembers ...int) {
	f.appendCounts = [layout.ReplicaCount]int{}
	for range count {
		f.propose(size, 1, 2, 3, 4)
		f.commit(fastMembers...)
	}
}

func (f *streamFixture) requireSent(t *testing.T, expected layout.MemberSet) {
	t.Helper()
	for member := 1; member < layout.ReplicaCount; member++ {
		if hasAll := f.sentIndexes[member] == f.log.getLast().Index; hasAll != expected.Contains(member) {
			t.Fatalf("the members were sent up to %v of %d entries, expected all for the members %05b", f.sentIndexes, f.log.getLast().Index, expected)
		}
	}
}

func TestOnlySmallFrequentAppendsAreDeferred(t *testing.T) {
	f := newStreamFixture()
	for _, step := range []struct{ roundCount, size, expectedCount int }{
		{minStreakCount - 1, 100, minStreakCount - 1},
		{100, 100, 100 * int(message.RoundInterval) / int(deferralInterval)},
		{100, maxDeferredBytes / 2, 100},
	} {
		f.runRounds(step.roundCount, step.size, 1, 3)
		if expected := [...]int{0, step.roundCount, step.expectedCount, step.roundCount, step.expectedCount}; f.appendCounts != expected {
			t.Fatalf("%d rounds of %d bytes made %v appends, expected %v", step.roundCount, step.size, f.appendCounts, expected)
		}
	}
}

func TestNothingIsDeferredAtPeak(t *testing.T) {
	for name, startPeak := range map[string]func(f *streamFixture){
		"many bytes":  func(f *streamFixture) { f.tickCommittedBytes = maxDeferredBytes + 1 },
		"long rounds": func(f *streamFixture) { f.flushAfter(maxStreakGap) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture()
			f.runRounds(3*minStreakCount, 100, 1, 3)
			startPeak(f)
			f.propose(100, 1, 2, 3, 4)
			f.requireSent(t, layout.AllMembers)
		})
	}
}

func TestDeferredAppendsAreSentWhenNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		trigger  func(f *streamFixture, lateAt time.Time)
		expected layout.MemberSet
	}{
		"late commit": {func(f *streamFixture, lateAt time.Time) { f.flushAfter(lateAt.Sub(f.now)) }, layout.AllMembers},
		"end of load": {func(f *streamFixture, _ time.Time) { f.commit(1, 3); f.flushAfter(TickInterval) }, layout.AllMembers},
		"transfer":    {func(f *streamFixture, _ time.Time) { f.transfer.transfereeID = getRaftID(4); f.flushAfter(0) }, 0b11010},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture()
			f.runRounds(3*minStreakCount, 100, 1, 3)
			lateAt := f.propose(100, 1, 2, 3, 4)
			f.requireSent(t, 0b01010)
			if timeout := lateAt.Sub(f.now); timeout <= 0 || timeout > 3*message.RoundInterval {
				t.Fatalf("a commit is late after %v, expected about twice its latency of %v", timeout, message.RoundInterval)
			}
			test.trigger(f, lateAt)
			f.requireSent(t, test.expected)
		})
	}
}

func TestFastestFollowersStopBeingDeferred(t *testing.T) {
	f := newStreamFixture()
	f.runRounds(3*minStreakCount, 100, 1, 3)
	f.runRounds(3*minStreakCount, 100, 2, 4)
	f.propose(100, 1, 2, 3, 4)
	f.requireSent(t, 0b10100)
}

func TestCatchUpIsPacedOnlyWhileGroupCommits(t *testing.T) {
	const backlogCount, tickCount, member = 200, 20, 1
	f := newStreamFixture()
	for range backlogCount {
		f.propose(catchUpBytesPerTick)
	}
	runTick := func() {
		f.host.tickCount++
		f.tickCatchUp()
		for range TickInterval / time.Millisecond {
			f.acknowledge(member)
			f.flushAfter(time.Millisecond)
		}
	}
	f.commit()
	f.tickCatchUp()
	f.offerEntries(member, 0)
	for range tickCount {
		f.propose(0, member)
		f.deliveredIndex++
		runTick()
	}
	if sentCount := f.sentIndexes[member]; sentCount < tickCount || sentCount > tickCount+2 {
		t.Fatalf("%d ticks sent %d entries, expected about one per tick", tickCount, sentCount)
	}
	for range minStalledTicks + 1 {
		runTick()
	}
	f.requireSent(t, 1<<member)
}

func TestRepeatedLargeAppendIsOnlyProbed(t *testing.T) {
	f := newStreamFixture()
	f.propose(maxAppendBytes, 1)
	f.offerEntries(1, 0)
	if f.flushAfter(0); f.appendCounts[1] != 2 || f.lastAppend.entryCount != 0 {
		t.Fatalf("%d appends, the last with %d entries, expected a second one without entries", f.appendCounts[1], f.lastAppend.entryCount)
	}
	f.observeAppendResponse(1, &pb.Message{Term: new(uint64(testTerm)), Reject: new(true)})
	f.offerEntries(1, 0)
	if f.flushAfter(0); f.lastAppend.entryCount != 1 {
		t.Fatalf("the append after a rejection has %d entries, expected 1", f.lastAppend.entryCount)
	}
}

func TestCatchUpWindowFollowsQueueOfLink(t *testing.T) {
	const baseRoundTrip = 2 * time.Millisecond
	for name, test := range map[string]struct {
		bytesPerSecond     float64
		delay, diskLatency time.Duration
		minBytes, maxBytes int
	}{
		"fast link":       {1e9, 0, 0, maxWindowBytes, maxWindowBytes},
		"slow link":       {1e6, 0, 0, 15_000, 35_000},
		"slow disk":       {1e9, 0, 8 * TickInterval, maxWindowBytes, maxWindowBytes},
		"increased delay": {1e9, 160 * time.Millisecond, 0, maxWindowBytes, maxWindowBytes},
	} {
		w, now := catchUpWindow{sizeBytes: initialWindowBytes}, testStart
		w.resize(now, baseRoundTrip, baseRoundTrip)
		for range 200 {
			roundTrip := baseRoundTrip + test.delay + time.Duration(float64(w.sizeBytes)/test.bytesPerSecond*float64(time.Second))
			now = now.Add(roundTrip + test.diskLatency)
			w.resize(now, roundTrip+test.diskLatency, roundTrip)
		}
		if w.sizeBytes < test.minBytes || w.sizeBytes > test.maxBytes {
			t.Errorf("%s: the window has %d bytes, expected %d to %d", name, w.sizeBytes, test.minBytes, test.maxBytes)
		}
	}
}

func TestCatchUpProbesAfterRaftHasSkippedLostEntries(t *testing.T) {
	f := newStreamFixture()
	f.fillWindowWithLostEntries()
	f.propose(1, 1, 2, 3)
	f.offerEntries(1, 20) // The follower has restarted, so raft probes at the end of an idle log.
	f.flushAfter(TickInterval)
	if f.sentIndexes[1] < 20 {
		t.Fatalf("the last append ends at index %d, expected one that a follower without entry 20 rejects", f.sentIndexes[1])
	}
}

// fillWindowWithLostEntries starts a catch-up of member 1, which acknowledges nothing.
func (f *streamFixture) fillWindowWithLostEntries() {
	for range 20 {
		f.propose(initialWindowBytes/4, 2, 3)
	}
	f.commit(2, 3)
	f.lastTickDeliveredIndex = f.deliveredIndex // Recent commits would widen the window.
	f.offerEntries(1, 0)
	f.flushAfter(0)
}

func TestCatchUpProbesWhileRaftRepeatsGrowingAppend(t *testing.T) {
	f := newStreamFixture()
	f.fillWindowWithLostEntries()
	f.appendCounts[1] = 0
	for range probeTicks {
		f.propose(100, 2, 3)
		f.offerEntries(1, 0)
		f.tickCatchUp()
		f.flushAfter(TickInterval)
	}
	if f.appendCounts[1] != 1 {
		t.Fatalf("the follower got %d appends in %d ticks without an acknowledgement, expected one probe", f.appendCounts[1], probeTicks)
	}
}

func TestUnresponsiveGroupLeavesCatchUpWindowToOthers(t *testing.T) {
	unresponsive, other := newStreamFixture(), newStreamFixture()
	unresponsive.fillWindowWithLostEntries()
	other.host, other.set = unresponsive.host, unresponsive.set
	other.host.groups = append(other.host.groups, other.raftGroup)
	other.fillWindowWithLostEntries()
	lostIndex := unresponsive.peers[1].stream.sentIndex
	for range unresponsiveTicks {
		unresponsive.tickCatchUp()
		other.flushAfter(TickInterval)
	}
	if sentIndexes := [2]uint64{unresponsive.peers[1].stream.sentIndex, other.peers[1].stream.sentIndex}; sentIndexes[0] != lostIndex || sentIndexes[1] == 0 {
		t.Fatalf("the groups have sent up to %v, expected %d and more than 0", sentIndexes, lostIndex)
	}
}

func TestLargeEntryArrivesInFragmentsDespiteLosses(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newStreamFixture(), rand.New(rand.NewPCG(seed, 0))
		f.propose(maxEntryBytes, 2, 3)
		expected := f.log.entries[0].Data
		for i := range expected {
			expected[i] = byte(random.Uint32())
		}
		f.commit(2, 3)
		f.lastTickDeliveredIndex, f.lastAppend = f.deliveredIndex, appendKey{}
		f.offerEntries(1, 0)
		if f.flushAfter(0); f.appendCounts[1] != 0 || len(f.fragments) > 2 || len(f.fragments[0].Payload) > initialWindowBytes {
			t.Fatalf("the catch-up started with %d appends and %d fragments, expected one window of fragments", f.appendCounts[1], len(f.fragments))
		}
		var appends [][]byte
		for tick := 0; len(appends) == 0 && tick < 1000; tick++ {
			appends = f.deliverFragments(func() bool { return random.IntN(5) == 0 })
			f.tickCatchUp()
			f.flushAfter(TickInterval)
		}
		if len(appends) != 1 || !bytes.Contains(appends[0], expected) {
			t.Fatalf("seed %d: the fragments formed %d appends, expected one with the entry's data", seed, len(appends))
		}
	}
}
