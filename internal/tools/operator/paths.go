package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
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
// and every gateway reaches it. No replica's own view shows a cut between groups, or around a gateway.
func (c *Client) CheckPaths(ctx context.Context, report *Report) error {
	// A leader is in contact with a quorum, unlike a node that is cut off by itself.
	index := slices.IndexFunc(report.Nodes, func(node NodeReport) bool { return node.LeaderCount > 0 && node.Error == "" })
	if index < 0 {
		return nil
	}
	err := c.checkPathsFrom(ctx, report, index)
	for i, node := range report.Nodes {
		if err == nil && node.Role == config.RoleGateway && node.Error == "" {
			err = c.checkPathsFrom(ctx, report, i)
		}
	}
	return err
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
				report.FailedPaths = append(report.FailedPaths, fmt.Sprintf("checkouts fail at node %s: %s; check the network and the disks", report.Nodes[index].Name, failure))
			}
		}
		if len(report.FailedPaths) > 0 {
			return errors.New(report.FailedPaths[0])
		}
		return nil
	})
}
