package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const (
	quorumSize      = layout.ReplicaCount/2 + 1
	lostDisksRemedy = "Start the nodes on their original disks, or run init for a new cluster and restore a backup into it"
)

// clusterDisks is what the nodes with replicas have reported in one round.
type clusterDisks struct {
	config *config.Config
	// statuses is indexed by node ID. A node in unreachableErr has no groups there.
	statuses       []control.Status
	unreachableErr error
}

func collectDisks(ctx context.Context, client *operator.Client) *clusterDisks {
	d := &clusterDisks{config: client.Config, statuses: make([]control.Status, len(client.Config.Nodes))}
	d.unreachableErr = operator.RunInParallel(d.config.Nodes, func(node config.Node) error {
		if len(d.config.Layout.ListHostedGroups(node.ID)) == 0 {
			return nil
		}
		status, err := client.GetStatus(ctx, node)
		if isPermanent(err) {
			return refusal{fmt.Errorf("node %s has another admin token or cluster than %s: %w", node.Name, d.config.Directory, err)}
		}
		if err != nil {
			return fmt.Errorf("node %s is unreachable: %w", node.Name, err)
		}
		if len(status.Groups) == 0 {
			return fmt.Errorf("node %s has not opened its data directory yet", node.Name)
		}
		d.statuses[node.ID] = status
		return nil
	})
	return d
}

func isPermanent(err error) bool {
	var response *operator.ResponseError
	return errors.As(err, &response) && slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusMisdirectedRequest}, response.StatusCode)
}

// listMembers returns the reachable members of group, by the state of their replicas.
func (d *clusterDisks) listMembers(group *layout.Group) (created, empty []layout.NodeID) {
	for _, member := range group.Members {
		for _, replica := range d.statuses[member].Groups {
			switch {
			case replica.Group != group.Name:
			case replica.IsEmpty:
				empty = append(empty, member)
			default:
				created = append(created, member)
			}
		}
	}
	return created, empty
}

// listEmptyNodes returns the nodes that have an empty replica.
func (d *clusterDisks) listEmptyNodes() []config.Node {
	return slices.DeleteFunc(slices.Clone(d.config.Nodes), func(node config.Node) bool {
		return !slices.ContainsFunc(d.statuses[node.ID].Groups, func(replica control.GroupStatus) bool { return replica.IsEmpty })
	})
}

// hasCreatedGroup also counts an empty disk without an ID, whose node's high-water mark shows an earlier disk.
func (d *clusterDisks) hasCreatedGroup() bool {
	return slices.ContainsFunc(d.config.Layout.ListActiveGroups(), func(group *layout.Group) bool {
		created, empty := d.listMembers(group)
		return len(created) > 0 || slices.ContainsFunc(empty, func(member layout.NodeID) bool { return d.statuses[member].DiskID == "" })
	})
}

func (d *clusterDisks) hasCreatedReplica() bool {
	return slices.ContainsFunc(d.config.Layout.ListActiveGroups(), func(group *layout.Group) bool {
		created, _ := d.listMembers(group)
		return len(created) > 0
	})
}

func (d *clusterDisks) hostsPaymentGroup(node layout.NodeID) bool {
	return slices.ContainsFunc(d.config.Layout.ListHostedGroups(node), func(group *layout.Group) bool { return group.Kind == layout.Payment })
}

func (d *clusterDisks) listStartIDs() (ids []string) {
	for _, status := range d.statuses {
		ids = append(ids, status.StartID)
	}
	return ids
}

func (d *clusterDisks) hasCreatedMajorities(groups []*layout.Group) bool {
	return !slices.ContainsFunc(groups, func(group *layout.Group) bool {
		created, _ := d.listMembers(group)
		return len(created) < quorumSize
	})
}

// isRecorded reports whether record allows the creation of groups on the present disk of node.
func (d *clusterDisks) isRecorded(node layout.NodeID, record config.BootstrapRecord) bool {
	id := d.statuses[node].DiskID
	return record.State == config.BootstrapStarted && id != "" && id == record.DiskIDs[d.config.Nodes[node].Name]
}

// checkLostGroups returns an error if a majority of a group has empty disks that record does not allow.
func (d *clusterDisks) checkLostGroups(record config.BootstrapRecord) error {
	for _, group := range d.config.Layout.ListActiveGroups() {
		_, empty := d.listMembers(group)
		var names []string
		for _, member := range empty {
			if !d.isRecorded(member, record) {
				names = append(names, d.config.Nodes[member].Name)
			}
		}
		if len(names) >= quorumSize {
			return fmt.Errorf("refusing to create group %s on the empty disks of %s: %s. %s", group.Name, strings.Join(names, ", "), d.describeRecord(record), lostDisksRemedy)
		}
	}
	return nil
}

func (d *clusterDisks) describeRecord(record config.BootstrapRecord) string {
	path := d.config.GetBootstrapPath()
	switch record.State {
	case config.BootstrapUnrecorded:
		return path + " is missing, as in a node's export or an earlier release's directory, so the cluster may have been bootstrapped on other disks " +
			"(a new cluster needs the directory that init wrote)"
	case config.BootstrapStarted:
		return "the bootstrap has started on other disks, according to " + path
	}
	return "the cluster was already bootstrapped on other disks, according to " + path
}
