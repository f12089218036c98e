package resize

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

const bulkRowCount = 8

// bulkClient repeats a creation and a lookup of its rows. It addresses the groups from before the resize, as a lagging handler does.
type bulkClient struct {
	*sim.Scenario
	name              string
	creation          schema.Operation
	writer, reader    layout.GroupID
	roundCount        int
	isStopped, isIdle bool
}

func (c *bulkClient) submitRequest(group layout.GroupID, request schema.Request, onSuccess func(body []byte)) {
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: group, Request: request.Append(nil)}}, Timeout: gateway.DefaultTimeout}
	submission.OnDone = func() {
		sim.RequireEqual("the code of "+sim.OperationNames[request.Operation], submission.Calls[0].Response.Code, schema.OK)
		c.Schedule(0, func() { onSuccess(submission.Calls[0].Response.Body) })
	}
	c.Client.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
}

// startRound includes one row of the previous round, so that a count below that of the rows must be exact.
func (c *bulkClient) startRound() {
	if c.isIdle = c.isStopped; c.isIdle {
		return
	}
	creation, lookup := schema.Request{Operation: c.creation}, schema.Request{Operation: schema.ListRows, Limit: bulkRowCount + 1}
	for i := range bulkRowCount + min(c.roundCount, 1) {
		name := fmt.Append(nil, c.name, (c.roundCount+1)*bulkRowCount-i)
		creation.Rows, lookup.Names = append(creation.Rows, schema.Row{Name: name}), append(lookup.Names, name)
	}
	c.submitRequest(c.writer, creation, func(body []byte) {
		reader := codec.NewReader(body)
		sim.RequireEqual("the count of created rows", reader.ReadUint(), bulkRowCount)
		c.submitRequest(c.reader, lookup, func(body []byte) {
			sim.RequireEqual("the count of found rows", len(sim.MustDecode(schema.DecodePage(body)).Items), len(lookup.Names))
			c.roundCount++
			c.startRound()
		})
	})
}

// startPatch replaces version of the SKU with the client's name, and then continues with the result.
func (c *bulkClient) startPatch(version schema.Version) {
	if c.isIdle = c.isStopped; c.isIdle {
		return
	}
	c.roundCount++
	patch := schema.Patch{HasPrice: true, Price: int64(c.roundCount), ExpectedVersions: []schema.Version{version}}
	c.submitRequest(sim.InventoryGroup, schema.Request{Operation: schema.PatchSKU, Owner: []byte(c.name), Patch: patch}, func(body []byte) {
		c.startPatch(sim.MustDecode(schema.DecodeRow(body)).Version)
	})
}

// runUnkeyedWrites fails unless every creation, lookup and patch succeeds during run.
func runUnkeyedWrites(s *sim.Scenario, run func()) {
	var clients []*bulkClient
	for i := range 5 {
		accounts := &bulkClient{Scenario: s, name: fmt.Sprint("account", i, "-"), creation: schema.CreateAccounts, writer: sim.OrderGroup, reader: sim.PaymentGroup}
		skus := &bulkClient{Scenario: s, name: fmt.Sprint("sku", i, "-"), creation: schema.CreateSKUs, writer: sim.InventoryGroup, reader: sim.InventoryGroup}
		patches := &bulkClient{Scenario: s, name: fmt.Sprint("patched", i)}
		s.Schedule(s.DrawDuration(20*time.Millisecond), accounts.startRound)
		s.Schedule(s.DrawDuration(20*time.Millisecond), skus.startRound)
		patches.submitRequest(sim.InventoryGroup, schema.Request{Operation: schema.CreateSKUs, Rows: []schema.Row{{Name: []byte(patches.name)}}}, func([]byte) {
			patches.submitRequest(sim.InventoryGroup, schema.Request{Operation: schema.GetRow, Owner: []byte(patches.name)}, func(body []byte) {
				patches.startPatch(sim.MustDecode(schema.DecodeRow(body)).Version)
			})
		})
		clients = append(clients, accounts, skus, patches)
	}
	run()
	s.RunFor(300 * time.Millisecond)
	for _, c := range clients {
		c.isStopped = true
		s.RunUntil("the last round", func() bool { return c.isIdle })
	}
}

func TestUnkeyedWritesSucceedAcrossSplits(t *testing.T) {
	for _, source := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.PaymentGroup} {
		t.Run(fmt.Sprint("group ", source), func(t *testing.T) {
			sim.RunResizeScript(t, func(s *sim.Scenario) {
				s.StartSplit(source)
				s.RunUntil("the start of the step", func() bool { return s.Layout.Groups[len(s.Layout.Groups)-1].State == layout.ImportingGroup })
				runUnkeyedWrites(s, func() { s.RunUntil("the cutover", func() bool { return !s.IsResizing() }) })
			})
		})
	}
}

// A resize restarts nodes, each of which first transfers its groups.
func TestUnkeyedWritesSucceedAcrossLeadershipTransfers(t *testing.T) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.PaymentGroup} {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) {
			sim.RunScript(t, func(s *sim.Scenario) {
				runUnkeyedWrites(s, func() {
					for range 3 {
						s.RunFor(100*time.Millisecond + s.DrawDuration(20*time.Millisecond))
						leader := s.GetLeader(group)
						leader.PostEvent(message.ReplicationPort, replication.Drain{})
						s.AwaitNewLeader(group, leader)
					}
				})
			})
		})
	}
}
