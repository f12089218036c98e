package operator

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// topologyTimeout bounds what paused or unreachable nodes add to the start of every command.
	topologyTimeout = time.Second
	// changeTimeout exceeds the time for which a leader keeps a change waiting.
	changeTimeout = 6 * time.Second
	// Of maxTopologySourceCount nodes, the first topologyAnswerCount that have a corroborated topology suffice.
	maxTopologySourceCount, topologyAnswerCount = 16, 3
)

// FollowTopology returns a client whose Config has the machines that the cluster uses now. It keeps the present ones
// if no node knows better, because commands must also work on a cluster that is down.
func (c *Client) FollowTopology(ctx context.Context) (*Client, error) {
	ctx, cancel := context.WithTimeout(ctx, topologyTimeout)
	defer cancel()
	sources := c.selectTopologySources()
	answers := make(chan topologyAnswer, len(sources))
	for _, node := range sources {
		go func() {
			body, _ := c.SendRequest(ctx, node, http.MethodGet, "/v1/topology", "", nil)
			topology, isCorroborated, _ := layout.DecodeCopy(body) // It is nil after either error.
			answers <- topologyAnswer{topology, isCorroborated}
		}()
	}
	return c.applyTopology(mergeAnswers(c.Config.GetTopology(), answers, len(sources)))
}

type topologyAnswer struct {
	topology       *layout.Topology
	isCorroborated bool
}

// mergeAnswers reads at most answerCount answers. It takes groups from uncorroborated ones only if there is no other,
// because a node with a later disk has those of a resize that the cluster has given up.
func mergeAnswers(known *layout.Topology, answers <-chan topologyAnswer, answerCount int) (newest *layout.Topology) {
	if known.Epoch > 0 {
		newest = known
	}
	var uncorroborated []*layout.Topology
	usedCount := 0
	for received := 0; received < answerCount && usedCount < topologyAnswerCount; received++ {
		switch answer := <-answers; {
		case answer.topology == nil || answer.topology.Epoch == 0:
		case answer.isCorroborated:
			newest, usedCount = newest.Merge(answer.topology), usedCount+1 // A binding can arrive within an epoch.
		default:
			uncorroborated = append(uncorroborated, answer.topology)
		}
	}
	for _, topology := range uncorroborated {
		if merged := newest.Merge(topology); usedCount == 0 || merged.HasSameGroups(newest) {
			newest = merged
		}
	}
	return newest
}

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
	if topology != nil {
		followed.Config, err = c.Config.ApplyTopology(topology)
	}
	return &followed, err
}

// selectTopologySources takes the members of the metadata group, which learn of a change first, and spreads the others
// over the cluster file, since those members may all have been replaced.
func (c *Client) selectTopologySources() (sources []config.Node) {
	for _, member := range c.Config.Layout.Metadata.Members {
		sources = append(sources, c.Config.Nodes[member])
	}
	others := slices.DeleteFunc(c.Config.ListActiveNodes(), func(node config.Node) bool { return slices.Contains(sources, node) })
	count := min(len(others), maxTopologySourceCount-len(sources))
	for i := range count {
		sources = append(sources, others[i*len(others)/count])
	}
	return sources
}

// ChangeTopology repeats change until the metadata group has committed or refused it, or ctx ends.
func (c *Client) ChangeTopology(ctx context.Context, change control.TopologyChange) (*layout.Topology, error) {
	var result changeResult
	err := WaitUntil(ctx, func() error {
		if c, result.refusal = c.FollowTopology(ctx); result.refusal == nil {
			change.ExpectedEpoch = new(c.Config.GetTopology().Epoch)
			result = c.submitChange(ctx, change)
		}
		return result.failure
	})
	return result.committed, errors.Join(err, result.refusal)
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
