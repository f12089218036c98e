package tracereport

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const orderGroup, paymentGroup, orderLeader, paymentLeader = 0, 1, 0, layout.ReplicaCount

// checkoutGapMilliseconds is the time from one response to the next request.
const checkoutGapMilliseconds = 100

// testCluster has ten machines, whose clocks differ by multiples of a second.
type testCluster struct {
	recorders [2 * layout.ReplicaCount]trace.Recorder
	now       time.Time
}

func getClockOffset(node int) time.Duration { return time.Duration(node) * time.Second }

func (c *testCluster) recordAfter(milliseconds, node int, event trace.Event) {
	c.now = c.now.Add(time.Duration(milliseconds) * time.Millisecond)
	c.recorders[node].RecordAt(c.now.Add(getClockOffset(node)), event)
}

// recordEntry takes 3 ms and syncMilliseconds, which is that of the second follower. The last two need 20 ms.
func (c *testCluster) recordEntry(leader int, group layout.GroupID, number uint64, syncMilliseconds int) {
	record := func(milliseconds, node int, kind trace.Kind, group layout.GroupID, peer int) {
		c.recordAfter(milliseconds, node, trace.Event{Kind: kind, Group: group, Peer: uint16(peer), Number: number})
	}
	record(1, leader, trace.EntryProposed, group, 0)
	record(0, leader, trace.EntryAppended, group, 0)
	appendedAt := c.now
	for member, duration := range []int{1, 1, syncMilliseconds, 20, 20} {
		c.now = appendedAt
		node, hop := leader+member, min(member, 1)
		if node != leader {
			record(hop, node, trace.EntryAppended, group, 0)
		}
		record(0, node, trace.LogWriteQueued, 0, 0)
		record(0, node, trace.LogWriteStarted, 0, 0)
		record(duration, node, trace.LogSynced, 0, 0)
		record(hop, leader, trace.EntryAcknowledged, group, node)
	}
	c.now = appendedAt
	record(2+syncMilliseconds, leader, trace.EntryCommitted, group, 0)
	record(0, leader, trace.ProposalCommitted, group, 0)
	record(0, leader, trace.EntryApplying, group, 0)
}

func (c *testCluster) recordCheckout(number uint64, paymentSyncMilliseconds int) {
	record := func(milliseconds, node int, kinds ...trace.Kind) {
		for _, kind := range kinds {
			event := trace.Event{Kind: kind, Group: orderGroup, Peer: paymentGroup, Number: number}
			if kind <= trace.RequestAnswered {
				event.CheckoutID = trace.CheckoutID(number)
			}
			c.recordAfter(milliseconds, node, event)
		}
	}
	record(checkoutGapMilliseconds, orderLeader, trace.RequestRead)
	record(0, orderLeader, trace.RequestArrived, trace.RequestAdmitted, trace.PrepareQueued, trace.BatchSent)
	record(3, paymentLeader, trace.BatchReceived)
	c.recordEntry(paymentLeader, paymentGroup, number, paymentSyncMilliseconds)
	record(0, paymentLeader, trace.BatchAnswered)
	record(3, orderLeader, trace.VotesReceived)
	record(0, orderLeader, trace.DecisionProposed)
	c.recordEntry(orderLeader, orderGroup, number, 2)
	record(0, orderLeader, trace.RequestAnswered, trace.ResponseWritten)
}

func startTestCluster() *testCluster {
	c := &testCluster{now: time.Unix(1000, 0)}
	for node := range c.recorders {
		c.recorders[node].Start(c.now.Add(getClockOffset(node) - time.Minute))
	}
	return c
}

func (c *testCluster) stopRecorders() (traces []*trace.Trace) {
	for node := range c.recorders {
		id, name := layout.NodeID(node), fmt.Sprint("node-", node)
		traces = append(traces, &trace.Trace{Node: &id, Name: name, Hostname: name, GroupKinds: []string{"order", "payment"}})
		c.recorders[node].Stop(traces[node])
	}
	return traces
}

func TestReportFindsTheSlowMemberAcrossClocks(t *testing.T) {
	c := startTestCluster()
	for number := range uint64(99) {
		c.recordCheckout(1+number, 2)
	}
	c.recordCheckout(100, 12)
	traces := c.stopRecorders()
	report, err := Format(traces)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"100 with all steps, 0 without",
		"prepare: to the participant 3.00 3.00",
		"prepare: to the member 1.00 1.00",
		"prepare: log sync 2.00 12.00",
		"decision: log sync 2.00 2.00",
		"total 16.00 26.00",
		"prepare: log sync node-7 100% 12.0",
		"order 100 1.0/1.0 3.0/3.0 4.0/4.0 22.0/22.0 22.0/22.0",
	} {
		if !strings.Contains(strings.Join(strings.Fields(report), " "), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, report)
		}
	}
	if _, err := Format(append(traces, traces[3])); err == nil || !strings.Contains(err.Error(), "node-3") {
		t.Errorf("two traces of one node give the error %v", err)
	}
}
