package loadsim

import (
	"cmp"
	"flag"
	"reflect"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

var (
	nodeCount       = flag.Int("nodes", 0, "the number of nodes of TestPrediction, a multiple of 5; 0 skips it")
	paymentCount    = flag.Int("payment-nodes", 0, "how many of them are payment nodes; 0 means half")
	inventoryGroups = flag.Int("inventory-groups", 0, "the number of inventory groups; 0 means the default")
	coreCount       = flag.Int("cores", 2, "cores per machine")
	sharedCoreCount = flag.Int("shared-cores", 0, "the cores of one machine that has all nodes; 0 means a machine each")
	generatorCount  = flag.Int("generators", 1, "the number of client machines")
	rate            = flag.Float64("rate", 15_000, "checkouts per second")
	isUnrouted      = flag.Bool("unrouted", false, "send HTTP/1.1 requests to random nodes")
	isSmallVM       = flag.Bool("small-vm", false, "use the costs of small virtual machines")
	faultName       = flag.String("fault", "", "zone, kill, pause, delay, loss, bandwidth, iops or cpu, at the hot SKU's leader")
	secondCount     = flag.Int("seconds", 2, "the duration of each of the phases before, during and after the fault")
	interval        = flag.Duration("interval", time.Second, "the time that each line of the output covers")
	seed            = flag.Uint64("seed", 1, "the seed of every test")
)

var degradations = map[string]Conditions{
	"pause": {StoppedPercent: 100}, "delay": {Delay: 80 * time.Millisecond}, "loss": {LossPercent: 10},
	"bandwidth": {MbitPerSecond: 20}, "iops": {IOPS: 100}, "cpu": {StoppedPercent: 80},
}

// TestPrediction prints each second of the run that the flags describe. It fails only on a wrong answer.
func TestPrediction(t *testing.T) {
	if *nodeCount == 0 {
		t.Skip("needs -nodes")
	}
	options := Options{
		Seed: *seed, PaymentNodeCount: cmp.Or(*paymentCount, *nodeCount/10*5), CoreCount: *coreCount, GeneratorCount: *generatorCount,
		SharedCoreCount: *sharedCoreCount, GroupCounts: config.GroupCounts{InventoryGroups: *inventoryGroups},
	}
	options.OrderNodeCount = *nodeCount - options.PaymentNodeCount
	if *isSmallVM {
		options.Costs = NewSmallVMCosts()
	}
	c := Start(options)
	c.SetLoad(Load{Rate: *rate, IsUnrouted: *isUnrouted, MaxAttemptCount: 6})
	phases := runSeconds(c, *secondCount)
	var faulty []layout.NodeID
	if *faultName != "" {
		faulty = []layout.NodeID{c.GetLeader(c.GetHotSKUGroup())}
		repair := c.Restart
		switch conditions, isKnown := degradations[*faultName]; {
		case isKnown:
			c.SetConditions(conditions, faulty...)
			repair = func(nodes ...layout.NodeID) { c.SetConditions(Conditions{}, nodes...) }
		case *faultName == "kill":
			c.Kill(faulty...)
		case *faultName == "zone":
			faulty = c.SelectNodes(c.Nodes[faulty[0]].Zone)
			c.PowerOff(faulty...)
		default:
			t.Fatalf("-fault has the unknown value %q", *faultName)
		}
		phases = append(phases, runSeconds(c, *secondCount)...)
		repair(faulty...)
		phases = append(phases, runSeconds(c, *secondCount)...)
	}
	for _, phase := range phases {
		t.Logf("%v: %v", phase.Start-phases[0].Start, phase.Summarize(faulty...))
	}
	for _, group := range []layout.GroupID{0, c.GetHotSKUGroup(), c.Layout.ListGroups(layout.Payment)[0].ID} {
		usage, members := phases[*secondCount-1].Usage, c.Layout.Groups[group].Members
		t.Logf("%s: node %d %+v, follower %+v", c.Layout.Groups[group].Name, members[0], usage[members[0]], usage[members[4]])
	}
}

func runSeconds(c *Cluster, count int) (phases []Phase) {
	for range time.Duration(count) * time.Second / *interval {
		phases = append(phases, c.Run(*interval))
	}
	return phases
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) Summary {
		c := Start(Options{Seed: seed, OrderNodeCount: 25, PaymentNodeCount: 20, GeneratorCount: 2, AccountCount: 5000, Costs: NewSmallVMCosts()})
		c.SetLoad(Load{Rate: 5000})
		c.SetConditions(Conditions{LossPercent: 10}, c.GetLeader(0))
		c.Kill(c.GetLeader(1))
		return c.Run(time.Second).Summarize()
	}
	first, again, other := run(1), run(1), run(2)
	if first.CommitRate == 0 || !reflect.DeepEqual(first, again) || reflect.DeepEqual(first, other) {
		t.Errorf("seed 1 gives %v and then %v, and seed 2 gives %v", first, again, other)
	}
}

// No mechanism can avoid a fault that every machine has, so each must show in the latency.
func TestEachConditionSlowsCluster(t *testing.T) {
	t.Parallel()
	measure := func(conditions Conditions) Summary {
		c := Start(Options{Seed: *seed})
		c.SetConditions(conditions, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
		c.SetLoad(Load{Rate: 15_000})
		return c.Run(time.Second).Summarize()
	}
	healthy := measure(Conditions{})
	for name, conditions := range degradations {
		if degraded := measure(conditions); degraded.P99 < 2*healthy.P99 {
			t.Errorf("%s gives %v, and no fault gives %v", name, degraded, healthy)
		}
	}
}
