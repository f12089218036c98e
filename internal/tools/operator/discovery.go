package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// topologyTimeout bounds what a silent cluster adds to the start of every command.
	topologyTimeout = 5 * time.Second
	// Once answers show how distant the cluster is, a silent node gets latencyFactor times their latency, or minTopologyTimeout.
	// A refused connection takes one round trip, and an answer three.
	minTopologyTimeout, latencyFactor = time.Second, 4
	// Of maxTopologySourceCount nodes, the first topologyAnswerCount that have a corroborated topology suffice.
	maxTopologySourceCount, topologyAnswerCount = 16, 3
)

// FollowTopology returns a client whose Config has the machines that the cluster uses now. It keeps the present ones
// if no node knows better, because commands must also work on a cluster that is down; see DescribeAssumption.
func (c *Client) FollowTopology(ctx context.Context) (_ *Client, err error) {
	followed, sources := *c, c.selectTopologySources()
	answers, accepted := c.collectAnswersByAnyToken(ctx, sources)
	followed.adminTokens, followed.discoveryError = slices.Concat(c.adminTokens[accepted:], c.adminTokens[:accepted]), findDiscoveryError(answers)
	if topology := mergeAnswers(c.Config.GetTopology(), answers); topology != nil {
		if followed.Config, err = c.Config.ApplyTopology(topology); err != nil {
			return nil, err
		}
		c.retirements.recordTopology(topology, hasMajorityOfMembers(followed.Config, sources, answers))
	}
	return &followed, nil
}

// DescribeAssumption returns "" unless the last FollowTopology got no node's topology.
func (c *Client) DescribeAssumption() string {
	if c.discoveryError == nil {
		return ""
	}
	source := config.FileName
	if epoch := c.Config.GetTopology().Epoch; epoch > 0 {
		source = fmt.Sprint("epoch ", epoch)
	}
	return fmt.Sprintf("No node has sent its topology (%v). Assuming the machines and groups of %s, which lacks any later replacement or resize.", c.discoveryError, source)
}

type topologyAnswer struct {
	source config.Node
	// topology is nil after an error.
	topology       *layout.Topology
	isCorroborated bool
	err            error
}

func (a topologyAnswer) isCommitted() bool { return a.topology != nil && a.topology.Epoch > 0 }

// collectAnswersByAnyToken offers the next token to the sources that have refused one, until it has enough answers. It also
// returns the index of the admin token that most sources have accepted.
func (c *Client) collectAnswersByAnyToken(ctx context.Context, sources []config.Node) (answers []topologyAnswer, tokenIndex int) {
	maxAcceptedCount := 0
	// A source may be retired without this directory knowing, so the admin token is only for the nodes of the release 67b5aa4f.
	for i, token := range slices.Concat(config.DeriveTopologyTokens(c.adminTokens), c.adminTokens) {
		latest := c.collectAnswers(ctx, sources, token)
		answers = append(answers, latest...)
		var retired config.RetiredKeys
		if topology := mergeAnswers(c.Config.GetTopology(), answers); topology != nil {
			retired = config.ListRetiredKeys(topology)
		}
		sources = nil
		acceptedCount := 0
		for _, answer := range latest {
			if answer.err == nil {
				acceptedCount++
			} else if isUnauthorized(answer.err) && retired[answer.source.Name] <= answer.source.Generation {
				sources = append(sources, answer.source)
			}
		}
		if acceptedCount > maxAcceptedCount {
			maxAcceptedCount, tokenIndex = acceptedCount, i%len(c.adminTokens)
		}
		if len(sources) == 0 || c.hasEnoughAnswers(answers) {
			break
		}
	}
	return answers, tokenIndex
}

// hasMajorityOfMembers ignores the spares, which may be stopped in any number.
func hasMajorityOfMembers(live *config.Config, sources []config.Node, answers []topologyAnswer) bool {
	sourceCount, answerCount := 0, 0
	for _, member := range slices.DeleteFunc(live.ListActiveNodes(), live.IsSpare) {
		if slices.ContainsFunc(sources, func(source config.Node) bool { return source.Name == member.Name }) {
			sourceCount++
		}
		if slices.ContainsFunc(answers, func(answer topologyAnswer) bool { return answer.source.Name == member.Name && answer.isCommitted() }) {
			answerCount++
		}
	}
	return 2*answerCount > max(sourceCount, layout.ReplicaCount)
}

func (c *Client) collectAnswers(ctx context.Context, sources []config.Node, token string) (answers []topologyAnswer) {
	ctx, cancel := context.WithTimeout(ctx, topologyTimeout)
	defer cancel()
	results, start := make(chan topologyAnswer, len(sources)), time.Now()
	for _, node := range sources {
		go func() { results <- c.requestTopology(ctx, node, token) }()
	}
	var timeout <-chan time.Time
	for len(answers) < len(sources) && !c.hasEnoughAnswers(answers) {
		select {
		case answer := <-results:
			if answers = append(answers, answer); timeout == nil && (answer.isCommitted() || 2*len(answers) > len(sources)) {
				timeout = time.After(time.Until(start.Add(max(minTopologyTimeout, latencyFactor*time.Since(start)))))
			}
		case <-timeout:
			return answers
		}
	}
	return answers
}

func (c *Client) requestTopology(ctx context.Context, node config.Node, token string) (answer topologyAnswer) {
	body, err := c.sendWithToken(ctx, node, http.MethodGet, "/v1/topology", "", nil, token)
	if err == nil {
		answer.topology, answer.isCorroborated, err = layout.DecodeCopy(body)
	}
	if err != nil {
		return topologyAnswer{source: node, err: fmt.Errorf("%s: %w", node.Name, err)}
	}
	answer.source = node
	return answer
}

// hasEnoughAnswers is false while the answers lack a known retirement, which only all sources together may overrule.
func (c *Client) hasEnoughAnswers(answers []topologyAnswer) bool {
	corroborated := slices.DeleteFunc(slices.Clone(answers), func(answer topologyAnswer) bool { return !answer.isCommitted() || !answer.isCorroborated })
	return len(corroborated) >= topologyAnswerCount && config.ListRetiredKeys(mergeAnswers(c.Config.GetTopology(), answers)).Covers(c.retirements.getKeys())
}

// findDiscoveryError returns nil if a node has answered, and otherwise prefers a refusal of the token.
func findDiscoveryError(answers []topologyAnswer) (err error) {
	for _, answer := range answers {
		if answer.err == nil {
			return nil
		}
		if err == nil || isUnauthorized(answer.err) {
			err = answer.err
		}
	}
	return cmp.Or(err, errors.New("every machine is retired"))
}

// mergeAnswers takes groups from uncorroborated answers only if there is no other, because a node with a later disk has
// those of a resize that the cluster has given up.
func mergeAnswers(known *layout.Topology, answers []topologyAnswer) (newest *layout.Topology) {
	if known.Epoch > 0 {
		newest = known
	}
	var uncorroborated []*layout.Topology
	hasCorroborated := false
	for _, answer := range answers {
		switch {
		case !answer.isCommitted():
		case answer.isCorroborated:
			newest, hasCorroborated = newest.Merge(answer.topology), true // A binding can arrive within an epoch.
		default:
			uncorroborated = append(uncorroborated, answer.topology)
		}
	}
	for _, topology := range uncorroborated {
		if merged := newest.Merge(topology); !hasCorroborated || merged.HasSameGroups(newest) {
			newest = merged
		}
	}
	return newest
}

// selectTopologySources takes the members of the metadata group, which learn of a change first, and spreads the others
// over the cluster file, since those members may all have been replaced.
func (c *Client) selectTopologySources() (sources []config.Node) {
	for _, member := range c.Config.Layout.Metadata.Members {
		sources = append(sources, c.Config.Nodes[member])
	}
	sources = slices.DeleteFunc(sources, c.IsRetired)
	others := slices.DeleteFunc(slices.Clone(c.Config.Nodes), func(node config.Node) bool { return c.IsRetired(node) || slices.Contains(sources, node) })
	count := min(len(others), maxTopologySourceCount-len(sources))
	for i := range count {
		sources = append(sources, others[i*len(others)/count])
	}
	return sources
}
