package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/history"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const (
	checkedWriteRate = 400
	// progressTimeout only ends a test that hangs.
	progressTimeout = 2 * time.Minute
	// silenceDuration is how long a node is watched for an answer or a vote that it must not give.
	silenceDuration = time.Second
)

// checkedGroupCounts makes one order group span both payment groups.
var checkedGroupCounts = config.GroupCounts{OrderGroups: 3, InventoryGroups: 2, PaymentGroups: 2}

// checkedCluster is a cluster whose clients' history is recorded.
type checkedCluster struct {
	*clustertest.Cluster
	*history.Recorder
	t        *testing.T
	workload *history.Workload
	// The probe rows cover every group: a customer for each pair of an order and a payment group, and a line for each
	// inventory group. The workload does not use them.
	probeCustomers []string
	probeLines     []client.Line
	keyCount       int
	// unansweredCheckouts are retried by healAndWait.
	unansweredCheckouts []history.Request
}

func startCheckedCluster(t *testing.T, options clustertest.Options) *checkedCluster {
	t.Helper()
	options.GroupCounts = checkedGroupCounts
	c := &checkedCluster{Cluster: clustertest.Start(t, options), t: t}
	c.setRecorder(history.NewRecorder(getAdminConfig(c.Cluster)))
	c.createProbeRows()
	return c
}

func (c *checkedCluster) setRecorder(recorder *history.Recorder, err error) {
	c.RequireNoError(err)
	c.t.Cleanup(recorder.Close)
	c.Recorder = recorder
}

// startLoadedCluster starts a parallel test's cluster and its workload.
func startLoadedCluster(t *testing.T) *checkedCluster {
	t.Helper()
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{ZoneRoundTrip: 2 * time.Millisecond})
	c.startWorkload()
	return c
}

func (c *checkedCluster) createProbeRows() {
	var accounts []client.NewAccount
	var skus []client.NewSKU
	groups, isCovered := c.GetConfig().Layout, map[any]bool{}
	for i := range 1000 {
		customer, sku := c.AddPrefix(fmt.Sprint("probe-customer-", i)), c.AddPrefix(fmt.Sprint("probe-sku-", i))
		slot := layout.HashSlot([]byte(customer))
		if pair := [2]layout.GroupID{groups.FindGroup(layout.Order, slot), groups.FindGroup(layout.Payment, slot)}; !isCovered[pair] {
			isCovered[pair], c.probeCustomers = true, append(c.probeCustomers, customer)
			accounts = append(accounts, client.NewAccount{CustomerID: customer, Balance: 1e6})
		}
		if group := groups.FindGroup(layout.Inventory, layout.HashSlot([]byte(sku))); !isCovered[group] {
			isCovered[group], c.probeLines = true, append(c.probeLines, client.Line{SKU: sku, Quantity: 1, UnitPrice: 7})
			skus = append(skus, client.NewSKU{SKU: sku, Price: 7, Stock: 1e6})
		}
	}
	c.RequireNoError(c.CreateRows(c.t.Context(), accounts, skus))
}

func (c *checkedCluster) startWorkload() {
	var err error
	c.workload, err = c.StartWorkload(c.t.Context(), rand.Uint64(), checkedWriteRate)
	c.RequireNoError(err)
	c.t.Cleanup(c.workload.Stop)
	c.waitForProgress()
}

// newProbeCheckouts returns a checkout with a new key for each probe customer.
func (c *checkedCluster) newProbeCheckouts() (requests []history.Request) {
	c.keyCount++
	for _, customer := range c.probeCustomers {
		requests = append(requests, history.Request{Operation: history.Checkout, Owner: customer, Key: fmt.Sprint("key-", c.keyCount), Lines: c.probeLines})
	}
	return requests
}

func mapConcurrently[Input, Output any](inputs []Input, apply func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var calls sync.WaitGroup
	for i, input := range inputs {
		calls.Go(func() { outputs[i] = apply(input) })
	}
	calls.Wait()
	return outputs
}

func (c *checkedCluster) sendUntilAnswered(requests []history.Request) []*history.Call {
	ctx, cancel := context.WithTimeout(c.t.Context(), progressTimeout)
	defer cancel()
	return mapConcurrently(requests, func(request history.Request) *history.Call { return c.SendUntilAnswered(ctx, request) })
}

func (c *checkedCluster) requireCommitted(requests []history.Request) {
	c.t.Helper()
	for _, call := range c.sendUntilAnswered(requests) {
		if !call.IsCommitted() {
			c.t.Fatalf("expected a commit: %v", call)
		}
	}
}

// waitForProgress waits until every group has committed a new checkout, and the workload some more.
func (c *checkedCluster) waitForProgress() {
	c.t.Helper()
	expectedCount := c.workload.GetCommitCount() + 25
	c.requireCommitted(c.newProbeCheckouts())
	clustertest.WaitUntil(c.t, "the workload commits checkouts", func() error {
		if count := c.workload.GetCommitCount(); count < expectedCount {
			return fmt.Errorf("%d have committed, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (c *checkedCluster) getURL(nodeName string) string {
	node, err := c.GetConfig().FindNode(nodeName)
	c.RequireNoError(err)
	return c.GetConfig().GetAPIURL(node)
}

// requireNoAnswer sends new writes and reads of every group to each of the nodes.
func (c *checkedCluster) requireNoAnswer(nodeNames ...string) {
	c.t.Helper()
	requests := c.newProbeCheckouts()
	for _, checkout := range slices.Clone(requests) {
		requests = append(requests,
			history.Request{Operation: history.GetOutcome, Owner: checkout.Owner, Key: checkout.Key},
			history.Request{Operation: history.GetAccount, Owner: checkout.Owner},
			history.Request{Operation: history.ListOrders, Owner: checkout.Owner})
	}
	for _, line := range c.probeLines {
		requests = append(requests, history.Request{Operation: history.GetAvailability, Owner: line.SKU})
	}
	calls := mapConcurrently(nodeNames, func(name string) []*history.Call {
		return mapConcurrently(requests, func(request history.Request) *history.Call {
			return c.Send(c.t.Context(), c.getURL(name), request, silenceDuration)
		})
	})
	for _, call := range slices.Concat(calls...) {
		if !call.IsUnknown() {
			c.t.Fatalf("a node without a quorum answered: %v", call)
		}
	}
	c.unansweredCheckouts = append(c.unansweredCheckouts, requests[:len(c.probeCustomers)]...)
}

func (c *checkedCluster) waitForStatus(condition string, isExpected func(*operator.Report) bool) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, condition, func() error {
		if report := c.CollectStatus(c.t.Context()); !isExpected(report) {
			return fmt.Errorf("status:\n%s", report.FormatTable(true))
		}
		return nil
	})
}

func (c *checkedCluster) waitUntilNothingIsInDoubt() {
	c.t.Helper()
	c.waitForStatus("no replica has a transaction in doubt", func(report *operator.Report) bool {
		return report.CheckLeaders() == nil && !slices.ContainsFunc(report.Groups, func(group operator.GroupReport) bool {
			return slices.ContainsFunc(group.Replicas, func(replica operator.ReplicaReport) bool { return replica.InDoubt > 0 })
		})
	})
}

func (c *checkedCluster) restartNodes(names ...string) {
	c.t.Helper()
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, names...))
}

// healAndWait ends all faults of the running nodes, and waits until they are healthy.
func (c *checkedCluster) healAndWait() {
	c.t.Helper()
	c.RequireNoError(c.Resume(c.ListNodes()...))
	c.RequireNoError(c.Heal(c.t.Context()))
	c.RequireReady()
	c.requireCommitted(c.unansweredCheckouts)
	c.unansweredCheckouts = nil
	c.waitForProgress()
}

// checkHistory stops the workload, requires that everything resolves without traffic, and checks the history.
func (c *checkedCluster) checkHistory() *history.Report {
	c.t.Helper()
	if c.workload != nil {
		c.workload.Stop()
	}
	c.waitUntilNothingIsInDoubt()
	ctx, cancel := context.WithTimeout(c.t.Context(), progressTimeout)
	defer cancel()
	recorded, err := c.Resolve(ctx)
	c.RequireNoError(err)
	report := history.Check(recorded)
	c.t.Log(report.FormatText())
	if !report.IsClean() {
		c.t.FailNow()
	}
	c.RequireCommand("audit")
	return report
}
