package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/bench"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const (
	// progressTimeout only ends a case that hangs. It is not a bound on the expected duration.
	progressTimeout  = 2 * time.Minute
	rebalanceTimeout = 10 * time.Second
	// stableLeaderDuration exceeds the time in which a returned node gets its groups back.
	stableLeaderDuration = 2 * time.Second
	// The requirements on latency, in milliseconds. maxWait is the clients' timeout.
	maxP99  = 50
	maxWait = 500
)

// runner is one scenario's cluster and the state of its current case.
type runner struct {
	*devcluster.Cluster
	// ctx ends with the case, which also ends the goroutines in background.
	ctx        context.Context
	background sync.WaitGroup
	options    *Options
	token      string
	startedAt  time.Time
	// total holds the dataset and the merged expectations of all loads.
	total      *bench.Result
	result     *CaseResult
	probeCount int
}

// runSteps calls steps in order until one fails.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func (r *runner) getElapsed() time.Duration { return time.Since(r.startedAt) }

func (r *runner) narrate(format string, arguments ...any) {
	_, _ = fmt.Fprintf(r.options.Narration, "%6.1f s  %s\n", r.getElapsed().Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *runner) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-r.ctx.Done():
	}
}

func (r *runner) waitUntil(condition string, check func() error) error {
	ctx, cancel := context.WithTimeout(r.ctx, progressTimeout)
	defer cancel()
	if err := operator.WaitUntil(ctx, check); err != nil {
		return fmt.Errorf("wait until %s: %w", condition, err)
	}
	return nil
}

func (r *runner) waitUntilReady() error {
	ctx, cancel := context.WithTimeout(r.ctx, progressTimeout)
	defer cancel()
	if err := r.WaitUntilReady(ctx); err != nil {
		return fmt.Errorf("wait until every replica votes: %w", err)
	}
	return nil
}

// waitUntilSettled also waits until the leaders stay the same, so that a transfer falls into the case that caused it.
func (r *runner) waitUntilSettled() error {
	if err := r.waitUntilReady(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, rebalanceTimeout)
	defer cancel()
	leadersByGroup, changedAt := map[int]string{}, time.Now()
	if err := operator.WaitUntil(ctx, func() error {
		for i, group := range r.CollectStatus(ctx).Groups {
			if group.Leader != leadersByGroup[i] {
				leadersByGroup[i], changedAt = group.Leader, time.Now()
			}
		}
		if age := time.Since(changedAt); age < stableLeaderDuration {
			return fmt.Errorf("a leader changed %v ago", age)
		}
		return nil
	}); err != nil {
		r.narrate("continuing after %v", err)
	}
	return nil
}

func (r *runner) getLayout() *layout.Layout { return r.GetConfig().Layout }

func (r *runner) getFirstGroup(kind layout.Kind) *layout.Group {
	return r.getLayout().ListGroups(kind)[0]
}

// listMembers returns node names in the order of group.Members.
func (r *runner) listMembers(group *layout.Group) (names []string) {
	for _, member := range group.Members {
		names = append(names, r.GetConfig().Nodes[member].Name)
	}
	return names
}

func (r *runner) listZoneNodes(zone string) (names []string) {
	for _, node := range r.GetConfig().Nodes {
		if node.Zone == zone {
			names = append(names, node.Name)
		}
	}
	return names
}

func (r *runner) getZone(name string) string {
	return r.GetConfig().Nodes[slices.Index(r.ListNodes(), name)].Zone
}

func excludeNodes(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

// describeNodes adds the groups that each node leads to its name.
func describeNodes(report *operator.Report, names []string) string {
	var descriptions []string
	for _, name := range names {
		var groupNames []string
		for _, group := range report.Groups {
			if group.Leader == name {
				groupNames = append(groupNames, group.Name)
			}
		}
		if len(groupNames) > 0 {
			name += " (leads " + strings.Join(groupNames, ", ") + ")"
		}
		descriptions = append(descriptions, name)
	}
	return strings.Join(descriptions, ", ")
}

// waitForLeaders returns the status once every group has a leader.
func (r *runner) waitForLeaders() (report *operator.Report, err error) {
	err = r.waitUntil("every group has a leader", func() error {
		report = r.CollectStatus(r.ctx)
		return report.CheckLeaders()
	})
	return report, err
}

func (r *runner) findLeader(group *layout.Group) (string, error) {
	report, err := r.waitForLeaders()
	return report.Groups[group.ID].Leader, err
}

// sumTerms grows by at least one with each election.
func (r *runner) sumTerms() (sum uint64) {
	for _, group := range r.CollectStatus(r.ctx).Groups {
		sum += group.Term
	}
	return sum
}

// newClientConfig describes a stock HTTP/1.1 client that uses only the named nodes.
func (r *runner) newClientConfig(names []string) client.Config {
	config := client.Config{Token: r.token, RetryTimeout: progressTimeout, DisableRouting: true, DisableHTTP2: true}
	for _, node := range r.GetConfig().Nodes {
		if slices.Contains(names, node.Name) {
			config.Endpoints = append(config.Endpoints, r.GetConfig().GetAPIURL(node))
		}
	}
	return config
}

// openClient returns a client that closes with the case.
func (r *runner) openClient(config client.Config) *client.Client {
	c, err := client.New(config)
	if err != nil {
		panic(err) // The endpoints and the token come from a validated configuration.
	}
	context.AfterFunc(r.ctx, c.Close)
	return c
}

// newClient returns a client that retries on the named nodes until progressTimeout.
func (r *runner) newClient(names ...string) *client.Client {
	return r.openClient(r.newClientConfig(names))
}

// newSingleAttemptClient returns a client that never retries.
func (r *runner) newSingleAttemptClient(timeout time.Duration, names ...string) *client.Client {
	config := r.newClientConfig(names)
	config.AttemptTimeout, config.RetryTimeout = timeout, time.Nanosecond
	return r.openClient(config)
}
