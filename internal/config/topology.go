package config

import (
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"

	"github.com/BurntSushi/toml"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Node roles. Order nodes also host the inventory groups; a gateway stores no rows.
const (
	RoleOrder   = "order"
	RolePayment = "payment"
	RoleGateway = "gateway"
)

var (
	// Node names become file names and certificate names.
	namePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostnamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*\.?$`)
)

// Node is one [[nodes]] table.
type Node struct {
	ID layout.NodeID `toml:"-"`
	// Machine differs from ID only in a live view.
	Machine     layout.MachineID `toml:"-"`
	Name        string           `toml:"name"`
	Role        string           `toml:"role"`
	Zone        string           `toml:"zone"`
	PeerAddress string           `toml:"peer_address"`
	APIAddress  string           `toml:"api_address"`
	// Generation identifies the node's current machine. ReplaceNode raises it.
	Generation uint32 `toml:"generation,omitzero"`
	// IsRetired means that the machine was replaced or removed.
	IsRetired bool `toml:"retired,omitempty"`
}

func (n Node) getPeerHost() string { return getHost(n.PeerAddress) }

// GroupCounts holds the total number of groups of each kind. Zero selects the default.
type GroupCounts struct {
	OrderGroups     int `toml:"order_groups,omitzero"`
	InventoryGroups int `toml:"inventory_groups,omitzero"`
	PaymentGroups   int `toml:"payment_groups,omitzero"`
}

// Topology is the input of Create.
type Topology struct {
	// APITLS defaults to true.
	APITLS *bool `toml:"api_tls"`
	GroupCounts
	Nodes []Node `toml:"nodes"`
}

// LoadTopology parses a topology file. Create validates the result.
func LoadTopology(path string) (Topology, error) {
	var topology Topology
	if err := decodeFile(path, &topology); err != nil {
		return topology, err
	}
	if index := slices.IndexFunc(topology.Nodes, func(node Node) bool { return node.IsRetired }); index >= 0 {
		return topology, fmt.Errorf("%s: node %s has the key retired, which only %s has", path, topology.Nodes[index].Name, FileName)
	}
	return topology, nil
}

func decodeFile(path string, target any) error {
	metadata, err := toml.DecodeFile(path, target)
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if keys := metadata.Undecoded(); len(keys) > 0 {
		return fmt.Errorf("%s: unknown key %q", path, keys[0].String())
	}
	return nil
}

// indexNodes validates nodes, assigns their IDs and returns them by name.
func indexNodes(nodes []Node) (map[string]Node, error) {
	if len(nodes) > math.MaxUint16 {
		return nil, fmt.Errorf("%d nodes exceed the limit of %d", len(nodes), math.MaxUint16)
	}
	nodesByName := make(map[string]Node, len(nodes))
	usesByAddress := make(map[string]string, 2*len(nodes))
	for i := range nodes {
		node := &nodes[i]
		node.ID, node.Machine = layout.NodeID(i), layout.MachineID(i)
		if !namePattern.MatchString(node.Name) {
			return nil, fmt.Errorf("[[nodes]] table %d: name %q must match %s", i+1, node.Name, namePattern)
		}
		if _, exists := nodesByName[node.Name]; exists {
			return nil, fmt.Errorf("[[nodes]] table %d: duplicate name %q", i+1, node.Name)
		}
		nodesByName[node.Name] = *node
		if node.Role != RoleOrder && node.Role != RolePayment && node.Role != RoleGateway {
			return nil, fmt.Errorf("node %s: role %q must be order, payment or gateway", node.Name, node.Role)
		}
		if !namePattern.MatchString(node.Zone) {
			return nil, fmt.Errorf("node %s: zone %q must match %s", node.Name, node.Zone, namePattern)
		}
		for _, field := range [][2]string{{"peer_address", node.PeerAddress}, {"api_address", node.APIAddress}} {
			key, address := field[0], field[1]
			if !isValidAddress(address) {
				return nil, fmt.Errorf("node %s: %s %q must be HOST:PORT, with a host that other machines can connect to and a port from 1 to 65535",
					node.Name, key, address)
			}
			if node.IsRetired {
				continue
			}
			if use, exists := usesByAddress[address]; exists {
				return nil, fmt.Errorf("node %s: %s %q is also the %s", node.Name, key, address, use)
			}
			usesByAddress[address] = key + " of node " + node.Name
		}
	}
	return nodesByName, nil
}

func isValidAddress(address string) bool {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return false
	}
	if ip := net.ParseIP(host); ip != nil {
		return !ip.IsUnspecified()
	}
	return hostnamePattern.MatchString(host)
}

// getHost returns the host of a validated address.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
