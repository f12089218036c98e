package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clusterconfig "heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

var (
	failoverSeedCount = flag.Uint64("failover-seed-count", 300, "the number of seeds of TestFailoverKeepsLatency, from -first-seed")
	failoverLimit     = flag.Duration("failover-limit", clientTimeout*4/5, "the wait at which TestFailoverKeepsLatency fails")
)

const (
	zoneDelay = time.Millisecond
	// Traffic is dense just before the fault, so that the followers' logs differ as they do under load.
	sparseRequestInterval, denseRequestInterval = 15 * time.Millisecond, 300 * time.Microsecond
	denseDuration                               = 20 * time.Millisecond
	// rejoinDuration covers the return of the groups to their preferred leaders.
	rejoinDuration = 1800 * time.Millisecond
	// maxStall is the longest delay of a healthy node's disk or scheduler in a run with stalls.
	maxStall = 30 * time.Millisecond
	// maxWindowDuration is for how long a congestion window can last, which is TCP's least retransmission timeout.
	maxWindowDuration = 200 * time.Millisecond
)

// failover is a run on the default ten nodes, in which one leader or one zone fails and returns under steady traffic.
type failover struct {
	*simulation
	zones           []string // by node
	faultyNodes     []*node
	customers       [][]byte
	requestInterval time.Duration // 0 ends the traffic
	pendingCount    int
	// longestWaits is by the name of the phase in which the request was sent.
	phase        string
	longestWaits map[string]time.Duration
}

func newFailover(seed uint64, placement *clusterconfig.Config) *failover {
	random := rand.New(rand.NewPCG(seed, 0))
	f := &failover{longestWaits: map[string]time.Duration{}, simulation: &simulation{
		random: random, trace: getTraceWriter(), counters: Counters{}, layout: layout.New(placement.Layout.Groups, 0),
		config: config{
			retainedLogBytes: 8 << 20, segmentBytes: 64 << 10, checkpointLogBytes: 8 << 20, checkpointInterval: time.Minute, gatewayTimeout: gateway.DefaultTimeout,
			linkDelay: 200 * time.Microsecond, actorDelay: drawElement(random, 50*time.Microsecond, 500*time.Microsecond),
			syncDelay: drawElement(random, time.Millisecond, 4*time.Millisecond, 10*time.Millisecond),
		},
	}}
	for range f.layout.Groups {
		f.groups = append(f.groups, newGroupHistory())
	}
	for _, n := range placement.Nodes {
		f.nodes, f.zones = append(f.nodes, newNode(f.simulation, n.ID)), append(f.zones, n.Zone)
	}
	f.network, f.history.gateways = newNetwork(len(f.nodes)), f.nodes
	f.network.intercept = func(m message.Message) bool {
		isRemote := f.zones[m.From.Node] != f.zones[m.To.Node]
		if isRemote {
			f.schedule(zoneDelay, func() { f.transmit(m) })
		}
		return isRemote
	}
	return f
}

func (f *failover) createRows() {
	f.sendUntilAnswered(f.newSKUCreation(schema.Row{Name: skuName, Quantity: 1e9, Price: unitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	for i := range 24 {
		name := fmt.Append(nil, "customer-", i)
		f.customers = append(f.customers, name)
		f.sendUntilAnswered(f.newRequest(layout.Order, layout.HashSlot(name), schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: name, Quantity: 1e9}}}))
	}
	f.runUntil("the initial rows", f.history.isAnswered)
	f.runUntil("the preferred leaders", func() bool {
		return f.isSettled() && !slices.ContainsFunc(f.layout.Groups, func(g layout.Group) bool { return f.getLeader(g.ID).id != g.GetPreferredLeader() })
	})
}

// sendRequests sends one checkout or read to a healthy node, and schedules the next.
func (f *failover) sendRequests() {
	if f.requestInterval == 0 {
		return
	}
	f.schedule(f.drawDuration(2*f.requestInterval), f.sendRequests)
	kind, body := layout.Order, schema.Request{
		Operation: schema.Checkout, Owner: drawElement(f.random, f.customers...), Key: fmt.Append(nil, f.history.advanceTime()),
		Cart: schema.Cart{Lines: []schema.Line{{SKU: skuName, Quantity: 1, UnitPrice: unitPrice}}},
	}
	if f.drawChance(5) {
		kind, body = layout.Payment, schema.Request{Operation: schema.GetRow, Owner: body.Owner}
	} else if f.drawChance(5) {
		kind, body = layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: skuName}
	}
	n, group := drawElement(f.random, f.listOtherNodes(f.faultyNodes)...), f.layout.FindGroup(kind, layout.HashSlot(body.Owner))
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: group, Request: body.Append(nil)}}, Timeout: gateway.DefaultTimeout}
	phase, sentAt := f.phase, f.now
	f.pendingCount++
	submission.OnDone = func() {
		requireEqual("the response code", submission.Calls[0].Response.Code, schema.OK)
		if f.now-sentAt >= *failoverLimit {
			failf("slow answer: a %s for g%d, sent to %v at %v (%s), waited %v", operationNames[body.Operation], group, n, sentAt, phase, f.now-sentAt)
		}
		f.pendingCount--
		f.longestWaits[phase] = max(f.longestWaits[phase], f.now-sentAt)
	}
	n.postEvent(message.GatewayPort, []*gateway.Submission{submission})
}

// finishRequests ends the traffic and waits for its answers.
func (f *failover) finishRequests() {
	f.requestInterval = 0
	f.runUntil("an answer to every request", func() bool { return f.pendingCount == 0 })
}

// stallHealthyNodes keeps delaying the disk or all actors of random nodes, as a busy machine does.
func (f *failover) stallHealthyNodes() {
	f.schedule(f.drawDuration(2*maxStall), f.stallHealthyNodes)
	if n := drawElement(f.random, f.listOtherNodes(f.faultyNodes)...); f.drawChance(50) {
		n.blockActors(f.drawDuration(maxStall), message.LogPort)
	} else {
		n.blockActors(f.drawDuration(maxStall))
	}
}

func (f *failover) run() {
	f.createRows()
	leader := f.getLeader(drawElement(f.random, f.layout.Groups...).ID)
	scope, faultName := drawElement(f.random, "leader", "zone"), drawElement(f.random, "kill", "reboot", "pause", "isolate", "cut-input", "cut-input-tcp", "cut-output", "stall-disk")
	if f.faultyNodes = []*node{leader}; scope == "zone" {
		zone := drawElement(f.random, f.zones[leader.id], drawElement(f.random, f.zones...))
		f.faultyNodes = slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return f.zones[n.id] != zone })
	}
	if f.drawChance(50) {
		f.stallHealthyNodes()
	}
	f.phase, f.requestInterval = faultName+" "+scope, sparseRequestInterval
	f.sendRequests()
	f.runFor(50*time.Millisecond + f.drawDuration(250*time.Millisecond))
	f.requestInterval = denseRequestInterval
	f.runFor(denseDuration)
	f.requestInterval = sparseRequestInterval

	// A node that returns during the election can disturb it.
	duration := drawElement(f.random, 700*time.Millisecond, 100*time.Millisecond+f.drawDuration(400*time.Millisecond))
	for _, n := range f.faultyNodes {
		switch faultName {
		case "pause":
			n.blockActors(duration)
		case "isolate":
			f.splitNetwork([]*node{n}, f.listOtherNodes(f.faultyNodes), duration)
		case "cut-input":
			f.cutLinks(f.listOtherNodes(f.faultyNodes), []*node{n}, duration)
		case "cut-input-tcp": // Without acknowledgements, TCP stops sending when its window is full.
			f.cutLinks(f.listOtherNodes(f.faultyNodes), []*node{n}, duration)
			windowDuration := f.drawDuration(min(duration, maxWindowDuration))
			f.schedule(windowDuration, func() { f.cutLinks([]*node{n}, f.listOtherNodes(f.faultyNodes), duration-windowDuration) })
		case "cut-output":
			f.cutLinks([]*node{n}, f.listOtherNodes(f.faultyNodes), duration)
		case "stall-disk":
			n.blockActors(duration, message.LogPort)
		default:
			n.stopProcess(faultName == "reboot")
			f.schedule(duration, n.startProcess)
		}
		if faultName == "kill" { // A reset follows the last message on its connection.
			f.schedule(2*zoneDelay, func() {
				for _, peer := range f.nodes {
					peer.postEvent(message.ReplicationPort, message.PeerDown{Node: n.id})
				}
			})
		}
	}
	f.runFor(max(duration, clientTimeout))
	f.phase = "rejoin"
	f.runFor(rejoinDuration)
	f.finishRequests()
}

func newDefaultPlacement(t *testing.T) *clusterconfig.Config {
	t.Helper()
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: 1})
	if err != nil {
		t.Fatal(err)
	}
	placement, err := clusterconfig.Create(t.TempDir(), topology)
	if err != nil {
		t.Fatal(err)
	}
	return placement
}

// runFailoverSeeds runs script on the default placement with each seed below seedCount.
func runFailoverSeeds(t *testing.T, seedCount uint64, script func(*failover)) {
	t.Helper()
	placement := newDefaultPlacement(t)
	for seed := range seedCount {
		f := newFailover(seed, placement)
		if result := f.runProtected(func() { script(f) }); result.Err != nil {
			t.Fatalf("seed %d failed %v", seed, result.Err)
		}
	}
}

func TestFailoverKeepsLatency(t *testing.T) {
	placement := newDefaultPlacement(t)
	var (
		startedCount atomic.Uint64
		workers      sync.WaitGroup
		mutex        sync.Mutex
		waitsByPhase = map[string][]time.Duration{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < *failoverSeedCount; offset = startedCount.Add(1) - 1 {
				f := newFailover(*firstSeed+offset, placement)
				if result := f.runProtected(f.run); result.Err != nil {
					t.Errorf("seed %d failed %v\nreplay: go test ./internal/testing/sim -run %s -first-seed %[1]d -failover-seed-count 1 -trace-steps", *firstSeed+offset, result.Err, t.Name())
				}
				mutex.Lock()
				for phase, wait := range f.longestWaits {
					waitsByPhase[phase] = append(waitsByPhase[phase], wait.Round(time.Millisecond))
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, phase := range slices.Sorted(maps.Keys(waitsByPhase)) {
		waits := slices.Sorted(slices.Values(waitsByPhase[phase]))
		t.Logf("%-17s %6d runs, longest wait: median %v, p99 %v, maximum %v", phase, len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
	}
}

// The seed once showed journal/bugs/overload/late-resend-after-short-cut.md. A change of any message can give it another fault.
func TestFailoverPassesPreviouslyFailingSeed(t *testing.T) {
	const seed = 2131
	f := newFailover(seed, newDefaultPlacement(t))
	if result := f.runProtected(f.run); result.Err != nil {
		t.Fatalf("seed %d failed %v", seed, result.Err)
	}
}

// Three healthy members reach each other, but the leader hears from only two of them, which cannot commit without its disk.
func TestLeaderWithFullDiskAndTwoFollowersTransfersLeadership(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.listMembers(orderGroup)
		members[4].stopProcess(false)
		s.splitNetwork(members[:1], members[3:], forever)
		members[0].fillDisk(forever)
		checkout := s.newCheckout("key", 1)
		s.history.gateways = []*node{s.client}
		s.sendUntilAnswered(checkout)
		s.awaitOutcome(checkout, schema.OK)
		s.requireSold(1)
	})
}

func TestLeadershipMovesToFirstRankedSurvivor(t *testing.T) {
	runFailoverSeeds(t, 10, func(f *failover) {
		f.createRows()
		group := drawElement(f.random, f.layout.Groups...)
		successor := f.nodes[group.ListRankedMembers()[1]]
		successor.blockActors(clientTimeout)
		f.nodes[group.GetPreferredLeader()].stopProcess(false)
		f.runFor(clientTimeout)
		requireEqual("whether the blocked member won the election", f.getLeader(group.ID) == successor, false)
		f.runFor(2 * time.Second)
		requireEqual("the leader of "+group.Name, f.getLeader(group.ID).id, successor.id)
	})
}

// A group stops from the start of a transfer until the successor has the whole log.
func TestLeadershipDoesNotReturnToLaggingMember(t *testing.T) {
	const lag, maxWait = 140 * time.Millisecond, 100 * time.Millisecond
	runFailoverSeeds(t, 5, func(f *failover) {
		f.syncDelay = time.Millisecond
		f.createRows()
		group := f.layout.ListGroups(layout.Inventory)[0]
		preferred := f.nodes[group.GetPreferredLeader()]
		f.faultyNodes, f.requestInterval = []*node{preferred}, 4*time.Millisecond
		f.sendRequests()
		preferred.stopProcess(false) // A paused leader would be demoted, and not get its groups back.
		f.runFor(clientTimeout)
		preferred.startProcess()

		delayAcknowledgements, intercept := true, f.network.intercept
		f.network.intercept = func(m message.Message) bool {
			if !delayAcknowledgements || m.From.Node != preferred.id {
				return intercept(m)
			}
			f.schedule(lag, func() { f.transmit(m) })
			return true
		}
		f.phase = "lagging"
		f.runFor(2 * time.Second)
		if wait := f.longestWaits[f.phase]; wait == 0 || wait > maxWait {
			failf("the longest wait was %v while the preferred leader lagged by %v, expected at most %v", wait, lag, maxWait)
		}
		delayAcknowledgements = false
		f.runUntil("the preferred leader", func() bool { return f.getLeader(group.ID) == preferred })
	})
}

// The first in rank campaigns before the others, with an equal log, and never hears their grants.
func TestFollowersDoNotWaitForCandidateThatCannotReceive(t *testing.T) {
	runFailoverSeeds(t, 10, func(f *failover) {
		f.createRows()
		members := f.layout.Groups[0].ListRankedMembers()
		leader, candidate := f.nodes[members[0]], f.nodes[members[1]]
		f.faultyNodes, f.requestInterval = []*node{leader, candidate}, sparseRequestInterval
		f.splitNetwork([]*node{leader}, f.listOtherNodes([]*node{leader}), time.Second)
		f.cutLinks(f.listOtherNodes(f.faultyNodes), []*node{candidate}, time.Second)
		f.sendRequests()
		f.runFor(time.Second)
		f.finishRequests()
	})
}

func TestLeaderWithStalledDiskAnswersUntilItIsReplaced(t *testing.T) {
	runFailoverSeeds(t, 5, func(f *failover) {
		f.syncDelay = time.Millisecond
		f.createRows()
		group := f.layout.ListGroups(layout.Inventory)[0].ID
		leader := f.getLeader(group)
		f.requestInterval = 4 * time.Millisecond
		f.sendRequests()
		leader.blockActors(time.Second, message.LogPort)
		f.runFor(clientTimeout)
		f.finishRequests()
		requireEqual("whether the leader was replaced", f.getLeader(group) != leader, true)
		if wait := f.longestWaits[f.phase]; wait > 100*time.Millisecond {
			failf("slow answer: a request waited %v for the leader's disk", wait)
		}
	})
}

func TestStallOfAllDisksReplacesNoLeader(t *testing.T) {
	runFailoverSeeds(t, 5, func(f *failover) {
		f.createRows()
		electionCount := f.counters["elections"]
		f.requestInterval = 4 * time.Millisecond
		f.sendRequests()
		for _, n := range f.nodes {
			n.blockActors(250*time.Millisecond, message.LogPort)
		}
		f.runFor(2 * time.Second)
		requireEqual("the number of elections", f.counters["elections"], electionCount)
	})
}

// Only a leader that is slower than a quorum may be replaced, and the same stall on all machines is no reason.
func TestSlowLogWriteOnNodesThatWaitForCPUCausesNoNeedlessElection(t *testing.T) {
	for _, isUniform := range []bool{true, false} {
		runFailoverSeeds(t, 5, func(f *failover) {
			f.createRows()
			group := f.layout.ListGroups(layout.Inventory)[0].ID
			leader := f.getLeader(group)
			slowNodes, maxWait, electionCount := []*node{leader}, 200*time.Millisecond, f.counters["elections"]
			if isUniform {
				slowNodes, maxWait = f.nodes, clientTimeout
			}
			f.requestInterval = 4 * time.Millisecond
			f.sendRequests()
			changeCount := 0
			for round := range 200 {
				for _, n := range slowNodes {
					if round < 100 {
						n.blockActors(15*time.Millisecond, message.ReplicationPort)
					} else if round == 100 {
						n.blockActors(250*time.Millisecond, message.LogPort)
					}
				}
				f.runFor(20 * time.Millisecond)
				if current := f.getLeader(group); current != leader {
					leader = current
					changeCount++
				}
			}
			f.finishRequests()
			if isUniform {
				requireEqual("the number of elections", f.counters["elections"], electionCount)
			}
			if wait := f.longestWaits[f.phase]; changeCount > 1 || wait >= maxWait {
				failf("%d leader changes and a wait of %v, expected at most 1 and less than %v", changeCount, wait, maxWait)
			}
		})
	}
}
