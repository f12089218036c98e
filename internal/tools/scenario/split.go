package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const (
	// silenceTimeout is how long a request that must not be answered waits. It exceeds an election.
	silenceTimeout = time.Second
	// replicationDelay is ample time for a released decision to reach the replicas that can store it.
	replicationDelay = 50 * time.Millisecond
)

// decisionStage says how many replicas store the probes' decisions when the split takes effect.
type decisionStage string

const (
	onNoReplica decisionStage = "no-decision"
	onMinority  decisionStage = "minority-decision"
	onMajority  decisionStage = "majority-decision"
)

// splitShape says where the network splits.
type splitShape string

const (
	coordinatorInMinority splitShape = "coordinator-cut-off"
	coordinatorInMajority splitShape = "coordinator-connected"
	betweenDatabases      splitShape = "databases-cut"
)

func listSplitCases() (cases []testCase) {
	for _, shape := range []splitShape{coordinatorInMinority, coordinatorInMajority, betweenDatabases} {
		for _, stage := range []decisionStage{onNoReplica, onMinority, onMajority} {
			cases = append(cases, testCase{string(shape) + "-" + string(stage), func(r *runner) error {
				return (&split{runner: r, shape: shape, stage: stage}).run()
			}})
		}
	}
	return cases
}

type split struct {
	*runner
	shape splitShape
	stage decisionStage
	// prepared is in doubt at the split, and late is first sent during it.
	prepared, late *probeSet
	coordinator    string
	// cutNodes is one zone, or the payment database.
	cutNodes []string
	splitAt  time.Time
}

func (s *split) run() (err error) {
	if s.prepared, err = s.createProbes(probeSetSize, true); err != nil {
		return err
	}
	if s.late, err = s.createProbes(probeSetSize, false); err != nil {
		return err
	}
	traffic := s.startLoad(s.newLoadOptions())
	originalErr := make(chan error, 1)
	checkSplit := s.checkZoneSplit
	if s.shape == betweenDatabases {
		checkSplit = s.checkDatabaseSplit
	}
	return runSteps(
		s.selectSides,
		func() error { return s.prepareProbes(originalErr) },
		s.injectSplit,
		checkSplit,
		func() error {
			s.narrate("healing the network, then retrying every key at every node")
			return s.Heal(s.ctx)
		},
		s.prepared.checkEverywhere, s.late.checkEverywhere,
		func() error { return <-originalErr },
		s.waitUntilSettled, traffic.stop,
		func() error {
			s.addFigure("keys with one order and one charge", 2*probeSetSize, "")
			return nil
		})
}

func (s *split) selectSides() error {
	report, err := s.waitForLeaders()
	if err != nil {
		return err
	}
	payment := s.getFirstGroup(layout.Payment)
	s.coordinator = report.Groups[s.getFirstGroup(layout.Order).ID].Leader
	switch zone := s.getZone(s.coordinator); s.shape {
	case coordinatorInMinority:
		s.cutNodes = s.listZoneNodes(zone)
	case coordinatorInMajority:
		// Where it can, the split takes the payment leader from the coordinator.
		candidates := append([]string{report.Groups[payment.ID].Leader}, s.listMembers(payment)...)
		s.cutNodes = s.listZoneNodes(s.getZone(excludeNodes(candidates, s.listZoneNodes(zone)...)[0]))
	case betweenDatabases:
		s.cutNodes = s.listMembers(payment)
	}
	return nil
}

// prepareProbes returns when both databases hold the probes' reservations. The requests continue in the background.
func (s *split) prepareProbes(originalErr chan<- error) error {
	hold := s.HoldDecisions
	if s.stage == onMajority {
		hold = s.HoldDelivery
	}
	s.narrate("holding transactions at the stage %s; the coordinator is %s", s.stage, s.coordinator)
	if err := hold(s.ctx); err != nil {
		return err
	}
	c := s.newClient(s.ListNodes()...)
	if s.stage == onMajority {
		originalErr <- nil
		return s.prepared.commit(c)
	}
	s.background.Go(func() { originalErr <- s.prepared.commit(c) })
	// The payment database shows no reservations, but a read of an account waits for them.
	reader := s.newSingleAttemptClient(100*time.Millisecond, s.ListNodes()...)
	return s.waitUntil("both databases have prepared", func() error {
		availability, err := c.GetAvailability(s.ctx, s.prepared.sku)
		if err != nil {
			return err
		}
		if reservedCount := availability.MaxStock - availability.MinStock; reservedCount < probeSetSize {
			return fmt.Errorf("%d of %d units are reserved", reservedCount, probeSetSize)
		}
		return operator.RunInParallel(s.prepared.checkouts, func(checkout client.CheckoutRequest) error {
			if _, err := reader.GetAccount(s.ctx, checkout.CustomerID); err == nil {
				return fmt.Errorf("account %s has no reservation", checkout.CustomerID)
			}
			return nil
		})
	})
}

func (s *split) injectSplit() error {
	// A connected coordinator's decision stays on a minority only while its followers cannot store it.
	var stalledNodes []string
	if s.stage == onMinority && s.shape != coordinatorInMinority {
		stalledNodes = excludeNodes(s.listMembers(s.getFirstGroup(layout.Order)), s.coordinator)
		if err := s.StallDisk(s.ctx, stalledNodes...); err != nil {
			return err
		}
	}
	s.narrate("both databases have prepared; cutting off %s", describeNodes(s.CollectStatus(s.ctx), s.cutNodes))
	if err := s.Isolate(s.ctx, s.cutNodes...); err != nil {
		return err
	}
	s.splitAt = time.Now()
	if s.stage != onMinority && s.shape == coordinatorInMinority {
		if err := s.waitUntil("the coordinator is deposed", s.checkCoordinatorDeposed); err != nil {
			return err
		}
	}
	if err := s.ReleaseDecisions(s.ctx); err != nil || stalledNodes == nil {
		return err
	}
	s.sleep(replicationDelay)
	return s.HealDisks(s.ctx, stalledNodes...)
}

func (s *split) checkCoordinatorDeposed() error {
	for _, replica := range s.CollectStatus(s.ctx).Groups[s.getFirstGroup(layout.Order).ID].Replicas {
		if replica.State == operator.StateLeader && slices.Contains(s.cutNodes, replica.Node) {
			return fmt.Errorf("%s still leads", replica.Node)
		}
	}
	return nil
}

func (s *split) checkZoneSplit() error {
	majority := s.newClient(s.ListOtherNodes(s.cutNodes...)...)
	minorityErr := make(chan error, 1)
	s.background.Go(func() { minorityErr <- operator.RunInParallel(s.cutNodes, s.checkSilence) })
	if err := s.prepared.commit(majority); err != nil {
		return err
	}
	s.addFigure("majority finished after", convertToMilliseconds(time.Since(s.splitAt)), "ms")
	if err := errors.Join(s.prepared.checkEffects(majority), <-minorityErr); err != nil {
		return err
	}
	s.narrate("the majority has finished; %s answered no read and no new write", strings.Join(s.cutNodes, ", "))
	s.addFigure("answers from the minority", 0, "")
	return nil
}

// checkSilence sends reads, new checkouts and retries to a node of the minority. It may only replay a stored outcome.
func (s *split) checkSilence(name string) error {
	c := s.newSingleAttemptClient(silenceTimeout, name)
	checkCheckouts := func(probes *probeSet, mayAnswer bool) error {
		answerCount, err := probes.send(c)
		if answerCount > 0 && !mayAnswer {
			return fmt.Errorf("node %s answered %d checkouts without a majority", name, answerCount)
		}
		return err
	}
	checks := []func() error{
		func() error { return checkCheckouts(s.late, false) },
		func() error { return checkCheckouts(s.prepared, s.stage == onMajority) },
	}
	for _, kind := range rowKinds {
		checks = append(checks, func() error {
			if s.late.readRow(c, kind, 0) {
				return fmt.Errorf("node %s answered the %s read without a majority", name, kind)
			}
			return nil
		})
	}
	return operator.RunInParallel(checks, func(check func() error) error { return check() })
}

// checkDatabaseSplit covers the split in which both sides have their quorums: the order database may commit what is
// prepared, and the payment database must then not answer without the charge.
func (s *split) checkDatabaseSplit() error {
	orderSide := s.newSingleAttemptClient(silenceTimeout, s.ListOtherNodes(s.cutNodes...)...)
	paymentSide := s.newSingleAttemptClient(silenceTimeout, s.cutNodes...)
	answerCount, err := s.prepared.send(orderSide)
	if err != nil {
		return err
	}
	s.narrate("the order database has answered %d prepared checkouts; reading their accounts in the payment database", answerCount)
	s.addFigure("prepared checkouts answered", float64(answerCount), "")
	lateErr := make(chan error, 1)
	s.background.Go(func() {
		lateCount, err := s.late.send(orderSide)
		if lateCount > 0 {
			err = fmt.Errorf("%d new checkouts committed without the payment database", lateCount)
		}
		lateErr <- err
	})
	return errors.Join(operator.RunInParallel(s.prepared.checkouts, func(checkout client.CheckoutRequest) error {
		orderID, isReported := s.prepared.orderIDs.Load(checkout.CustomerID)
		if account, err := paymentSide.GetAccount(s.ctx, checkout.CustomerID); isReported && err == nil && account.Balance == probeBalance {
			return fmt.Errorf("order %s is committed, but account %s was read without its charge", orderID, checkout.CustomerID)
		}
		return nil
	}), <-lateErr)
}
