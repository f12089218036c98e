package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const faultsPath = "/v1/faults"

// Injector injects the faults that nodes implement themselves, into any cluster with fault injection enabled.
// Faults accumulate until Heal. Nodes that are down are skipped, unless all of a fault's nodes are.
type Injector struct {
	client atomic.Pointer[operator.Client]
	// supervisor is nil if another process runs the nodes.
	supervisor *Cluster
	// mutex serializes the read-modify-write cycles on the nodes' fault documents.
	mutex sync.Mutex
}

type faultUpdate func(nodeName string, faults *control.Faults)

// NewInjector reads a configuration directory.
func NewInjector(configDirectory string) (*Injector, error) {
	client, err := operator.NewClient(configDirectory)
	if err != nil {
		return nil, err
	}
	injector := &Injector{}
	injector.client.Store(client)
	return injector, nil
}

// GetOperator returns a client for the administrative endpoints.
func (j *Injector) GetOperator() *operator.Client { return j.client.Load() }

// followTopology updates the result of GetOperator.
func (j *Injector) followTopology(ctx context.Context) *operator.Client {
	client := j.GetOperator()
	if followed, err := client.FollowTopology(ctx); err == nil {
		j.client.CompareAndSwap(client, followed) // A concurrent Reload has the later cluster file.
	}
	return j.GetOperator()
}

// GetConfig returns the cluster's configuration.
func (j *Injector) GetConfig() *config.Config { return j.GetOperator().Config }

func (j *Injector) filterNodes(matches func(config.Node) bool) []string {
	var names []string
	for _, node := range j.GetConfig().Nodes {
		if (j.supervisor == nil || j.supervisor.nodes[node.Name] != nil) && matches(node) { // add-nodes starts no process.
			names = append(names, node.Name)
		}
	}
	return names
}

// ListNodes returns the names of all nodes.
func (j *Injector) ListNodes() []string { return j.ListOtherNodes() }

// ListOtherNodes returns the names of all nodes except the given ones.
func (j *Injector) ListOtherNodes(names ...string) []string {
	return j.filterNodes(func(node config.Node) bool { return !slices.Contains(names, node.Name) })
}

// SelectNodes returns the sorted names of the nodes that match any selector: NAME, zone:ZONE, database:order,
// database:payment, group:GROUP, leader:GROUP or all. Only its NAME selects a retired node.
func (j *Injector) SelectNodes(ctx context.Context, selectors ...string) ([]string, error) {
	j.followTopology(ctx)
	var names []string
	for _, selector := range selectors {
		matches, err := j.resolveSelector(ctx, selector)
		if err != nil {
			return nil, err
		}
		if len(matches) == 0 {
			return nil, fmt.Errorf("selector %q matches no node; expected NAME, zone:ZONE, database:order, database:payment, group:GROUP, leader:GROUP or all", selector)
		}
		names = append(names, matches...)
	}
	return sortUnique(names), nil
}

func (j *Injector) resolveSelector(ctx context.Context, selector string) ([]string, error) {
	switch prefix, value, _ := strings.Cut(selector, ":"); {
	case selector == "all":
		return j.filterNodes(func(node config.Node) bool { return !node.IsRetired }), nil
	case prefix == "zone":
		return j.filterNodes(func(node config.Node) bool { return !node.IsRetired && node.Zone == value }), nil
	case prefix == "database":
		return j.filterNodes(func(node config.Node) bool { return !node.IsRetired && node.Role == value }), nil
	case prefix == "group":
		group, err := j.GetConfig().FindGroup(value)
		if err != nil {
			return nil, err
		}
		return j.filterNodes(func(node config.Node) bool { return group.FindMember(node.ID) >= 0 }), nil
	case prefix == "leader":
		leader, err := j.FindLeader(ctx, value)
		return []string{leader}, err
	default:
		return j.filterNodes(func(node config.Node) bool { return node.Name == selector }), nil
	}
}

// FindLeader returns the name of the node that leads a group now.
func (j *Injector) FindLeader(ctx context.Context, groupName string) (string, error) {
	return j.followTopology(ctx).FindLeader(ctx, groupName)
}

func sortUnique(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// Isolate partitions the named nodes from all others.
func (j *Injector) Isolate(ctx context.Context, names ...string) error {
	return j.Partition(ctx, names, j.ListOtherNodes(names...))
}

// Partition discards peer traffic between two sets of nodes. Client traffic is unaffected.
func (j *Injector) Partition(ctx context.Context, first, second []string) error {
	return j.dropTraffic(ctx, first, second, true)
}

// PartitionOneWay discards the peer traffic that senders send to receivers.
func (j *Injector) PartitionOneWay(ctx context.Context, senders, receivers []string) error {
	return j.dropTraffic(ctx, senders, receivers, false)
}

// dropTraffic configures both ends of each link, so that the fault survives the restart of either.
func (j *Injector) dropTraffic(ctx context.Context, senders, receivers []string, isSymmetric bool) error {
	if len(senders) == 0 || len(receivers) == 0 {
		return fmt.Errorf("the sides of the partition have %d and %d nodes; neither may be empty", len(senders), len(receivers))
	}
	if i := slices.IndexFunc(senders, func(name string) bool { return slices.Contains(receivers, name) }); i >= 0 {
		return fmt.Errorf("node %s is on both sides of the partition", senders[i])
	}
	return j.updateFaults(ctx, slices.Concat(senders, receivers), func(name string, faults *control.Faults) {
		isSender, peers := slices.Contains(senders, name), senders
		if isSender {
			peers = receivers
		}
		if isSender || isSymmetric {
			faults.DropTo = sortUnique(append(faults.DropTo, peers...))
		}
		if !isSender || isSymmetric {
			faults.DropFrom = sortUnique(append(faults.DropFrom, peers...))
		}
	})
}

func (j *Injector) updateCoordinators(ctx context.Context, update faultUpdate) error {
	return j.updateFaults(ctx, j.filterNodes(func(node config.Node) bool { return node.Role == config.RoleOrder }), update)
}

// HoldDecisions stops all transactions after they have prepared and before their decision is proposed.
func (j *Injector) HoldDecisions(ctx context.Context) error {
	return j.updateCoordinators(ctx, func(_ string, faults *control.Faults) { faults.HoldDecisions = true })
}

// HoldDelivery stops all transactions after their decision is applied and before participants receive it.
func (j *Injector) HoldDelivery(ctx context.Context) error {
	return j.updateCoordinators(ctx, func(_ string, faults *control.Faults) { faults.HoldDelivery = true })
}

// ReleaseDecisions ends HoldDecisions and HoldDelivery.
func (j *Injector) ReleaseDecisions(ctx context.Context) error {
	return j.updateCoordinators(ctx, func(_ string, faults *control.Faults) { faults.HoldDecisions, faults.HoldDelivery = false, false })
}

// StallDisk blocks the log writes of nodes.
func (j *Injector) StallDisk(ctx context.Context, names ...string) error {
	return j.updateFaults(ctx, names, func(_ string, faults *control.Faults) { faults.StallDisk = true })
}

// FillDisk makes the log writes of nodes fail with ENOSPC.
func (j *Injector) FillDisk(ctx context.Context, names ...string) error {
	return j.updateFaults(ctx, names, func(_ string, faults *control.Faults) { faults.FullDisk = true })
}

// HealDisks ends StallDisk and FillDisk, and leaves the other faults in effect.
func (j *Injector) HealDisks(ctx context.Context, names ...string) error {
	return j.updateFaults(ctx, names, func(_ string, faults *control.Faults) { faults.StallDisk, faults.FullDisk = false, false })
}

// Heal ends all partitions, holds and disk faults. It neither resumes nor restarts a process.
func (j *Injector) Heal(ctx context.Context) error {
	return j.updateFaults(ctx, j.ListNodes(), func(_ string, faults *control.Faults) {
		*faults = control.Faults{DropTo: []string{}, DropFrom: []string{}}
	})
}

// HealNetwork ends all partitions and leaves the other faults in effect.
func (j *Injector) HealNetwork(ctx context.Context) error {
	return j.updateFaults(ctx, j.ListNodes(), func(_ string, faults *control.Faults) {
		faults.DropTo, faults.DropFrom = []string{}, []string{}
	})
}

func (j *Injector) updateFaults(ctx context.Context, names []string, update faultUpdate) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	var downCount atomic.Int64
	var err error
	if j.supervisor == nil {
		err = operator.RunInParallel(names, func(name string) error {
			err := j.sendUpdates(ctx, name, update)
			// A retired machine may still run, but commands refuse its key.
			if node, _ := j.GetConfig().FindNode(name); errors.Is(err, syscall.ECONNREFUSED) || err != nil && node.IsRetired {
				downCount.Add(1)
				return nil
			}
			return err
		})
	} else {
		err = j.supervisor.applyToNodes(names, func(node *supervisedNode) error {
			if node.isPaused {
				node.deferredUpdates = append(node.deferredUpdates, update)
				return nil
			}
			isRunning, err := node.sendUpdates(ctx, update)
			if !isRunning {
				downCount.Add(1)
			}
			return err
		})
	}
	if err == nil && int(downCount.Load()) == len(names) {
		return fmt.Errorf("none of the %d selected nodes is running", len(names))
	}
	return err
}

// sendUpdates waits for a process that has just started to listen. It needs mutex.
func (n *supervisedNode) sendUpdates(ctx context.Context, updates ...faultUpdate) (isRunning bool, err error) {
	_ = operator.WaitUntil(ctx, func() error {
		if isRunning, err = n.isRunning(), nil; isRunning {
			err = n.cluster.sendUpdates(ctx, n.name, updates...)
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		return nil
	})
	return isRunning, err
}

func (j *Injector) sendUpdates(ctx context.Context, name string, updates ...faultUpdate) error {
	client := j.GetOperator()
	node, err := client.Config.FindNode(name)
	if err != nil {
		return err
	}
	var faults control.Faults
	if err := client.Call(ctx, node, http.MethodGet, faultsPath, nil, &faults); err != nil {
		return err
	}
	for _, update := range updates {
		update(name, &faults)
	}
	return client.Call(ctx, node, http.MethodPut, faultsPath, faults, nil)
}
