package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Addition is a cluster file with more nodes, which has not been written yet.
type Addition struct {
	planned   Config
	authority *authority
	// uncertified are the added nodes that the present file lacks.
	uncertified []Node
}

// PlanAddition appends the nodes of topology, in no group. It skips a node that the cluster has with the same values, so
// an addition can be repeated. From a live view, the file also takes the machines that it lacks, and marks the retired
// ones, whose addresses a new node may use. It needs ca.key.
func (c *Config) PlanAddition(topology Topology) (_ *Addition, err error) {
	if topology.GroupCounts != (GroupCounts{}) || topology.APITLS != nil && *topology.APITLS == c.isAPITLSDisabled {
		return nil, errors.New("the topology file can only add nodes: remove its group counts, and give api_tls the cluster's value or none")
	}
	if len(topology.Nodes) == 0 {
		return nil, errors.New("the topology file has no [[nodes]] table")
	}
	if _, err := indexNodes(slices.Clone(topology.Nodes)); err != nil {
		return nil, err
	}
	file := cmp.Or(c.file, c)
	a := &Addition{planned: *file}
	a.planned.Nodes = slices.Clone(c.ListMachines())
	for _, node := range topology.Nodes {
		if node, err = a.addNode(node); err != nil {
			return nil, err
		}
		if _, err := file.FindNode(node.Name); err != nil {
			a.uncertified = append(a.uncertified, node)
		}
	}
	if _, err := indexNodes(a.planned.Nodes); err != nil {
		return nil, err
	}
	a.authority, err = loadAuthority(c.Directory)
	return a, err
}

func (a *Addition) addNode(node Node) (Node, error) {
	known, err := a.planned.FindNode(node.Name)
	if err != nil {
		a.planned.Nodes = append(a.planned.Nodes, node)
		return node, nil
	}
	node.ID, node.Machine, node.Generation = known.ID, known.Machine, known.Generation
	if known.IsRetired {
		return node, fmt.Errorf("node %s is retired; add its machine under a new name, with an empty data directory", node.Name)
	}
	if node != known {
		return node, fmt.Errorf("node %s exists with another role, zone or address; use a new name, or replace-node to move it", node.Name)
	}
	return node, nil
}

// ListMachines returns all machines of the planned file, with the generations that have a certificate.
func (a *Addition) ListMachines() []layout.Machine {
	return a.planned.OmitUncertifiedGenerations().GetTopology().Machines
}

// Save issues the certificates, and then writes the cluster file.
func (a *Addition) Save() error {
	for _, node := range a.uncertified {
		if err := a.authority.issueNodeCertificate(a.planned.Directory, node); err != nil {
			return err
		}
	}
	if err := a.planned.updateTrustBundle(a.uncertified...); err != nil {
		return err
	}
	return a.planned.writeClusterFile(a.planned.Directory)
}

// ValidateMachines checks the fields of each machine as in a cluster file.
func ValidateMachines(machines []layout.Machine) error {
	for id, machine := range machines {
		if _, err := indexNodes([]Node{newNode(0, machine)}); err != nil {
			return fmt.Errorf("machines[%d]: %w", id, err)
		}
	}
	return nil
}
