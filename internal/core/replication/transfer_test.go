package replication

import (
	"testing"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/placement"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func newSpreadReport(utilization, slowness uint64) placement.Report {
	const stealPercent, spreadEpoch, packByteRate = 0, 1, 0
	var encoded []byte
	for _, field := range [...]uint64{utilization, slowness, stealPercent, spreadEpoch, packByteRate} {
		encoded = codec.AppendUint(encoded, field)
	}
	reader := codec.NewReader(codec.AppendBool(codec.AppendBool(codec.AppendBool(encoded, true), false), false))
	return placement.ReadReport(&reader)
}

// startHealthySet returns member 0 as the leader of a set whose members have exchanged probes. Only the members before
// firstLaggingMember have its log.
func startHealthySet(t *testing.T, firstLaggingMember int) *memberFixture {
	var members [layout.ReplicaCount]*memberFixture
	for member := range members {
		members[member] = startAppliedMember(t, member, commonEntries)
	}
	for range 2 * successorTicks {
		for _, sender := range members {
			sender.runTicks(1)
		}
		for range 4 {
			for _, sender := range members {
				sent := sender.sent
				sender.sent = nil
				for _, m := range sent {
					receiver := members[m.To.Node]
					receiver.host.Receive(receiver.now, m)
					receiver.flushEvents()
				}
			}
		}
	}
	leader := members[0]
	if !leader.isLeader() {
		t.Fatal("member 0 does not lead")
	}
	for member := firstLaggingMember; member < layout.ReplicaCount; member++ {
		leader.node.ReportUnreachable(getRaftID(member))
	}
	return leader
}

// The plan has chosen a member that has just returned, and has not reported its lag yet.
func TestVerySlowLeaderDelaysTransferToUnplannedLeader(t *testing.T) {
	for _, test := range []struct {
		name                                  string
		firstLaggingMember, expectedTickCount int
		expectedID                            uint64
	}{{"planned", layout.ReplicaCount, 1, getRaftID(2)}, {"unplanned", 2, successorTicks, getRaftID(1)}} {
		leader := startHealthySet(t, test.firstLaggingMember)
		planner, view := leader.set.planner, leader.set.updateView()
		for member := range layout.ReplicaCount {
			planner.ReceiveReport(member, newSpreadReport(30, 0))
		}
		planner.ReceiveReport(0, newSpreadReport(90, 100))
		view.Groups = append(view.Groups, placement.Group{Group: leader.Group, Leader: 1})
		planner.UpdatePlan(view)
		tickCount := 0
		for ; leader.transfer.transfereeID == raft.None && tickCount < 2*successorTicks; tickCount++ {
			leader.tickTransfer(leader.node.BasicStatus())
		}
		if id := leader.transfer.transfereeID; id != test.expectedID || tickCount != test.expectedTickCount {
			t.Errorf("%s: the transfer to ID %d starts after %d ticks, expected ID %d after %d", test.name, id, tickCount, test.expectedID, test.expectedTickCount)
		}
	}
}

func TestAbandonedHandoverDoesNotShortenNextOne(t *testing.T) {
	const maxTicks, refusalTicks = int(MaxDrainDelay / TickInterval), int(MaxHandoverDelay / TickInterval)
	for pauseTicks, expectedTicks := range map[int]int{refusalTicks - 2: 1, refusalTicks: maxTicks} {
		leader := startHealthySet(t, layout.ReplicaCount)
		leader.replica.hasUnkeyedWrites.Store(true)
		countWaitingTicks := func(limit int) (count int) {
			for ; count < limit && !leader.prepareTransfer(); count++ {
				leader.set.Clock.TickCount++
			}
			return count
		}
		countWaitingTicks(maxTicks - 1)
		leader.set.Clock.TickCount += pauseTicks
		if count := countWaitingTicks(2 * maxTicks); count != expectedTicks {
			t.Errorf("after a pause of %d ticks, the transfer waits %d ticks, expected %d", pauseTicks, count, expectedTicks)
		}
	}
}

func TestTransferWaitsForWriteThatIsAdmittedBeforeFlush(t *testing.T) {
	leader := startHealthySet(t, layout.ReplicaCount)
	proposer := &Proposer{replica: leader.replica}
	if !proposer.AdmitUnkeyedWrite() || leader.prepareTransfer() {
		t.Error("expected the first write to be admitted, and the transfer to wait")
	}
	if proposer.AdmitUnkeyedWrite() {
		t.Error("a write is admitted while a TransferPending is in the mailbox")
	}
}
