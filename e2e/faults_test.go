package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

var (
	faultSeed       = flag.Uint64("fault-seed", 0, "seed of TestRandomFaultSchedule; 0 selects a random one")
	faultRoundCount = flag.Int("fault-rounds", 5, "number of rounds of TestRandomFaultSchedule")
)

var groupOfEachKind = []string{"order-1", "inventory-0", "payment-0"}

// runLeaderFaults requires progress while a leader of each kind of group has a fault.
func (c *checkedCluster) runLeaderFaults(name string, inject func(leader string) error) {
	c.t.Helper()
	for _, group := range groupOfEachKind {
		leader := c.RequireLeader(group)
		c.t.Logf("%s: %s, the leader of %s", name, leader, group)
		c.RequireNoError(inject(leader))
		c.waitForProgress()
		c.healAndWait()
	}
}

func TestLeaderKills(t *testing.T) {
	c := startLoadedCluster(t)
	for _, group := range groupOfEachKind {
		first := c.RequireLeader(group)
		c.RequireNoError(c.Kill(first))
		c.waitForProgress()
		second := c.RequireLeader(group)
		c.RequireNoError(c.Kill(second))
		c.waitForProgress()
		c.restartNodes(first, second)
		c.healAndWait()
	}
	c.checkHistory()
}

func TestKillOfAllNodes(t *testing.T) {
	c := startLoadedCluster(t)
	for _, isReboot := range []bool{false, true, true, false} {
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: isReboot}, c.ListNodes()...))
		c.healAndWait()
	}
	c.checkHistory()
}

func TestLeaderPauses(t *testing.T) {
	c := startLoadedCluster(t)
	c.runLeaderFaults("pause", func(leader string) error { return c.Pause(leader) })
	c.checkHistory()
}

func TestLeaderIsolation(t *testing.T) {
	c := startLoadedCluster(t)
	c.runLeaderFaults("isolate", func(leader string) error {
		c.RequireNoError(c.Isolate(t.Context(), leader))
		c.requireNoAnswer(leader)
		return nil
	})
	c.checkHistory()
}

func TestOneWayPartitions(t *testing.T) {
	c := startLoadedCluster(t)
	c.runLeaderFaults("drop outbound", func(leader string) error {
		return c.PartitionOneWay(t.Context(), []string{leader}, c.ListOtherNodes(leader))
	})
	c.runLeaderFaults("drop inbound", func(leader string) error {
		return c.PartitionOneWay(t.Context(), c.ListOtherNodes(leader), []string{leader})
	})
	c.checkHistory()
}

func TestStalledAndFullLeaderDisks(t *testing.T) {
	c := startLoadedCluster(t)
	c.runLeaderFaults("stall the disk", func(leader string) error { return c.StallDisk(t.Context(), leader) })
	c.runLeaderFaults("fill the disk", func(leader string) error { return c.FillDisk(t.Context(), leader) })
	c.checkHistory()
}

func TestZoneLoss(t *testing.T) {
	c := startLoadedCluster(t)
	for _, zone := range []string{"zone:a", "zone:b", "zone:c"} {
		t.Log("lose", zone)
		nodes := c.RequireNodes(zone)
		c.RequireNoError(c.Isolate(t.Context(), nodes...))
		c.waitForProgress()
		c.RequireNoError(c.Kill(nodes...))
		c.waitForProgress()
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, nodes...))
		c.healAndWait()
	}
	c.checkHistory()
}

func TestTwoZonesCutFromEachOther(t *testing.T) {
	c := startLoadedCluster(t)
	for _, zones := range [][2]string{{"zone:a", "zone:b"}, {"zone:a", "zone:c"}, {"zone:b", "zone:c"}} {
		t.Log("partition", zones)
		c.RequireNoError(c.Partition(t.Context(), c.RequireNodes(zones[0]), c.RequireNodes(zones[1])))
		c.waitForProgress()
		c.healAndWait()
	}
	c.checkHistory()
}

// The pause precedes the new process's listener, so the fault must wait for it after the resumption.
func TestFaultReachesNodeThatWasPausedWhileStarting(t *testing.T) {
	t.Parallel()
	const name = "order-1"
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, name))
	c.RequireNoError(c.Pause(name))
	c.RequireNoError(c.FillDisk(t.Context(), name))
	c.RequireNoError(c.Resume(name))
	node, err := c.GetConfig().FindNode(name)
	c.RequireNoError(err)
	var faults control.Faults
	c.RequireNoError(c.GetOperator().Call(t.Context(), node, http.MethodGet, "/v1/faults", nil, &faults))
	if !faults.FullDisk {
		t.Fatalf("%s has the faults %+v, expected a full disk", name, faults)
	}
}

// Each round overlaps several faults, which may take quorums away. It damages at most two disks of each database.
func TestRandomFaultSchedule(t *testing.T) {
	c := startLoadedCluster(t)
	seed := *faultSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("-fault-seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for range *faultRoundCount {
		damageable := slices.Concat(selectRandomNodes(random, c.RequireNodes("database:order"), 2), selectRandomNodes(random, c.RequireNodes("database:payment"), 2))
		c.RequireNoError(c.SaveDisk(damageable...))
		for range 2 + random.IntN(4) {
			t.Log(c.injectRandomFault(random, damageable))
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		}
		t.Log("heal")
		c.healAndWait()
	}
	c.checkHistory()
}

func selectRandomNodes(random *rand.Rand, names []string, count int) []string {
	names = slices.Clone(names)
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:count]
}

func (c *checkedCluster) injectRandomFault(random *rand.Rand, damageable []string) (description string) {
	ctx, nodes := c.t.Context(), selectRandomNodes(random, c.ListNodes(), 1+random.IntN(5))
	others := selectRandomNodes(random, c.ListOtherNodes(nodes...), 1+random.IntN(5))
	restart := devcluster.RestartOptions{Reboot: random.IntN(2) == 0}
	var err error
	switch random.IntN(11) {
	case 0:
		description, err = "pause", c.Pause(nodes...)
	case 1:
		description, err = "isolate", c.Isolate(ctx, nodes...)
	case 2:
		description, err = fmt.Sprint("partition ", others, " from"), c.Partition(ctx, nodes, others)
	case 3:
		description, err = fmt.Sprint("drop traffic to ", others, " from"), c.PartitionOneWay(ctx, nodes, others)
	case 4:
		description, err = "stall the disks of", c.StallDisk(ctx, nodes...)
	case 5:
		description, err = "fill the disks of", c.FillDisk(ctx, nodes...)
	case 6:
		return c.holdRandomStep(random)
	case 7, 8:
		nodes = selectRandomNodes(random, damageable, 1+random.IntN(len(damageable)))
		restart.Disk = []devcluster.Disk{devcluster.EmptyDisk, devcluster.OldDisk, devcluster.CorruptDisk}[random.IntN(3)]
		fallthrough
	default:
		description, err = fmt.Sprintf("restart with %+v", restart), c.Restart(restart, nodes...)
	}
	c.RequireNoError(err)
	return fmt.Sprint(description, " ", nodes)
}

func (c *checkedCluster) holdRandomStep(random *rand.Rand) (description string) {
	if random.IntN(2) == 0 {
		c.RequireNoError(c.HoldDelivery(c.t.Context()))
		return "hold delivery"
	}
	c.RequireNoError(c.HoldDecisions(c.t.Context()))
	return "hold decisions"
}
