package node

import (
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// This file implements api.Backend.

func (n *node) Submit(loopIndex int, submissions ...*gateway.Submission) {
	for _, submission := range submissions {
		submission.IsUrgent = submission.IsUrgent || n.isHolding.Load()
	}
	n.router.getGatewayDriver(loopIndex).enqueue(message.Message{Event: slices.Clone(submissions)})
}

func (n *node) IsShedding(loopIndex int, priority admission.Priority, group layout.GroupID, precedingWork admission.Work) bool {
	return n.engine.Gateways[loopIndex].IsShedding(priority, group, precedingWork) && !n.isHolding.Load()
}

func (n *node) IsFlooded(loopIndex int, precedingWork admission.Work) bool {
	return n.engine.Gateways[loopIndex].IsFlooded(precedingWork)
}

func (n *node) GetLeader(group layout.GroupID) (layout.NodeID, uint64) {
	for _, replica := range n.engine.Replicas {
		if replica.Group.ID == group {
			status := replica.GetStatus(time.Now())
			if leader, err := n.getConfig().FindNode(status.Leader); err == nil {
				return leader.ID, status.Term
			}
		}
	}
	return n.engine.Gateways[0].GetLeader(group), 0
}

func (n *node) GetStatus() control.Status {
	status := control.Status{Node: n.Name, Role: n.self.Role, Zone: n.self.Zone, Version: n.Version, Generation: &n.self.Generation, Disk: n.readDiskSpace(), DiskID: n.diskID, Groups: []control.GroupStatus{}}
	status.MaxClusterVersion = version.Supported.Max
	if n.diskID != "" {
		status.StartID = startID
	}
	status.Problems = append(n.problems.List(), n.listPeerProblems()...)
	for _, replica := range n.engine.ListReplicas() {
		group := replica.GetStatus(time.Now())
		if s := n.stores[replica.Group.ID]; s != nil {
			group.StoreBytes = s.byteCount.Load()
		}
		status.AddGroup(group)
	}
	for _, err := range []*error{n.storeError.Load(), n.log.lastError.Load()} {
		if err != nil && *err != nil {
			status.StorageError = (*err).Error()
		}
	}
	return status
}

func (n *node) GiveUpDisks(nodes []layout.NodeID) error {
	if len(n.engine.Replicas) == 0 {
		return fmt.Errorf("node %s has no replica", n.Name)
	}
	n.router.post(message.ReplicationPort, replication.GiveUpDisks{Nodes: nodes})
	return nil
}

func (n *node) GetFaults() control.Faults {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	return n.faults
}

func (n *node) SetFaults(faults control.Faults) error {
	if err := faults.Validate(); err != nil {
		return err
	}
	networkFaults, err := n.buildNetworkFaults(faults)
	if err != nil {
		return err
	}
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.faults = faults
	n.router.transport.SetFaults(networkFaults)
	n.log.isStalled.Store(faults.StallDisk)
	n.log.isFull.Store(faults.FullDisk)
	n.log.limitIOPS(faults.DiskIOPS)
	n.isHolding.Store(faults.HoldDecisions || faults.HoldDelivery)
	for _, replica := range n.engine.Replicas {
		n.router.post(message.GetGroupPort(replica.Group.ID), coordinator.DecisionFailpoint{Decisions: faults.HoldDecisions, Delivery: faults.HoldDelivery})
	}
	return nil
}
