// Package backup copies one consistent point of a cluster into a directory, restores it into a cluster of any size,
// retires the old one, and stops and resumes writes. docs/operating/backup.md has the procedures.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/base/concurrent"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const (
	// requestTimeout exceeds a node's own, so that only a silent node or a slow link reaches it.
	requestTimeout = 7 * time.Second
	// progressTimeout is how long a group may be unavailable.
	progressTimeout = time.Minute
	retryInterval   = 50 * time.Millisecond
	// maxConcurrency bounds the groups that are copied at a time, and so the memory.
	maxConcurrency = 16
)

// Cluster sends maintenance requests to the groups of one cluster.
type Cluster struct {
	config *config.Config
	layout *layout.Layout
	client *operator.Client
	// failureCounts selects, for each group, the member that gets the next request.
	failureCounts []atomic.Uint32
	// targets, unless it is empty, get the requests instead of each group's members.
	targets []config.Node
}

// OpenCluster reads a configuration directory.
func OpenCluster(configDirectory string) (*Cluster, error) {
	access, err := operator.LoadAdminAccess(configDirectory)
	if err != nil {
		return nil, err
	}
	if err := checkClusterVersion(access.Config); err != nil {
		return nil, err
	}
	return &Cluster{
		config: access.Config, layout: access.Config.Layout,
		client:        access.NewClient(&http.Transport{MaxIdleConnsPerHost: max(maxConcurrency, len(access.Config.Layout.Groups))}, progressTimeout),
		failureCounts: make([]atomic.Uint32, len(access.Config.Layout.Groups)),
	}, nil
}

// DescribeAssumption is that of operator.Client.
func (c *Cluster) DescribeAssumption() string { return c.client.DescribeAssumption() }

// checkClusterVersion refuses a later version, whose new tables a backup would lack.
func checkClusterVersion(live *config.Config) error {
	return version.CheckSupported(max(live.GetTopology().ClusterVersion, version.Supported.Min))
}

// repeatAfterCutovers runs a command again, with the next groups, whenever a resize has retired one of its groups.
func (c *Cluster) repeatAfterCutovers(ctx context.Context, run func(*Cluster) error) error {
	for {
		err := run(c)
		if !hasStatusCode(err, isGone) {
			return err
		}
		followed, waitErr := c.client.WaitForCutover(ctx)
		if waitErr != nil {
			return err
		}
		l := followed.Config.Layout
		c = &Cluster{config: followed.Config, layout: l, client: followed, failureCounts: make([]atomic.Uint32, len(l.Groups)), targets: c.targets}
	}
}

// SelectTargets sends later requests only to the nodes for which isTarget is true, if there are any.
func (c *Cluster) SelectTargets(isTarget func(config.Node) bool) {
	c.targets = slices.DeleteFunc(slices.Clone(c.config.Nodes), func(node config.Node) bool { return !isTarget(node) })
}

func hasStatusCode(err error, isMatch func(statusCode int) bool) bool {
	responseErr, isResponse := errors.AsType[*operator.ResponseError](err)
	return isResponse && isMatch(responseErr.StatusCode)
}

func isFinalStatusCode(statusCode int) bool {
	return statusCode < http.StatusInternalServerError && statusCode != http.StatusTooManyRequests && statusCode != http.StatusRequestTimeout
}

func isGone(statusCode int) bool { return statusCode == http.StatusGone }

func isUnauthorized(statusCode int) bool { return statusCode == http.StatusUnauthorized }

// isFinalError reports whether no other node would accept request. A minority may have missed a rotation of the token.
func (c *Cluster) isFinalError(request *groupRequest, err error) bool {
	if hasStatusCode(err, isUnauthorized) {
		return 2*len(request.refusingIndexes) > c.countNodesPerGroup()
	}
	return hasStatusCode(err, isFinalStatusCode)
}

func (c *Cluster) countNodesPerGroup() int { return cmp.Or(len(c.targets), layout.ReplicaCount) }

// retry calls attempt until it is done or progressTimeout has passed, and returns its last error.
func retry(ctx context.Context, attempt func() (isDone bool, err error)) error {
	for deadline := time.Now().Add(progressTimeout); ; {
		if isDone, err := attempt(); isDone || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(retryInterval):
		}
	}
}

// call returns the body of the group's response. It tries the group's members in turn.
func (c *Cluster) call(ctx context.Context, group *layout.Group, request *schema.Request) (body []byte, err error) {
	pending := newGroupRequest(group, request)
	err = retry(ctx, func() (bool, error) {
		body, err = c.sendAttempt(ctx, pending)
		return err == nil || c.isFinalError(pending, err), err
	})
	return body, err
}

type groupRequest struct {
	group   *layout.Group
	encoded []byte
	query   string
	// timeout doubles after each attempt that reaches it, so that a slow link still makes progress.
	timeout time.Duration
	// refusingIndexes has the members or targets that have answered an attempt with 401.
	refusingIndexes []int
}

func newGroupRequest(group *layout.Group, request *schema.Request) *groupRequest {
	return &groupRequest{group: group, encoded: request.Append(nil), timeout: requestTimeout}
}

func (c *Cluster) sendAttempt(ctx context.Context, request *groupRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, request.timeout)
	defer cancel()
	group := request.group
	failureCount := c.failureCounts[group.ID].Load()
	body, err := c.sendToMember(ctx, request, failureCount)
	if err == nil {
		return body, nil
	}
	if errors.Is(ctx.Err(), context.Canceled) { // The member has not failed, and abortPause needs it.
		return nil, err
	}
	if index := int(failureCount) % c.countNodesPerGroup(); hasStatusCode(err, isUnauthorized) && !slices.Contains(request.refusingIndexes, index) {
		request.refusingIndexes = append(request.refusingIndexes, index)
	}
	// Concurrent failures at one member count once. Five of them would otherwise select it again.
	c.failureCounts[group.ID].CompareAndSwap(failureCount, failureCount+1)
	if ctx.Err() != nil {
		request.timeout *= 2
	}
	return nil, err
}

// sendToMember uses the node that failureCount selects.
func (c *Cluster) sendToMember(ctx context.Context, request *groupRequest, failureCount uint32) ([]byte, error) {
	group := request.group
	node := c.config.Nodes[group.Members[failureCount%layout.ReplicaCount]]
	if len(c.targets) > 0 {
		node = c.targets[int(failureCount)%len(c.targets)]
	}
	body, err := c.client.SendRequest(ctx, node, http.MethodPost, "/v1/groups/"+group.Name+"/maintenance"+request.query, "application/octet-stream", request.encoded)
	if err != nil {
		return nil, fmt.Errorf("group %s at node %s: %w", group.Name, node.Name, err)
	}
	return body, nil
}

// selectFastestMember gives the group's next requests to the member that answers first, if any does.
func (c *Cluster) selectFastestMember(ctx context.Context, group *layout.Group) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := newGroupRequest(group, &schema.Request{Operation: schema.Maintain, Argument: (&schema.Maintenance{Action: schema.GetState}).Append(nil)})
	var probes sync.WaitGroup
	var first sync.Once
	for i := range uint32(layout.ReplicaCount) {
		probes.Go(func() {
			if _, err := c.sendToMember(ctx, request, i); err == nil {
				first.Do(func() { c.failureCounts[group.ID].Store(i) })
				cancel()
			}
		})
	}
	probes.Wait()
}

func (c *Cluster) maintain(ctx context.Context, group *layout.Group, action schema.Maintenance) (schema.GroupState, error) {
	body, err := c.call(ctx, group, &schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)})
	if err != nil {
		return schema.GroupState{}, err
	}
	return schema.DecodeGroupState(body)
}

// exportItems passes visit each page of the action ExportItems, from cursor on.
func (c *Cluster) exportItems(ctx context.Context, group *layout.Group, action schema.Maintenance, cursor []byte, visit func(items [][]byte) error) error {
	action.Action = schema.ExportItems
	request := schema.Request{Operation: schema.Export, Cursor: cursor, Limit: schema.MaxPageSize, Argument: action.Append(nil)}
	for {
		body, err := c.call(ctx, group, &request)
		if err != nil {
			return err
		}
		page, err := schema.DecodePage(body)
		if err != nil {
			return err
		}
		if err := visit(page.Items); err != nil || !page.HasMore {
			return err
		}
		request.Cursor = page.Cursor
	}
}

func runConcurrently[T any](ctx context.Context, items []T, run func(context.Context, T) error) error {
	return concurrent.RunForEach(ctx, slices.Values(items), maxConcurrency, run)
}

func (c *Cluster) listGroups(kinds ...layout.Kind) (groups []*layout.Group) {
	for _, kind := range kinds {
		groups = append(groups, c.layout.ListGroups(kind)...)
	}
	return groups
}

func (c *Cluster) listAllGroups() []*layout.Group {
	return c.listGroups(layout.Order, layout.Inventory, layout.Payment)
}

// getStates returns the state of each group, by its ID.
func (c *Cluster) getStates(ctx context.Context) ([]schema.GroupState, error) {
	return c.getStatesAt(ctx, func(layout.GroupID) []byte { return nil })
}

// CountCommits returns the sum of all groups' counts, which every commit raises.
func (c *Cluster) CountCommits(ctx context.Context) (commitCount uint64, err error) {
	states, err := c.getStates(ctx)
	for _, state := range states {
		commitCount += state.CommitCount
	}
	return commitCount, err
}

// getStatesAt is getStates, with each HasPoint referring to the result of getHistoryPoint.
func (c *Cluster) getStatesAt(ctx context.Context, getHistoryPoint func(layout.GroupID) []byte) ([]schema.GroupState, error) {
	states := make([]schema.GroupState, len(c.layout.Groups))
	return states, runConcurrently(ctx, c.listAllGroups(), func(ctx context.Context, group *layout.Group) (err error) {
		states[group.ID], err = c.maintain(ctx, group, schema.Maintenance{Action: schema.GetState, Items: getHistoryPoint(group.ID)})
		if hasStatusCode(err, func(statusCode int) bool { return statusCode == http.StatusBadRequest }) {
			return fmt.Errorf("%w; the command and the nodes must be of the same release", err)
		}
		return err
	})
}
