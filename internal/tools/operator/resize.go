package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// A target needs spaceFactor times its share of its sources' files, for compactions, and reservedBytes for the log.
	spaceFactor   = 2
	reservedBytes = 2 * control.MinResizeFreeBytes

	resizePollInterval = 500 * time.Millisecond
)

// ErrResizeCancelled is the result of a resize that an operator or the cluster itself has ended early.
var ErrResizeCancelled = errors.New("the resize was cancelled")

// ResizePlan describes a resize. Without Steps, the cluster already has the requested size.
type ResizePlan struct {
	OrderNodeCount   int          `json:"order_nodes"`
	PaymentNodeCount int          `json:"payment_nodes"`
	Steps            []ResizeStep `json:"steps"`
	// AddedNodes and FreedNodes have the names of the nodes that start, and that stop, to host an active group.
	AddedNodes []string `json:"added_nodes"`
	FreedNodes []string `json:"freed_nodes"`
	// IsRunning means that an earlier command has started this resize.
	IsRunning bool `json:"running"`

	desired []layout.Group
}

// ResizeStep is one cutover, with the names of its groups.
type ResizeStep struct {
	Sources []string `json:"sources"`
	Targets []string `json:"targets"`
	// SourceBytes is the size of one replica of each source.
	SourceBytes uint64 `json:"source_bytes"`

	step layout.Step
}

// FollowResize returns the client for PlanResize and CancelResize. A plan reaches some nodes a second after its commit, so
// only the metadata group can confirm that there is none.
func (c *Client) FollowResize(ctx context.Context) (*Client, error) {
	known := c.Config.GetTopology()
	if known.Epoch == 0 {
		return nil, errors.New("no node has answered with a topology; a resize needs a running, bootstrapped cluster")
	}
	if known.IsResizing() {
		return c, nil
	}
	committed, err := c.ChangeTopology(ctx, control.TopologyChange{})
	if err != nil {
		return nil, err
	}
	return c.applyTopology(known.Merge(committed))
}

// PlanResize changes nothing. It refuses a resize for which the cluster lacks spares, disk space or a running member.
func (c *Client) PlanResize(ctx context.Context, orderNodeCount, paymentNodeCount int) (*ResizePlan, error) {
	topology := c.Config.GetTopology().Clone()
	statuses := c.collectStatuses(ctx, c.Config.ListActiveNodes())
	plan := &ResizePlan{OrderNodeCount: orderNodeCount, PaymentNodeCount: paymentNodeCount, IsRunning: topology.IsResizing()}
	nodeCounts := map[string]int{config.RoleOrder: orderNodeCount, config.RolePayment: paymentNodeCount}
	// A cancelled resize can leave the requested nodes with the default number of groups on other sets.
	hasSize := maps.Equal(nodeCounts, c.Config.CountMembers(c.Config.Layout.ListActiveGroups())) && c.Config.HasDefaultGroupCounts() &&
		c.Config.Layout.FindCancelCause() == ""
	if !plan.IsRunning && !hasSize {
		var err error
		plan.desired, err = c.Config.PlaceResizedGroups(nodeCounts, func(node config.Node) bool { return statuses[node.ID] != nil && statuses[node.ID].CanWriteLog() })
		if err == nil {
			err = topology.PlanGroups(plan.desired)
		}
		if err != nil {
			return nil, err
		}
	}
	steps, final := topology.GetLayout(c.Config.Layout).ListRemainingSteps()
	if counts := c.Config.CountMembers(final.ListActiveGroups()); !maps.Equal(counts, nodeCounts) {
		return nil, fmt.Errorf("a resize to %d order and %d payment nodes is in progress; run resize with those numbers to wait for it, or with --cancel", counts[config.RoleOrder], counts[config.RolePayment])
	}
	plan.describe(c.Config, steps, final, statuses)
	if plan.IsRunning {
		return plan, nil
	}
	return plan, errors.Join(checkSources(steps, statuses), c.checkTargetNodes(plan, statuses))
}

// checkSources refuses a group that could not hand over its rows, such as one with stopped writes or an unfinished restore.
func checkSources(steps []layout.Step, statuses map[layout.NodeID]*control.Status) error {
	for _, step := range steps {
		for _, source := range step.Sources {
			for _, replica := range listReplicaStatuses(source, statuses) {
				if i := slices.IndexFunc(replica.Problems, func(problem control.Problem) bool { return !problem.IsRepaired }); i >= 0 {
					return fmt.Errorf("a resize needs healthy groups, but status reports %s", replica.Problems[i])
				}
			}
		}
	}
	return nil
}

// collectStatuses omits the nodes that do not answer.
func (c *Client) collectStatuses(ctx context.Context, nodes []config.Node) map[layout.NodeID]*control.Status {
	var mutex sync.Mutex
	statuses := map[layout.NodeID]*control.Status{}
	_ = RunInParallel(nodes, func(node config.Node) error {
		status, err := c.GetStatus(ctx, node)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			statuses[node.ID] = &status
		}
		return nil
	})
	return statuses
}

// listReplicaStatuses returns those of the members that run group.
func listReplicaStatuses(group *layout.Group, statuses map[layout.NodeID]*control.Status) (replicas []control.GroupStatus) {
	for _, member := range group.Members {
		for i := 0; statuses[member] != nil && i < len(statuses[member].Groups); i++ {
			if replica := statuses[member].Groups[i]; replica.Group == group.Name {
				replicas = append(replicas, replica)
			}
		}
	}
	return replicas
}

func measureGroup(group *layout.Group, statuses map[layout.NodeID]*control.Status) (storeBytes uint64) {
	for _, replica := range listReplicaStatuses(group, statuses) {
		storeBytes = max(storeBytes, replica.StoreBytes)
	}
	return storeBytes
}

func (p *ResizePlan) describe(c *config.Config, steps []layout.Step, final *layout.Layout, statuses map[layout.NodeID]*control.Status) {
	for _, step := range steps {
		described := ResizeStep{step: step}
		for _, source := range step.Sources {
			described.Sources, described.SourceBytes = append(described.Sources, source.Name), described.SourceBytes+measureGroup(source, statuses)
		}
		for _, target := range step.Targets {
			described.Targets = append(described.Targets, target.Name)
		}
		p.Steps = append(p.Steps, described)
	}
	for _, node := range c.Nodes {
		isMember := func(group *layout.Group) bool { return group.FindMember(node.ID) >= 0 }
		switch before, after := slices.ContainsFunc(c.Layout.ListActiveGroups(), isMember), slices.ContainsFunc(final.ListActiveGroups(), isMember); {
		case after && !before:
			p.AddedNodes = append(p.AddedNodes, node.Name)
		case before && !after:
			p.FreedNodes = append(p.FreedNodes, node.Name)
		}
	}
}

// checkTargetNodes requires all five members of each target, because an empty group starts only with them.
func (c *Client) checkTargetNodes(plan *ResizePlan, statuses map[layout.NodeID]*control.Status) (err error) {
	neededBytes := map[layout.NodeID]uint64{}
	for _, described := range plan.Steps {
		first, last := described.step.Targets[0], described.step.Targets[len(described.step.Targets)-1]
		for _, target := range described.step.Targets {
			for _, member := range target.Members {
				neededBytes[member] += spaceFactor * described.SourceBytes * uint64(target.EndSlot-target.FirstSlot) / uint64(last.EndSlot-first.FirstSlot)
			}
		}
	}
	for _, member := range slices.Sorted(maps.Keys(neededBytes)) {
		switch name, status, needed := c.Config.Nodes[member].Name, statuses[member], neededBytes[member]+reservedBytes; {
		case status == nil:
			err = errors.Join(err, fmt.Errorf("node %s would host a new group, but does not answer; start or replace it first", name))
		case status.Disk != nil && status.Disk.FreeBytes < needed:
			err = errors.Join(err, fmt.Errorf("node %s has %d MiB of free disk space, but its new groups need %d MiB", name, status.Disk.FreeBytes>>20, needed>>20))
		}
	}
	return err
}

// StartResize returns once the metadata group has the plan. The cluster then finishes it by itself.
func (c *Client) StartResize(ctx context.Context, plan *ResizePlan) error {
	if plan.IsRunning || len(plan.Steps) == 0 {
		return nil
	}
	_, err := c.ChangeTopology(ctx, control.TopologyChange{Groups: plan.desired, MinStepCount: c.Config.Layout.StepCount})
	return err
}

// CancelResize returns once no resize runs. isCancelled is false if there was none, or if its last step has finished first.
func (c *Client) CancelResize(ctx context.Context) (isCancelled bool, err error) {
	steps, final := c.Config.Layout.ListRemainingSteps()
	if len(steps) == 0 {
		return false, nil
	}
	request := schema.NewResizeCancellation(final.StepCount, "an operator has run resize --cancel")
	err = WaitUntil(ctx, func() error {
		followed, err := c.FollowTopology(ctx)
		if err != nil {
			return err
		}
		if c = followed; c.Config.Layout.StepCount >= final.StepCount {
			return nil
		}
		steps, _ := c.Config.Layout.ListRemainingSteps()
		driver := steps[0].Sources[0]
		// A paused member must not delay the others.
		attemptContext, cancel := context.WithTimeout(ctx, topologyTimeout)
		defer cancel()
		_ = RunInParallel(driver.Members[:], func(member layout.NodeID) error { // The topology shows the effect.
			_, err := c.SendRequest(attemptContext, c.Config.Nodes[member], http.MethodPost, "/v1/groups/"+driver.Name+"/maintenance", "application/octet-stream", request)
			if err == nil {
				cancel()
			}
			return err
		})
		return fmt.Errorf("group %s, which must log the cancellation, has not published it", driver.Name)
	})
	return c.Config.Layout.FindCancelCause() != "", err
}

// ResizeProgress is the state of the step Steps[FinishedCount] of a plan.
type ResizeProgress struct {
	FinishedCount int
	// IsCopying is false while the members of its targets restart, one of each replica set at a time.
	IsCopying bool
	// ItemCount has been copied. Share, from 0 to 1, compares the files of the targets with those of the sources.
	ItemCount uint64
	Share     float64
}

// WaitForResize returns once every target of plan is active and has a leader.
func (c *Client) WaitForResize(ctx context.Context, plan *ResizePlan, onProgress func(ResizeProgress)) error {
	for len(plan.Steps) > 0 {
		followed, err := c.FollowTopology(ctx)
		if err != nil {
			return err
		}
		c = followed
		if err := plan.checkNotCancelled(c.Config.Layout); err != nil {
			return err
		}
		var progress ResizeProgress
		for progress.FinishedCount < len(plan.Steps) && plan.Steps[progress.FinishedCount].step.Number <= c.Config.Layout.StepCount {
			progress.FinishedCount++
		}
		isServing := c.measureStep(ctx, &plan.Steps[min(progress.FinishedCount, len(plan.Steps)-1)], &progress)
		if onProgress(progress); progress.FinishedCount == len(plan.Steps) && isServing {
			break
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(resizePollInterval):
		}
	}
	return nil
}

func (p *ResizePlan) checkNotCancelled(l *layout.Layout) error {
	for i, described := range p.Steps {
		if id := int(described.step.Targets[0].ID); id < len(l.Groups) && l.Groups[id].Cutover.CancelCause != "" {
			return fmt.Errorf("%w at step %d of %d: %s. The earlier steps stay, no data is lost, and resize can run again",
				ErrResizeCancelled, i+1, len(p.Steps), l.Groups[id].Cutover.CancelCause)
		}
	}
	return nil
}

// ComputeFraction returns the finished share of the plan's bytes.
func (p *ResizePlan) ComputeFraction(progress ResizeProgress) float64 {
	const minStepBytes = 16 << 20 // A cutover takes time too.
	var finished, total float64
	for i, step := range p.Steps {
		weight := float64(step.SourceBytes + minStepBytes)
		if total += weight; i < progress.FinishedCount {
			finished += weight
		} else if i == progress.FinishedCount {
			finished += weight * progress.Share
		}
	}
	return finished / total
}

// measureStep reports whether each target has a leader that imports nothing.
func (c *Client) measureStep(ctx context.Context, described *ResizeStep, progress *ResizeProgress) (isServing bool) {
	isTargetNode := func(node config.Node) bool {
		return slices.ContainsFunc(described.step.Targets, func(target *layout.Group) bool { return target.FindMember(node.ID) >= 0 })
	}
	statuses := c.collectStatuses(ctx, slices.DeleteFunc(slices.Clone(c.Config.Nodes), func(node config.Node) bool { return !isTargetNode(node) }))
	isServing, progress.IsCopying = true, true
	for _, target := range described.step.Targets {
		replicas := listReplicaStatuses(target, statuses)
		index := slices.IndexFunc(replicas, func(replica control.GroupStatus) bool { return replica.State == "leader" })
		if index < 0 {
			isServing, progress.IsCopying = false, false
			continue
		}
		isServing, progress.ItemCount = isServing && !replicas[index].IsStandby, progress.ItemCount+replicas[index].ImportedCount
		progress.Share = min(progress.Share+float64(replicas[index].StoreBytes)/float64(max(described.SourceBytes, 1)), 0.99)
	}
	return isServing
}
