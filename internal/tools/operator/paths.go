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

// CheckPaths returns an error, and sets report.FailedPaths, unless every order group gets commits from its participants.
// No replica's own view shows a cut between groups.
func (c *Client) CheckPaths(ctx context.Context, report *Report) error {
	// A leader is in contact with a quorum, unlike a node that is cut off by itself.
	index := slices.IndexFunc(report.Nodes, func(node NodeReport) bool { return node.LeaderCount > 0 && node.Error == "" })
	if index < 0 {
		return nil
	}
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
			report.FailedPaths = []string{err.Error()}
		}
		for _, probe := range readiness {
			if failure := probe.DescribeFailure(); failure == "" {
				hasPassed[probe.Group] = true
			} else if !hasPassed[probe.Group] {
				report.FailedPaths = append(report.FailedPaths, failure+"; check the network and the disks")
			}
		}
		if len(report.FailedPaths) > 0 {
			return fmt.Errorf("checkouts fail at node %s: %s", report.Nodes[index].Name, report.FailedPaths[0])
		}
		return nil
	})
}
