package operator

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// changeTimeout exceeds the time for which a leader keeps a change waiting.
const changeTimeout = 6 * time.Second

// WaitForCutover returns a client with later groups than c has, after a node has answered that one of those is retired.
func (c *Client) WaitForCutover(ctx context.Context) (followed *Client, err error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	err = WaitUntil(ctx, func() (err error) {
		if followed, err = c.FollowTopology(ctx); err == nil && followed.Config.Layout.StepCount == c.Config.Layout.StepCount {
			return errors.New("no node knows of a later step of a resize")
		}
		return err
	})
	return followed, err
}

func (c *Client) applyTopology(topology *layout.Topology) (_ *Client, err error) {
	followed := *c
	followed.Config, err = c.Config.ApplyTopology(topology)
	return &followed, err
}

// ReadCurrentConfig returns a view with every retirement, or fails when ctx ends. Only the metadata group's leader knows of
// all bindings and removals, and an empty change reads them. A new certificate can reach other nodes first.
func (c *Client) ReadCurrentConfig(ctx context.Context) (*config.Config, error) {
	followed, topology, err := c.commitChange(ctx, control.TopologyChange{})
	if err != nil {
		return nil, err
	}
	if err := metadata.RegisterMachines(followed.Config.GetTopology().Machines)(topology, nil); err != nil {
		return nil, err
	}
	return followed.Config.ApplyTopology(topology)
}

// IsBeforeBootstrap reports whether the directory awaits its bootstrap, and nothing shows that a copy of it has run one.
func (c *Client) IsBeforeBootstrap() bool {
	record, err := c.Config.LoadBootstrapRecord()
	return err == nil && record.IsPending() && c.retirements.getKeys() == nil && !isUnauthorized(c.discoveryError)
}

// ChangeTopology repeats change until the metadata group has committed or refused it, or ctx ends.
func (c *Client) ChangeTopology(ctx context.Context, change control.TopologyChange) (*layout.Topology, error) {
	_, committed, err := c.commitChange(ctx, change)
	return committed, err
}

// commitChange also returns the client that has submitted change.
func (c *Client) commitChange(ctx context.Context, change control.TopologyChange) (*Client, *layout.Topology, error) {
	var result changeResult
	err := WaitUntil(ctx, func() (err error) {
		if c, err = c.FollowTopology(ctx); err != nil {
			result = changeResult{refusal: err}
			return nil
		}
		change.ExpectedEpoch = new(c.Config.GetTopology().Epoch)
		result = c.submitChange(ctx, change)
		return result.failure
	})
	if err := errors.Join(err, result.refusal); err != nil {
		return nil, nil, err
	}
	c.retirements.recordTopology(result.committed, false)
	return c, result.committed, nil
}

// changeResult has one of its fields. A repeat can end a failure, but not a refusal.
type changeResult struct {
	committed        *layout.Topology
	refusal, failure error
}

// submitChange asks all members at once. Only a leader acts, and a paused member then delays nothing.
func (c *Client) submitChange(ctx context.Context, change control.TopologyChange) changeResult {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	results := make(chan changeResult, layout.ReplicaCount)
	for _, member := range c.Config.Layout.Metadata.Members {
		go func() { results <- c.postChange(ctx, c.Config.Nodes[member], change) }()
	}
	var failure error
	for range layout.ReplicaCount {
		result := <-results
		if response, _ := errors.AsType[*ResponseError](result.failure); result.failure == nil || response != nil && response.StatusCode == http.StatusPreconditionFailed {
			return result
		}
		if !errors.Is(result.failure, metadata.ErrNotLeader) {
			failure = errors.Join(failure, result.failure)
		}
	}
	return changeResult{failure: cmp.Or(failure, errors.New("the metadata group has no leader; it needs a bootstrapped cluster, and a quorum of the first order set"))}
}

func (c *Client) postChange(ctx context.Context, node config.Node, change control.TopologyChange) (result changeResult) {
	result.failure = c.Call(ctx, node, http.MethodPost, "/v1/topology/changes", change, &result.committed)
	switch response, isResponse := errors.AsType[*ResponseError](result.failure); {
	case !isResponse:
	case response.Detail == metadata.ErrNotLeader.Error():
		result.failure = metadata.ErrNotLeader
	case response.StatusCode < http.StatusTooManyRequests && response.StatusCode != http.StatusPreconditionFailed:
		return changeResult{refusal: errors.New(cmp.Or(response.Detail, response.Error()))}
	}
	return result
}
