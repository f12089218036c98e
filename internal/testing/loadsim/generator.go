package loadsim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/retrybudget"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const (
	// AttemptTimeout is how long a client waits for an answer. After a 429 it retries when the same time has passed.
	AttemptTimeout = 500 * time.Millisecond
	// tickInterval is the period of a generator's writes.
	tickInterval = 500 * time.Microsecond
	// routingLifetime is how long a client that routes uses its table of leaders, and avoids a node that has failed.
	routingLifetime = time.Second
	// These are typical of a checkout over HTTP.
	requestBytes, responseBytes = 250, 400
)

// Load is the traffic of all generators. Clients retry without a budget, unless HasRetryBudget is set.
type Load struct {
	// Rate is the number of checkouts per second of the standard workload, in an open loop.
	Rate float64
	// IsUnrouted sends HTTP/1.1 requests to random nodes, instead of HTTP/2 requests to the leaders.
	IsUnrouted bool
	// KeepsHTTP2 makes those requests use HTTP/2.
	KeepsHTTP2 bool
	// IsBench models `checkoutdb bench`: its kinds of reads, and a Go client that combines writes and relieves busy leaders.
	IsBench bool
	// IsDirect makes that client ignore whether a leader is busy, as a proxy does.
	IsDirect bool
	// HasRetryBudget makes clients leave a silent node and retry as the Go client does.
	HasRetryBudget bool
	// MaxAttemptCount is unlimited if it is 0.
	MaxAttemptCount int
	// Each of these clients repeats the largest request of its kind at a random node, without a pause unless it is refused.
	FeedConsumerCount, BatchClientCount int
	// GreedyCustomerRate is the number of further checkouts per second by one customer, which are not retried.
	GreedyCustomerRate float64
	// SoldOutPercent is the share of checkouts whose first line exceeds the stock of the hot SKU.
	SoldOutPercent int
}

// generator is one machine with clients.
type generator struct {
	*timeline
	cluster       *Cluster
	index         int
	load          Load
	nextArrival   time.Duration
	skuRanks      *rand.Zipf
	activeCounts  [kindCount]int
	checkoutCount int
	// lastCheckout is the request of the last answered checkout.
	lastCheckout []byte
	// largeRecords has the answers to the operations of the kind largeWrite.
	largeRecords [][]byte
	tunnel       tunnel
	recorder     trace.Recorder

	leaders  []LeaderChange
	routedAt time.Duration
	// avoidedUntil, answeredAt, connections and output are by node. written has the nodes with output.
	avoidedUntil, answeredAt []time.Duration
	output                   [][]frame
	connections              []clientConnection
	written                  []layout.NodeID
	// attempts is in the order of their timeouts.
	attempts []*attempt
	// budgets is by group.
	budgets []retrybudget.Budget[*operation]
	sweepAt time.Duration

	records []record
	// shedTimes and timeoutTimes have an element for each failed attempt of the standard workload.
	shedTimes, timeoutTimes []time.Duration
	bulkTimes               []time.Duration
}

// operation is a request that is repeated until it is answered.
type operation struct {
	kind                      operationKind
	calls                     []gateway.Call
	recordIndex, attemptCount int
	scheduledAt               time.Duration
}

// attempt is one HTTP request. Its Submission belongs to the node until the response arrives.
type attempt struct {
	gateway.Submission
	operation                 *operation
	generator                 *generator
	node                      layout.NodeID
	sentAt                    time.Duration
	isMultiplexed, isFinished bool
	// wasLeader is set if node led the group at sentAt.
	wasLeader bool
}

func newGenerator(c *Cluster, index int) *generator {
	g := &generator{
		timeline: c.addTimeline(), cluster: c, index: index, leaders: slices.Clone(c.leaders),
		answeredAt: make([]time.Duration, len(c.Nodes)), avoidedUntil: make([]time.Duration, len(c.Nodes)), output: make([][]frame, len(c.Nodes)),
	}
	g.tunnel, g.connections = tunnel{timeline: g.timeline, costs: &c.Costs}, make([]clientConnection, len(c.Nodes))
	g.budgets = make([]retrybudget.Budget[*operation], len(c.Layout.Groups))
	g.skuRanks = rand.NewZipf(g.random, 1.0001, 1, uint64(c.SKUCount-2))
	g.schedule(time.Duration(g.random.Int64N(int64(tickInterval))), g.tick)
	return g
}

// SetLoad replaces the load. Requests that have started continue.
func (c *Cluster) SetLoad(load Load) {
	count := len(c.generators)
	for i, g := range c.generators {
		g.load, g.nextArrival = load, c.now
		g.load.Rate /= float64(count)
		g.load.GreedyCustomerRate /= float64(count)
		g.load.FeedConsumerCount = (load.FeedConsumerCount + i) / count
		g.load.BatchClientCount = (load.BatchClientCount + i) / count
	}
}

func (g *generator) tick() {
	g.expireAttempts()
	if g.now-g.routedAt >= routingLifetime {
		g.refreshRouting()
	}
	if g.load.HasRetryBudget && g.now >= g.sweepAt {
		g.sweepAt = g.now + retrybudget.TickInterval
		g.moveStalledAttempts()
		g.retryCalls()
	}
	g.startArrivals()
	g.written = slices.DeleteFunc(g.written, g.flushOutput)
	g.schedule(g.now+tickInterval, g.tick)
}

func (g *generator) flushOutput(node layout.NodeID) (isFlushed bool) {
	m, output, connectionIndex := g.cluster.machines[node], g.output[node], g.index+int(g.now/tickInterval)
	framesPerPacket := len(output)
	if g.load.IsBench && !output[0].attempt.isMultiplexed {
		framesPerPacket = 1
	} else if g.load.IsBench && !g.connections[node].startWrite(g.now, len(output)) {
		return false
	}
	g.output[node] = nil
	for frames := range slices.Chunk(output, framesPerPacket) {
		size := len(frames) * requestBytes
		g.tunnel.addPacket(size, func(now time.Duration) {
			g.scheduleRemote(m.timeline, now+m.costs.LocalRoundTrip/2, func() {
				m.tunnel.addPacket(size, func(time.Duration) { m.receiveFrames(g, connectionIndex, frames) })
			})
		})
	}
	return true
}

func (g *generator) refreshRouting() {
	g.routedAt = g.now
	copy(g.leaders, g.cluster.leaders)
}

func (g *generator) expireAttempts() {
	for len(g.attempts) > 0 && (g.attempts[0].isFinished || g.now-g.attempts[0].sentAt >= AttemptTimeout) {
		a := g.attempts[0]
		g.attempts[0], g.attempts = nil, g.attempts[1:]
		if !a.isFinished {
			g.timeoutTimes = append(g.timeoutTimes, g.now)
			g.writeFrame(a.node, frame{attempt: a, isCancellation: true})
			g.failAttempt(a)
		}
	}
}

func (g *generator) resetConnection(node layout.NodeID) {
	for _, a := range g.attempts {
		if a.node == node && !a.isFinished {
			g.failAttempt(a)
		}
	}
}

func (g *generator) failAttempt(a *attempt) {
	a.isFinished = true
	if g.answeredAt[a.node] <= a.sentAt+AttemptTimeout/2 { // A node that answers other requests is only busy.
		g.avoidedUntil[a.node] = g.now + routingLifetime
	}
	if g.routedAt < g.now {
		g.refreshRouting()
	}
	if g.load.HasRetryBudget && (a.operation.attemptCount > maxFailoverCount || !g.shouldLeaveNode(a)) {
		g.addToBudget(a.operation, false)
		return
	}
	g.sendAttempt(a.operation)
}

func (g *generator) isAvoided(node layout.NodeID) bool {
	// Health checks keep a client from returning to a machine that is still off.
	m := g.cluster.machines[node]
	return g.now < g.avoidedUntil[node] || g.avoidedUntil[node] > 0 && (m.isOff || m.isCutFromClients)
}

func (g *generator) selectNode(o *operation) layout.NodeID {
	group := &g.cluster.Layout.Groups[o.calls[0].Group]
	node := g.leaders[group.ID].Node
	isUnrouted := g.load.IsUnrouted || o.kind == feedPage || o.kind == largeBatch
	if g.load.IsBench && !g.load.IsDirect && !isUnrouted {
		node = g.selectByLoad(group, node)
	}
	for i := 0; i < 2*layout.ReplicaCount && (i == 0 && isUnrouted || g.isAvoided(node)); i++ {
		if isUnrouted {
			node = layout.NodeID(g.random.IntN(len(g.cluster.Nodes)))
		} else {
			node = group.Members[g.random.IntN(layout.ReplicaCount)]
		}
	}
	return node
}

func (g *generator) startOperation(kind operationKind, scheduledAt time.Duration, calls ...gateway.Call) {
	g.activeCounts[kind]++
	g.records = append(g.records, record{kind: kind, scheduledAt: scheduledAt})
	g.sendAttempt(&operation{kind: kind, calls: calls, scheduledAt: scheduledAt, recordIndex: len(g.records) - 1})
}

func (g *generator) sendAttempt(o *operation) {
	if o.attemptCount == cmp.Or(g.load.MaxAttemptCount, -1) || o.kind == greedyCheckout && o.attemptCount > 0 {
		g.finishOperation(o, failed)
		return
	}
	a := &attempt{operation: o, generator: g, node: g.selectNode(o), sentAt: g.now, isMultiplexed: !g.load.IsUnrouted || g.load.KeepsHTTP2}
	a.Calls, a.wasLeader = slices.Clone(o.calls), a.node == g.leaders[o.calls[0].Group].Node
	if o.attemptCount == 0 {
		g.records[o.recordIndex].firstNode = a.node
	}
	o.attemptCount++
	if o.kind.isStandard() {
		g.attempts = append(g.attempts, a)
	}
	g.writeFrame(a.node, frame{attempt: a})
}

func (g *generator) writeFrame(node layout.NodeID, f frame) {
	if g.output[node] == nil {
		g.written = append(g.written, node)
	}
	g.output[node] = append(g.output[node], f)
}

func (g *generator) receiveResponses(attempts []*attempt) {
	g.tunnel.addPacket(len(attempts)*responseBytes, func(time.Duration) {
		for _, a := range attempts {
			g.receiveResponse(a)
		}
	})
}

func (g *generator) receiveResponse(a *attempt) {
	g.connections[a.node].observeLatency(g.now - a.sentAt)
	g.answeredAt[a.node] = g.now
	if a.isFinished {
		return
	}
	a.isFinished = true
	var refused []gateway.Call
	for _, call := range a.Calls {
		if call.Response.Code == schema.Overloaded || call.Response.Code == schema.Unavailable {
			refused = append(refused, call)
			continue
		}
		checkResponse(call)
		if a.operation.kind == checkout {
			g.lastCheckout = call.Request
		}
		if a.operation.kind == largeWrite {
			g.largeRecords = append(g.largeRecords, call.Response.Body)
		}
		if !a.operation.kind.isStandard() {
			g.bulkTimes = append(g.bulkTimes, g.now)
		}
	}
	a.operation.calls = refused
	if len(refused) == 0 {
		a.recordStep(&g.recorder, trace.CheckoutScheduled, a.operation.scheduledAt)
		a.recordStep(&g.recorder, trace.CheckoutCompleted, g.now)
		g.budgets[a.Calls[0].Group].RecordAnswer(a.operation.attemptCount)
		g.finishOperation(a.operation, answered)
		return
	}
	if a.operation.kind.isStandard() {
		g.shedTimes = append(g.shedTimes, g.now)
	}
	if g.load.HasRetryBudget {
		g.addToBudget(a.operation, refused[0].Response.Code == schema.Overloaded)
		return
	}
	g.schedule(max(g.now, a.sentAt+AttemptTimeout), func() { g.sendAttempt(a.operation) })
}

func (g *generator) finishOperation(o *operation, result result) {
	g.activeCounts[o.kind]--
	g.records[o.recordIndex].finishedAt, g.records[o.recordIndex].result = g.now, result
}
