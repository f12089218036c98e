package replication

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestCatchUpIsPacedOnlyWhileGroupCommits(t *testing.T) {
	const backlogCount, acknowledgedCount, member = 200, 30, 1
	g, data := &raftGroup{host: newTestHost()}, make([]byte, catchUpBytesPerTick)
	commitEntry := func(data []byte) {
		g.deliveredIndex++
		g.log.appendEntry(newEntry(testTerm, g.deliveredIndex, data))
	}
	acknowledge := func(index uint64) (isDelayed bool) {
		return g.delayAcknowledgement(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(getRaftID(member)), Index: &index})
	}
	runTick := func() {
		g.host.tickCount++
		g.tickCatchUp()
	}
	for range backlogCount {
		commitEntry(data)
	}
	runTick()
	runTick()
	if acknowledge(g.deliveredIndex - 1) {
		t.Fatal("the acknowledgement of a follower that lags by one entry was delayed")
	}
	for index := range uint64(acknowledgedCount) {
		if !acknowledge(index + 1) {
			t.Fatalf("the acknowledgement of index %d of %d was not delayed", index+1, g.deliveredIndex)
		}
	}

	const tickCount = 10
	for range tickCount {
		commitEntry(nil)
		runTick()
	}
	c := &g.peers[member].catchUp
	if releasedCount := acknowledgedCount - len(c.delayed); releasedCount < tickCount || releasedCount > tickCount+2 {
		t.Fatalf("%d ticks released %d acknowledgements, expected about one per tick", tickCount, releasedCount)
	}
	for range minStalledTicks {
		runTick()
	}
	if len(c.delayed) > 0 {
		t.Fatalf("%d acknowledgements are delayed after %d ticks without a commit, expected 0", len(c.delayed), minStalledTicks)
	}
}
