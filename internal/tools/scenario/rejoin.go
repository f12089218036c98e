package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

const (
	downtime = 500 * time.Millisecond
	// One round of padding writes about 80 MB, which exceeds the size at which a group saves a checkpoint.
	paddingCheckoutCount = 40_000
	paddingBytes         = 2000
	paddingChunkSize     = 2000
	maxPaddingRounds     = 8
)

// listDamageCases has a case for each kind of damaged disk, without and with a reboot.
func listDamageCases(run func(*runner, devcluster.RestartOptions) error) (cases []testCase) {
	for _, disk := range []devcluster.Disk{devcluster.EmptyDisk, devcluster.OldDisk, devcluster.CorruptDisk} {
		for _, suffix := range []string{"-restart", "-reboot"} {
			options := devcluster.RestartOptions{Disk: disk, Reboot: suffix == "-reboot"}
			cases = append(cases, testCase{string(disk) + suffix, func(r *runner) error { return run(r, options) }})
		}
	}
	return cases
}

func listRejoinCases() []testCase {
	return append(listDamageCases(runRejoin), testCase{"snapshot", runSnapshot})
}

// transfer describes one replica's return.
type transfer struct {
	duration      time.Duration
	latency       summary
	snapshotCount int
}

func runRejoin(r *runner, options devcluster.RestartOptions) error {
	t, err := r.observeTransfer(options)
	if err == nil {
		r.addTransferFigures(t)
	}
	return err
}

// runSnapshot pads the log until its start is discarded, so that an empty replica needs a snapshot.
func runSnapshot(r *runner) error {
	for range maxPaddingRounds {
		if err := r.padLog(); err != nil {
			return err
		}
		t, err := r.observeTransfer(devcluster.RestartOptions{Disk: devcluster.EmptyDisk, Reboot: true})
		if err != nil {
			return err
		}
		if t.snapshotCount > 0 {
			r.addTransferFigures(t)
			return nil
		}
	}
	return fmt.Errorf("no snapshot was needed after %d rounds of padding", maxPaddingRounds)
}

func (r *runner) padLog() error {
	r.narrate("padding the log with %d checkouts of %d bytes", paddingCheckoutCount, paddingBytes)
	probes, err := r.createProbes(paddingCheckoutCount, true)
	if err != nil {
		return err
	}
	metadata := map[string]string{"padding": strings.Repeat("x", paddingBytes)}
	for i := range probes.checkouts {
		probes.checkouts[i].Metadata = metadata
	}
	c := r.newClient(r.ListNodes()...)
	for chunk := range slices.Chunk(probes.checkouts, paddingChunkSize) {
		for i, result := range c.CheckoutBatch(r.ctx, chunk) {
			if result.Err != nil {
				return fmt.Errorf("the padding checkout of customer %s did not commit: %w", chunk[i].CustomerID, result.Err)
			}
		}
	}
	return nil
}

func (r *runner) addTransferFigures(t transfer) {
	r.requireFigure("p99 during the transfer", t.latency.p99, "ms", "<=", maxP99)
	r.addFigure("rejoined after", convertToMilliseconds(t.duration), "ms")
	r.addFigure("snapshots installed", float64(t.snapshotCount), "")
}

// observeTransfer damages the order node that leads the fewest groups, so that no failover adds to the latency.
func (r *runner) observeTransfer(options devcluster.RestartOptions) (t transfer, err error) {
	report, err := r.waitForLeaders()
	if err != nil {
		return t, err
	}
	members := r.getFirstGroup(layout.Order).Members
	name := report.Nodes[slices.MinFunc(members[:], func(a, b layout.NodeID) int {
		return report.Nodes[a].LeaderCount - report.Nodes[b].LeaderCount
	})].Name
	if options.Disk == devcluster.OldDisk {
		if err := r.SaveDisk(name); err != nil {
			return t, err
		}
	}
	traffic := r.startLoad(r.newLoadOptions())
	var restartedAt time.Duration
	err = runSteps(
		func() error { return r.Kill(name) },
		func() error {
			r.sleep(downtime)
			r.narrate("killed %s; restarting it with disk=%s, reboot=%t", name, options.Disk, options.Reboot)
			restartedAt = r.getElapsed()
			return r.Restart(options, name)
		},
		r.waitUntilReady,
		func() error {
			t.duration = r.getElapsed() - restartedAt
			r.narrate("%s has caught up and votes", name)
			return traffic.stop()
		})
	t.latency = traffic.summarize(matchInterval(restartedAt, restartedAt+t.duration))
	for _, group := range r.CollectStatus(r.ctx).Groups {
		for _, replica := range group.Replicas {
			if replica.Node == name {
				t.snapshotCount += replica.SnapshotCount
			}
		}
	}
	return t, err
}
