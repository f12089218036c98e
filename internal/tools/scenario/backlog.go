package scenario

import (
	"errors"
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

const (
	maxResolutionMilliseconds = 1000
	statusPollInterval        = 5 * time.Millisecond
	// noQuorumDuration exceeds every attempt timeout.
	noQuorumDuration = 3 * time.Second
	maxRebuildCount  = 5
)

var errCoordinatorChanged = errors.New("the order group had an election while the backlog was prepared")

func listBacklogCases() []testCase {
	newCase := func(name string, crash func(*backlog) error) testCase {
		return testCase{name, func(r *runner) error { return (&backlog{runner: r}).run(crash) }}
	}
	return []testCase{
		newCase("coordinator", (*backlog).crashCoordinator),
		newCase("participant", (*backlog).crashParticipant),
		newCase("no-quorum", (*backlog).crashQuorum),
	}
}

// backlog is Options.Backlog prepared checkouts of one order group and one payment group. The first half is decided.
type backlog struct {
	*runner
	probes *probeSet
	// group is the one whose leader crashes, and term is its term before the crash.
	group       *layout.Group
	term        uint64
	killedNodes []string
	// expectedOrderCount includes the undecided half if its coordinator survives.
	expectedOrderCount int
	rebuildCount       int
}

func (b *backlog) run(crash func(*backlog) error) error {
	b.expectedOrderCount = b.options.Backlog / 2
	return runSteps(
		b.prepareBacklog,
		func() error { return crash(b) },
		b.measureResolution,
		func() error { return b.Heal(b.ctx) },
		func() error { return b.Restart(devcluster.RestartOptions{}, b.killedNodes...) },
		b.checkOutcomes, b.waitUntilSettled)
}

// newBulkClient returns a client whose attempts outlast the gateway's timeout.
func (b *backlog) newBulkClient() *client.Client {
	config := b.newClientConfig(b.ListNodes())
	config.AttemptTimeout = 2 * gateway.DefaultTimeout
	return b.openClient(config)
}

// prepareBacklog starts again if the order group has an election, whose winner resolves what was held.
func (b *backlog) prepareBacklog() (err error) {
	for ; b.rebuildCount <= maxRebuildCount; b.rebuildCount++ {
		if b.probes, err = b.createProbes(b.options.Backlog, true); err != nil {
			return err
		}
		if err := b.holdProbes(); !errors.Is(err, errCoordinatorChanged) {
			return err
		}
		b.narrate("%v; releasing the backlog", errCoordinatorChanged)
		if err := runSteps(
			func() error { return b.ReleaseDecisions(b.ctx) },
			b.retryProbes, b.waitUntilSettled); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w, %d times", errCoordinatorChanged, maxRebuildCount+1)
}

func (b *backlog) holdProbes() error {
	orderGroup := b.getFirstGroup(layout.Order)
	report, err := b.waitForLeaders()
	if err != nil {
		return err
	}
	initialTerm := report.Groups[orderGroup.ID].Term
	decided, undecided := b.probes.checkouts[:b.expectedOrderCount], b.probes.checkouts[b.expectedOrderCount:]
	b.narrate("committing %d checkouts, with the delivery of their decisions held", len(decided))
	if err := b.HoldDelivery(b.ctx); err != nil {
		return err
	}
	if _, err := b.probes.recordResults(b.newBulkClient().CheckoutBatch(b.ctx, decided)); err != nil {
		return err
	}
	b.narrate("preparing %d more, with their decisions held, until the gateways stop resending them", len(undecided))
	if err := b.HoldDecisions(b.ctx); err != nil {
		return err
	}
	// Only the order nodes suspend their admission limits during a hold.
	c := b.newSingleAttemptClient(progressTimeout, b.listMembers(orderGroup)...)
	var electionErr error
	err = b.waitUntil("the backlog is prepared", func() error {
		c.CheckoutBatch(b.ctx, undecided)
		err := b.checkReserved()
		if err != nil && b.CollectStatus(b.ctx).Groups[orderGroup.ID].Term > initialTerm {
			electionErr, err = errCoordinatorChanged, nil
		}
		return err
	})
	return errors.Join(err, electionErr)
}

// checkReserved requires the payment group to hold the whole backlog.
func (b *backlog) checkReserved() error {
	if group := b.CollectStatus(b.ctx).Groups[b.getFirstGroup(layout.Payment).ID]; group.InDoubt != b.options.Backlog {
		return fmt.Errorf("%s holds %d reservations, expected %d", group.Name, group.InDoubt, b.options.Backlog)
	}
	return nil
}

// killLeader kills the leader of the first group of a kind, and followerCount followers before it.
func (b *backlog) killLeader(kind layout.Kind, followerCount int) error {
	report, err := b.waitForLeaders()
	if err != nil {
		return err
	}
	b.group = b.getFirstGroup(kind)
	leader := report.Groups[b.group.ID].Leader
	followers := excludeNodes(b.listMembers(b.group), leader)[:followerCount]
	b.term, b.killedNodes = report.Groups[b.group.ID].Term, append(followers, leader)
	b.narrate("%d transactions are in doubt; killing %s", b.options.Backlog, describeNodes(report, b.killedNodes))
	return runSteps(func() error { return b.Kill(followers...) }, func() error { return b.Kill(leader) })
}

// crashCoordinator leaves the holds in effect. They do not apply to the attempts of earlier terms.
func (b *backlog) crashCoordinator() error { return b.killLeader(layout.Order, 0) }

func (b *backlog) crashParticipant() error {
	b.expectedOrderCount = b.options.Backlog
	return runSteps(func() error { return b.killLeader(layout.Payment, 0) }, func() error { return b.ReleaseDecisions(b.ctx) })
}

// crashQuorum shows that reservations outlast a period in which no decision can be made or learned.
func (b *backlog) crashQuorum() error {
	if err := b.killLeader(layout.Order, layout.ReplicaCount/2); err != nil {
		return err
	}
	b.sleep(noQuorumDuration)
	if err := b.checkReserved(); err != nil {
		return fmt.Errorf("a reservation was released without a decision: %w", err)
	}
	b.narrate("no reservation was released during %v without a quorum; restarting %s", noQuorumDuration, b.killedNodes[0])
	restarted := b.killedNodes[0]
	b.killedNodes = b.killedNodes[1:]
	return b.Restart(devcluster.RestartOptions{}, restarted)
}

// measureResolution dates the election at the last poll that did not see it, so the figure is an upper bound.
func (b *backlog) measureResolution() error {
	startedAt := time.Now()
	for electedAt := startedAt; b.ctx.Err() == nil; b.sleep(statusPollInterval) {
		polledAt, report := time.Now(), b.CollectStatus(b.ctx)
		if group := report.Groups[b.group.ID]; group.Leader == "" || group.Term == b.term {
			electedAt = polledAt
		}
		inDoubtCount := 0
		for _, group := range report.Groups {
			inDoubtCount += group.InDoubt
		}
		if inDoubtCount == 0 && report.CheckLeaders() == nil {
			b.requireFigure("election to zero in doubt", convertToMilliseconds(time.Since(electedAt)), "ms", "<=", maxResolutionMilliseconds)
			b.addFigure("transactions", float64(b.options.Backlog), "")
			b.requireFigure("backlogs lost to an election", float64(b.rebuildCount), "", "<=", 0)
			return nil
		}
		if time.Since(startedAt) > progressTimeout {
			return fmt.Errorf("%d transactions are still in doubt after %v", inDoubtCount, progressTimeout)
		}
	}
	return b.ctx.Err()
}

// checkOutcomes leaves the comparison of each order with its charge to the audit.
func (b *backlog) checkOutcomes() error {
	// An election after the release can abort part of the undecided half, so only that case's lower bound is certain.
	sku, err := b.newBulkClient().GetSKU(b.ctx, b.probes.sku)
	if err != nil {
		return err
	}
	soldCount := int(probeStock - sku.Stock)
	if soldCount < b.options.Backlog/2 || soldCount > b.expectedOrderCount {
		return fmt.Errorf("%d checkouts committed, expected %d to %d", soldCount, b.options.Backlog/2, b.expectedOrderCount)
	}
	b.addFigure("committed", float64(soldCount), "")
	b.narrate("nothing is in doubt; retrying all %d keys", b.options.Backlog)
	return b.retryProbes()
}

// retryProbes requires every checkout to commit, and to take one unit of stock.
func (b *backlog) retryProbes() error {
	c := b.newBulkClient()
	if err := b.probes.commit(c); err != nil {
		return err
	}
	return b.probes.checkStock(c, b.options.Backlog)
}
