package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// A target needs spaceFactor times its share of its sources' files, for compactions, and reservedBytes for the log.
	spaceFactor   = 2
	reservedBytes = 512 << 20

	resizePollInterval = 500 * time.Millisecond
)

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

// PlanResize changes nothing. It refuses a resize for which the cluster lacks spares, disk space or a running member.
func (c *Client) PlanResize(ctx context.Context, orderNodeCount, paymentNodeCount int) (*ResizePlan, error) {
	topology := c.Config.GetTopology().Clone()
	if topology.Epoch == 0 {
		return nil, errors.New("no node has answered with a topology; a resize needs a running, bootstrapped cluster")
	}
	statuses := c.collectStatuses(ctx, c.Config.ListActiveNodes())
	plan := &ResizePlan{OrderNodeCount: orderNodeCount, PaymentNodeCount: paymentNodeCount, IsRunning: topology.IsResizing()}
	nodeCounts := map[string]int{config.RoleOrder: orderNodeCount, config.RolePayment: paymentNodeCount}
	if !plan.IsRunning && !maps.Equal(nodeCounts, c.Config.CountMembers(c.Config.Layout.ListActiveGroups())) {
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
		return nil, fmt.Errorf("a resize to %d order and %d payment nodes is in progress; run resize with those numbers to wait for it", counts[config.RoleOrder], counts[config.RolePayment])
	}
	plan.describe(c.Config, steps, final, statuses)
	if plan.IsRunning {
		return plan, nil
	}
	return plan, c.checkTargetNodes(plan, statuses)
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
	_, err := c.ChangeTopology(ctx, control.TopologyChange{Groups: plan.desired})
	return err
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
