package loadsim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/tracereport"
)

var (
	nodeCount       = flag.Int("nodes", 0, "the number of nodes of TestPrediction, a multiple of 5; 0 skips it")
	paymentCount    = flag.Int("payment-nodes", 0, "how many of them are payment nodes; 0 means half")
	inventoryGroups = flag.Int("inventory-groups", 0, "the number of inventory groups; 0 means the default")
	orderGroups     = flag.Int("order-groups", 0, "the number of order groups; 0 means the default")
	orderSlowdown   = flag.Float64("order-slowdown", 0, "multiplies the CPU times of all order nodes")
	hasRetryBudget  = flag.Bool("retry-budget", false, "leave silent nodes and retry as the Go client does")
	coreCount       = flag.Int("cores", 2, "cores per machine")
	sharedCoreCount = flag.Int("shared-cores", 0, "the cores of one machine that has all nodes; 0 means a machine each")
	generatorCount  = flag.Int("generators", 1, "the number of client machines")
	rate            = flag.Float64("rate", 15_000, "checkouts per second")
	soldOutPercent  = flag.Int("sold-out-percent", 0, "the share of checkouts that are declined as out of stock")
	isUnrouted      = flag.Bool("unrouted", false, "send HTTP/1.1 requests to random nodes")
	isSmallVM       = flag.Bool("small-vm", false, "use the costs of small virtual machines")
	isMeasuredVM    = flag.Bool("measured-vm", false, "use the model that was fitted to runs of bench on virtual machines")
	costChanges     = flag.String("costs", "{}", "a JSON object that replaces fields of Costs; durations are in nanoseconds")
	gatewayCount    = flag.Int("gateway-nodes", 0, "how many of the nodes have no replica")
	rampUp          = flag.Duration("ramp-up", 0, "the time in which the load rises to -rate, before the first phase")
	hotQuantile     = flag.Float64("hot-quantile", 0, "the share of machines that are faster than the hot SKU's first leader; 0 means random")
	isDirect        = flag.Bool("direct", false, "send requests to leaders even if they are busy")
	faultName       = flag.String("fault", "", "zone, cut, degraded, kill, pause, delay, loss, bandwidth, iops or cpu, at the hot SKU's leader")
	secondCount     = flag.Float64("seconds", 2, "the duration of each of the phases before, during and after the fault")
	faultSeconds    = flag.Float64("fault-seconds", 0, "the duration of the fault; 0 means -seconds")
	interval        = flag.Duration("interval", time.Second, "the time that each line of the output covers")
	isTraced        = flag.Bool("trace", false, "print where the time of the first phase goes")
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
		Seed: *seed, Costs: NewLoopbackCosts(), PaymentNodeCount: cmp.Or(*paymentCount, *nodeCount/10*5), CoreCount: *coreCount, GeneratorCount: *generatorCount,
		GatewayNodeCount: *gatewayCount, SharedCoreCount: *sharedCoreCount, GroupCounts: config.GroupCounts{OrderGroups: *orderGroups, InventoryGroups: *inventoryGroups},
	}
	options.OrderNodeCount = *nodeCount - options.PaymentNodeCount - *gatewayCount
	if *soldOutPercent > 0 {
		options.Balance = schema.MaxAmount
	}
	if *isSmallVM {
		options.Costs = NewSmallVMCosts()
	}
	if *isMeasuredVM {
		options.Costs, options.HasPipelinedRounds, options.SKUCount = NewMeasuredVMCosts(), true, 120_000
	}
	decoder := json.NewDecoder(strings.NewReader(*costChanges))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&options.Costs); err != nil {
		t.Fatalf("-costs has the invalid value %q: %v", *costChanges, err)
	}
	c := Start(options)
	if m := c.machines[c.GetLeader(c.GetHotSKUGroup())]; *isMeasuredVM && *hotQuantile > 0 {
		m.processor = newProcessor(m.costs, m.random, *hotQuantile)
	}
	c.SetConditions(Conditions{Slowdown: *orderSlowdown}, c.SelectNodes(config.RoleOrder)...)
	load := Load{IsUnrouted: *isUnrouted, IsBench: *isMeasuredVM, IsDirect: *isDirect, HasRetryBudget: *hasRetryBudget, SoldOutPercent: *soldOutPercent}
	if !load.HasRetryBudget {
		load.MaxAttemptCount = 6
	}
	const stepCount = 10
	for step := 1.0; step <= stepCount; step++ {
		load.Rate = *rate * step / stepCount
		c.SetLoad(load)
		c.Run(*rampUp / stepCount)
	}
	tunnelTime := c.generators[0].tunnel.cpuTime
	var phases []Phase
	if runFirstPhase := func() { phases = runSeconds(c, *secondCount) }; *isTraced {
		t.Log(formatTrace(t, c, runFirstPhase))
	} else {
		runFirstPhase()
	}
	logUsage(t, c, phases[len(phases)-1])
	t.Logf("a generator's tunnel: %.0f%%", 100*(c.generators[0].tunnel.cpuTime-tunnelTime).Seconds() / *secondCount)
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
		case *faultName == "degraded":
			for node := 50; node < *nodeCount; node += 50 { // 2% of the machines
				faulty = append(faulty, layout.NodeID(node))
			}
			for i, node := range faulty {
				c.SetConditions(degradations[[]string{"cpu", "delay", "loss", "iops"}[i%4]], node)
			}
			repair = func(nodes ...layout.NodeID) { c.SetConditions(Conditions{}, nodes...) }
		case *faultName == "cut":
			faulty = c.SelectNodes(c.Nodes[faulty[0]].Zone)
			c.Isolate(faulty...)
			repair = func(...layout.NodeID) { c.Heal() }
		default:
			t.Fatalf("-fault has the unknown value %q", *faultName)
		}
		phases = append(phases, runSeconds(c, cmp.Or(*faultSeconds, *secondCount))...)
		repair(faulty...)
		phases = append(phases, runSeconds(c, *secondCount)...)
	}
	for _, phase := range phases {
		t.Logf("%v: %v", phase.Start-phases[0].Start, phase.Summarize(faulty...))
	}
	t.Logf("the longest lag of a follower at the end: %d KiB", c.measureMaxLagBytes()>>10)
}

func formatTrace(t *testing.T, c *Cluster, run func()) string {
	report, err := tracereport.Format(c.Trace(run))
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestTraceChangesNoResult(t *testing.T) {
	t.Parallel()
	var summaries [2]Summary
	for i := range summaries {
		c := Start(Options{Seed: *seed})
		c.SetLoad(Load{Rate: 15_000})
		if run := func() { summaries[i] = c.Run(time.Second).Summarize() }; i == 0 {
			run()
		} else if report := formatTrace(t, c, run); !strings.Contains(report, "decision: log sync") {
			t.Errorf("the report has no path:\n%s", report)
		}
	}
	if !reflect.DeepEqual(summaries[0], summaries[1]) {
		t.Errorf("the result is %v without a trace, and %v with one", summaries[0], summaries[1])
	}
}

// logUsage prints the least, median and greatest CPU utilization of each role's machines, in percent of one core.
func logUsage(t *testing.T, c *Cluster, phase Phase) {
	seconds := (phase.End - phase.Start).Seconds()
	formatUsage := func(usages []Usage) string {
		slices.SortFunc(usages, func(a, b Usage) int { return cmp.Compare(a.CPU, b.CPU) })
		getPercent := func(cpuTime time.Duration) float64 { return 100 * cpuTime.Seconds() / seconds }
		median := usages[len(usages)/2]
		return fmt.Sprintf("%.0f/%.0f/%.0f%% (tunnel %.0f%%, %.0f writes/s, %.0f syncs/s)",
			getPercent(usages[0].CPU), getPercent(median.CPU), getPercent(usages[len(usages)-1].CPU),
			getPercent(median.TunnelCPU), float64(median.WriteCount)/seconds, float64(median.SyncCount)/seconds)
	}
	total := phase.Summarize().Total
	t.Logf("all nodes: %.0f writes/s, %.0f syncs/s, %.0f kB/s", float64(total.WriteCount)/seconds, float64(total.SyncCount)/seconds, float64(total.SentBytes)/1000/seconds)
	leaders, followers := map[string][]Usage{}, map[string][]Usage{}
	for _, group := range c.Layout.Groups {
		role := group.Kind.String()
		if group.ID == c.GetHotSKUGroup() {
			role = "hot"
		}
		for _, node := range group.Members {
			if node == c.GetLeader(group.ID) {
				leaders[role] = append(leaders[role], phase.Usage[node])
			} else {
				followers[role] = append(followers[role], phase.Usage[node])
			}
		}
	}
	for _, role := range slices.Sorted(maps.Keys(leaders)) {
		t.Logf("%s: leaders %s, followers %s", role, formatUsage(leaders[role]), formatUsage(followers[role]))
	}
}

func runSeconds(c *Cluster, count float64) (phases []Phase) {
	for range time.Duration(count*float64(time.Second)) / *interval {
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
