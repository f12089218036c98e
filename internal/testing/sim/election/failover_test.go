package election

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
	"heathmoor.example/checkoutdb/internal/testing/sim"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

var (
	failoverSeedCount = flag.Uint64("failover-seed-count", 300, "the number of seeds of TestFailoverKeepsLatency, from -first-seed")
	failoverLimit     = flag.Duration("failover-limit", sim.ClientTimeout*4/5, "the wait at which TestFailoverKeepsLatency fails")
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
	*sim.Simulation
	zones           []string // by node
	faultyNodes     []*sim.Node
	customers       [][]byte
	requestInterval time.Duration // 0 ends the traffic
	pendingCount    int
	// longestWaits is by the name of the phase in which the request was sent.
	phase        string
	longestWaits map[string]time.Duration
}

func newFailover(seed uint64, placement *clusterconfig.Config) *failover {
	random := rand.New(rand.NewPCG(seed, 0))
	f := &failover{longestWaits: map[string]time.Duration{}, Simulation: &sim.Simulation{
		Random: random, Trace: sim.GetTraceWriter(), Counters: sim.Counters{}, Layout: layout.New(placement.Layout.Groups, 0),
		Config: sim.Config{
			RetainedLogBytes: 8 << 20, SegmentBytes: 64 << 10, CheckpointLogBytes: 8 << 20, CheckpointInterval: time.Minute, GatewayTimeout: gateway.DefaultTimeout,
			LinkDelay: 200 * time.Microsecond, ActorDelay: sim.DrawElement(random, 50*time.Microsecond, 500*time.Microsecond),
			SyncDelay: sim.DrawElement(random, time.Millisecond, 4*time.Millisecond, 10*time.Millisecond),
		},
	}}
	for range f.Layout.Groups {
		f.Groups = append(f.Groups, sim.NewGroupHistory())
	}
	for _, n := range placement.Nodes {
		f.Nodes, f.zones = append(f.Nodes, sim.NewNode(f.Simulation, n.ID)), append(f.zones, n.Zone)
	}
	f.Network, f.History.Gateways = sim.NewNetwork(len(f.Nodes)), f.Nodes
	f.Network.Intercept = func(m message.Message) bool {
		isRemote := f.zones[m.From.Node] != f.zones[m.To.Node]
		if isRemote {
			f.Schedule(zoneDelay, func() { f.Transmit(m) })
		}
		return isRemote
	}
	return f
}

func (f *failover) createRows() {
	f.SendUntilAnswered(f.NewSKUCreation(schema.Row{Name: sim.SKUName, Quantity: 1e9, Price: sim.UnitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	for i := range 24 {
		name := fmt.Append(nil, "customer-", i)
		f.customers = append(f.customers, name)
		f.SendUntilAnswered(f.NewRequest(layout.Order, layout.HashSlot(name), schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: name, Quantity: 1e9}}}))
	}
	f.RunUntil("the initial rows", f.History.IsAnswered)
	f.RunUntil("the preferred leaders", func() bool {
		return f.IsSettled() && !slices.ContainsFunc(f.Layout.Groups, func(g layout.Group) bool { return f.GetLeader(g.ID).ID != g.GetPreferredLeader() })
	})
}

// sendRequests sends one checkout or read to a healthy node, and schedules the next.
func (f *failover) sendRequests() {
	if f.requestInterval == 0 {
		return
	}
	f.Schedule(f.DrawDuration(2*f.requestInterval), f.sendRequests)
	kind, body := layout.Order, schema.Request{
		Operation: schema.Checkout, Owner: sim.DrawElement(f.Random, f.customers...), Key: fmt.Append(nil, f.History.AdvanceTime()),
		Cart: schema.Cart{Lines: []schema.Line{{SKU: sim.SKUName, Quantity: 1, UnitPrice: sim.UnitPrice}}},
	}
	if f.DrawChance(5) {
		kind, body = layout.Payment, schema.Request{Operation: schema.GetRow, Owner: body.Owner}
	} else if f.DrawChance(5) {
		kind, body = layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sim.SKUName}
	}
	n, group := sim.DrawElement(f.Random, f.ListOtherNodes(f.faultyNodes)...), f.Layout.FindGroup(kind, layout.HashSlot(body.Owner))
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: group, Request: body.Append(nil)}}, Timeout: gateway.DefaultTimeout}
	phase, sentAt := f.phase, f.Now
	f.pendingCount++
	submission.OnDone = func() {
		sim.RequireEqual("the response code", submission.Calls[0].Response.Code, schema.OK)
		if f.Now-sentAt >= *failoverLimit {
			sim.Failf("slow answer: a %s for g%d, sent to %v at %v (%s), waited %v", sim.OperationNames[body.Operation], group, n, sentAt, phase, f.Now-sentAt)
		}
		f.pendingCount--
		f.longestWaits[phase] = max(f.longestWaits[phase], f.Now-sentAt)
	}
	n.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
}

// finishRequests ends the traffic and waits for its answers.
func (f *failover) finishRequests() {
	f.requestInterval = 0
	f.RunUntil("an answer to every request", func() bool { return f.pendingCount == 0 })
}

// stallHealthyNodes keeps delaying the disk or all actors of random nodes, as a busy machine does.
func (f *failover) stallHealthyNodes() {
	f.Schedule(f.DrawDuration(2*maxStall), f.stallHealthyNodes)
	if n := sim.DrawElement(f.Random, f.ListOtherNodes(f.faultyNodes)...); f.DrawChance(50) {
		n.BlockActors(f.DrawDuration(maxStall), message.LogPort)
	} else {
		n.BlockActors(f.DrawDuration(maxStall))
	}
}

func (f *failover) run() {
	f.createRows()
	leader := f.GetLeader(sim.DrawElement(f.Random, f.Layout.Groups...).ID)
	scope, faultName := sim.DrawElement(f.Random, "leader", "zone"), sim.DrawElement(f.Random, "kill", "reboot", "pause", "isolate", "cut-input", "cut-input-tcp", "cut-output", "stall-disk")
	if f.faultyNodes = []*sim.Node{leader}; scope == "zone" {
		zone := sim.DrawElement(f.Random, f.zones[leader.ID], sim.DrawElement(f.Random, f.zones...))
		f.faultyNodes = slices.DeleteFunc(slices.Clone(f.Nodes), func(n *sim.Node) bool { return f.zones[n.ID] != zone })
	}
	if f.DrawChance(50) {
		f.stallHealthyNodes()
	}
	f.phase, f.requestInterval = faultName+" "+scope, sparseRequestInterval
	f.sendRequests()
	f.RunFor(50*time.Millisecond + f.DrawDuration(250*time.Millisecond))
	f.requestInterval = denseRequestInterval
	f.RunFor(denseDuration)
	f.requestInterval = sparseRequestInterval

	// A node that returns during the election can disturb it.
	duration := sim.DrawElement(f.Random, 700*time.Millisecond, 100*time.Millisecond+f.DrawDuration(400*time.Millisecond))
	for _, n := range f.faultyNodes {
		switch faultName {
		case "pause":
			n.BlockActors(duration)
		case "isolate":
			f.SplitNetwork([]*sim.Node{n}, f.ListOtherNodes(f.faultyNodes), duration)
		case "cut-input":
			f.CutLinks(f.ListOtherNodes(f.faultyNodes), []*sim.Node{n}, duration)
		case "cut-input-tcp": // Without acknowledgements, TCP stops sending when its window is full.
			f.CutLinks(f.ListOtherNodes(f.faultyNodes), []*sim.Node{n}, duration)
			windowDuration := f.DrawDuration(min(duration, maxWindowDuration))
			f.Schedule(windowDuration, func() { f.CutLinks([]*sim.Node{n}, f.ListOtherNodes(f.faultyNodes), duration-windowDuration) })
		case "cut-output":
			f.CutLinks([]*sim.Node{n}, f.ListOtherNodes(f.faultyNodes), duration)
		case "stall-disk":
			n.BlockActors(duration, message.LogPort)
		default:
			n.StopProcess(faultName == "reboot")
			f.Schedule(duration, n.StartProcess)
		}
		if faultName == "kill" { // A reset follows the last message on its connection.
			f.Schedule(2*zoneDelay, func() {
				for _, peer := range f.Nodes {
					peer.PostEvent(message.ReplicationPort, message.PeerDown{Node: n.ID})
				}
			})
		}
	}
	f.RunFor(max(duration, sim.ClientTimeout))
	f.phase = "rejoin"
	f.RunFor(rejoinDuration)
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
		if result := f.RunProtected(func() { script(f) }); result.Err != nil {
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
				f := newFailover(*sim.FirstSeed+offset, placement)
				if result := f.RunProtected(f.run); result.Err != nil {
					t.Errorf("seed %d failed %v\nreplay: go test ./internal/testing/sim/... -run %s -first-seed %[1]d -failover-seed-count 1 -trace-steps", *sim.FirstSeed+offset, result.Err, t.Name())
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
	if result := f.RunProtected(f.run); result.Err != nil {
		t.Fatalf("seed %d failed %v", seed, result.Err)
	}
}

// Three healthy members reach each other, but the leader hears from only two of them, which cannot commit without its disk.
func TestLeaderWithFullDiskAndTwoFollowersTransfersLeadership(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		members[4].StopProcess(false)
		s.SplitNetwork(members[:1], members[3:], sim.Forever)
		members[0].FillDisk(sim.Forever)
		checkout := s.NewCheckout("key", 1)
		s.History.Gateways = []*sim.Node{s.Client}
		s.SendUntilAnswered(checkout)
		s.AwaitOutcome(checkout, schema.OK)
		s.RequireSold(1)
	})
}

func TestLeadershipMovesToFirstRankedSurvivor(t *testing.T) {
	runFailoverSeeds(t, 10, func(f *failover) {
		f.createRows()
		group := sim.DrawElement(f.Random, f.Layout.Groups...)
		successor := f.Nodes[group.ListRankedMembers()[1]]
		successor.BlockActors(sim.ClientTimeout)
		f.Nodes[group.GetPreferredLeader()].StopProcess(false)
		f.RunFor(sim.ClientTimeout)
		sim.RequireEqual("whether the blocked member won the election", f.GetLeader(group.ID) == successor, false)
		f.RunFor(2 * time.Second)
		sim.RequireEqual("the leader of "+group.Name, f.GetLeader(group.ID).ID, successor.ID)
	})
}

// A group stops from the start of a transfer until the successor has the whole log.
func TestLeadershipDoesNotReturnToLaggingMember(t *testing.T) {
	const lag, maxWait = 140 * time.Millisecond, 100 * time.Millisecond
	runFailoverSeeds(t, 5, func(f *failover) {
		f.SyncDelay = time.Millisecond
		f.createRows()
		group := f.Layout.ListGroups(layout.Inventory)[0]
		preferred := f.Nodes[group.GetPreferredLeader()]
		f.faultyNodes, f.requestInterval = []*sim.Node{preferred}, 4*time.Millisecond
		f.sendRequests()
		preferred.StopProcess(false) // A paused leader would be demoted, and not get its groups back.
		f.RunFor(sim.ClientTimeout)
		preferred.StartProcess()

		delayAcknowledgements, intercept := true, f.Network.Intercept
		f.Network.Intercept = func(m message.Message) bool {
			if !delayAcknowledgements || m.From.Node != preferred.ID {
				return intercept(m)
			}
			f.Schedule(lag, func() { f.Transmit(m) })
			return true
		}
		f.phase = "lagging"
		f.RunFor(2 * time.Second)
		if wait := f.longestWaits[f.phase]; wait == 0 || wait > maxWait {
			sim.Failf("the longest wait was %v while the preferred leader lagged by %v, expected at most %v", wait, lag, maxWait)
		}
		delayAcknowledgements = false
		f.RunUntil("the preferred leader", func() bool { return f.GetLeader(group.ID) == preferred })
	})
}

// The first in rank campaigns before the others, with an equal log, and never hears their grants.
func TestFollowersDoNotWaitForCandidateThatCannotReceive(t *testing.T) {
	runFailoverSeeds(t, 10, func(f *failover) {
		f.createRows()
		members := f.Layout.Groups[0].ListRankedMembers()
		leader, candidate := f.Nodes[members[0]], f.Nodes[members[1]]
		f.faultyNodes, f.requestInterval = []*sim.Node{leader, candidate}, sparseRequestInterval
		f.SplitNetwork([]*sim.Node{leader}, f.ListOtherNodes([]*sim.Node{leader}), time.Second)
		f.CutLinks(f.ListOtherNodes(f.faultyNodes), []*sim.Node{candidate}, time.Second)
		f.sendRequests()
		f.RunFor(time.Second)
		f.finishRequests()
	})
}

func TestLeaderWithStalledDiskAnswersUntilItIsReplaced(t *testing.T) {
	runFailoverSeeds(t, 5, func(f *failover) {
		f.SyncDelay = time.Millisecond
		f.createRows()
		group := f.Layout.ListGroups(layout.Inventory)[0].ID
		leader := f.GetLeader(group)
		f.requestInterval = 4 * time.Millisecond
		f.sendRequests()
		leader.BlockActors(time.Second, message.LogPort)
		f.RunFor(sim.ClientTimeout)
		f.finishRequests()
		sim.RequireEqual("whether the leader was replaced", f.GetLeader(group) != leader, true)
		if wait := f.longestWaits[f.phase]; wait > 100*time.Millisecond {
			sim.Failf("slow answer: a request waited %v for the leader's disk", wait)
		}
	})
}

func TestStallOfAllDisksReplacesNoLeader(t *testing.T) {
	runFailoverSeeds(t, 5, func(f *failover) {
		f.createRows()
		electionCount := f.Counters["elections"]
		f.requestInterval = 4 * time.Millisecond
		f.sendRequests()
		for _, n := range f.Nodes {
			n.BlockActors(250*time.Millisecond, message.LogPort)
		}
		f.RunFor(2 * time.Second)
		sim.RequireEqual("the number of elections", f.Counters["elections"], electionCount)
	})
}

// Only a leader that is slower than a quorum may be replaced, and the same stall on all machines is no reason.
func TestSlowLogWriteOnNodesThatWaitForCPUCausesNoNeedlessElection(t *testing.T) {
	for _, isUniform := range []bool{true, false} {
		runFailoverSeeds(t, 5, func(f *failover) {
			f.createRows()
			group := f.Layout.ListGroups(layout.Inventory)[0].ID
			leader := f.GetLeader(group)
			slowNodes, maxWait, electionCount := []*sim.Node{leader}, 200*time.Millisecond, f.Counters["elections"]
			if isUniform {
				slowNodes, maxWait = f.Nodes, sim.ClientTimeout
			}
			f.requestInterval = 4 * time.Millisecond
			f.sendRequests()
			changeCount := 0
			for round := range 200 {
				for _, n := range slowNodes {
					if round < 100 {
						n.BlockActors(15*time.Millisecond, message.ReplicationPort)
					} else if round == 100 {
						n.BlockActors(250*time.Millisecond, message.LogPort)
					}
				}
				f.RunFor(20 * time.Millisecond)
				if current := f.GetLeader(group); current != leader {
					leader = current
					changeCount++
				}
			}
			f.finishRequests()
			if isUniform {
				sim.RequireEqual("the number of elections", f.Counters["elections"], electionCount)
			}
			if wait := f.longestWaits[f.phase]; changeCount > 1 || wait >= maxWait {
				sim.Failf("%d leader changes and a wait of %v, expected at most 1 and less than %v", changeCount, wait, maxWait)
			}
		})
	}
}
