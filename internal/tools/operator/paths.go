package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// pathTimeout is the time in which each order group must pass one probe. A failover or a burst of load fails single ones.
const pathTimeout = 5 * time.Second

// ProbeReadiness returns a node's probes of the order groups.
func (c *Client) ProbeReadiness(ctx context.Context, node config.Node) (control.Readiness, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var stats struct {
		Readiness control.Readiness `json:"readiness"`
	}
	err := c.Call(ctx, node, http.MethodGet, "/v1/stats", nil, &stats)
	return stats.Readiness, err
}

// CheckPaths returns an error, and sets report.FailedPaths, unless every order group gets commits from its participants,
// and every gateway reaches all groups. No replica's own view shows a cut between groups, or around a gateway.
func (c *Client) CheckPaths(ctx context.Context, report *Report) error {
	// A leader is in contact with a quorum, unlike a node that is cut off by itself.
	index := slices.IndexFunc(report.Nodes, func(node NodeReport) bool { return node.LeaderCount > 0 && node.Error == "" })
	if index < 0 {
		return nil
	}
	err := c.checkPathsFrom(ctx, report, index)
	for i, node := range report.Nodes {
		if err == nil && node.Role == config.RoleGateway && node.Error == "" && !node.IsRetired {
			err = c.checkPathsFrom(ctx, report, i)
		}
	}
	return err
}

// CheckSpares is CheckPaths for the spares that answer. One that is cut off cannot replace a member.
func (c *Client) CheckSpares(ctx context.Context, report *Report) error {
	for i, node := range report.Nodes {
		if node.IsSpare && node.Error == "" {
			if err := c.checkPathsFrom(ctx, report, i); err != nil {
				report.Nodes[i].isCutOff = true
				return err
			}
		}
	}
	return nil
}

// checkPathsFrom uses the probes of report.Nodes[index].
func (c *Client) checkPathsFrom(ctx context.Context, report *Report, index int) error {
	waitContext, cancel := context.WithTimeoutCause(ctx, pathTimeout, fmt.Errorf("probed for %s", pathTimeout))
	defer cancel()
	hasPassed := map[string]bool{}
	return WaitUntil(waitContext, func() error {
		readiness, err := c.ProbeReadiness(context.WithoutCancel(ctx), c.Config.Nodes[index])
		if responseError := (*ResponseError)(nil); errors.As(err, &responseError) && responseError.StatusCode == http.StatusNotFound {
			return nil // The first release has no probes.
		}
		report.FailedPaths = nil
		if err != nil {
			report.FailedPaths = []string{fmt.Sprintf("cannot probe node %s: %v", report.Nodes[index].Name, err)}
		}
		for _, probe := range readiness {
			if failure := probe.DescribeFailure(); failure == "" {
				hasPassed[probe.Group] = true
			} else if !hasPassed[probe.Group] {
				report.FailedPaths = append(report.FailedPaths, fmt.Sprintf("a probe from node %s fails: %s", report.Nodes[index].Name, failure))
			}
		}
		if len(report.FailedPaths) == 0 && report.Nodes[index].Role == config.RoleGateway {
			report.FailedPaths = c.listFailedReads(context.WithoutCancel(ctx), c.Config.Nodes[index], hasPassed)
		}
		if len(report.FailedPaths) == 0 {
			return nil
		}
		report.FailedPaths = append(c.explainFailedPaths(context.WithoutCancel(ctx), c.Config.Nodes[index]), report.FailedPaths...)
		return errors.New(report.FailedPaths[0])
	})
}

// maxExplainedNodeCount is low because the status page makes every node probe every order group, which connects all of
// them while the cluster is already in trouble (journal/experiments/performance/forty-machines.md).
const maxExplainedNodeCount = 60

// explainFailedPaths returns the headline and causes of a node's status page, if that has any. One node's probes show
// neither whether checkouts commit, nor which side of a cut it is on.
func (c *Client) explainFailedPaths(ctx context.Context, node config.Node) []string {
	if len(c.Config.Nodes) > maxExplainedNodeCount {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var overview struct {
		Verdict struct {
			Headline string   `json:"headline"`
			Causes   []string `json:"causes"`
		} `json:"verdict"`
	}
	if c.Call(ctx, node, http.MethodGet, "/v1/overview", nil, &overview) != nil || len(overview.Verdict.Causes) == 0 {
		return nil
	}
	return append([]string{overview.Verdict.Headline + "."}, overview.Verdict.Causes...)
}

// listFailedReads reads one row of each inventory and payment group that is not in hasPassed, and adds those that answer.
// A gateway sends such reads directly, so the probes of the order groups do not cover them.
func (c *Client) listFailedReads(ctx context.Context, node config.Node, hasPassed map[string]bool) (failures []string) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	paths := map[layout.Kind]string{layout.Inventory: "/v1/skus", layout.Payment: "/v1/accounts"}
	groups := c.Config.Layout.ListActiveGroups()
	errs := make([]error, len(groups))
	var readers sync.WaitGroup
	for i, group := range groups {
		if path := paths[group.Kind]; path != "" && !hasPassed[group.Name] {
			readers.Go(func() {
				errs[i] = c.Call(ctx, node, http.MethodGet, path+"?limit=1&group="+url.QueryEscape(group.Name), nil, nil)
			})
		}
	}
	readers.Wait()
	for i, err := range errs {
		if responseError := (*ResponseError)(nil); err == nil || errors.As(err, &responseError) && responseError.StatusCode != http.StatusServiceUnavailable {
			hasPassed[groups[i].Name] = true
		} else {
			failures = append(failures, fmt.Sprintf("reads of group %s fail at node %s; check the network", groups[i].Name, node.Name))
		}
	}
	return failures
}
