package client

import (
	"hash/crc32"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxSingleSetNodeCount is the size of a cluster with one replica set per database.
	maxSingleSetNodeCount    = 10
	minFollowerReadNodeCount = 100
	// termLifetime lets a client outlive its cluster, whose successor starts again at a low term.
	termLifetime = 5 * time.Second
)

type groupKind int

const (
	orderKind groupKind = iota
	inventoryKind
	paymentKind
	kindCount
)

var kindNames = []string{orderKind: "order", inventoryKind: "inventory", paymentKind: "payment"}

// routeTable maps slots to groups. Only the groups' members and leaders change.
type routeTable struct {
	// slots has only order groups unless isScaledOut is set.
	slots       [kindCount][]*replicaGroup
	isScaledOut bool
	groups      []*replicaGroup
	byName      map[string]*replicaGroup
	// refreshIndex belongs to maintainRoutes.
	refreshIndex int
}

type replicaGroup struct {
	// members changes when a machine is replaced.
	members atomic.Pointer[[]*node]
	leader  atomic.Pointer[node]
	// term is that of the last accepted hint, which arrived at termAt.
	termMutex sync.Mutex
	term      uint64
	termAt    time.Time
	// isUsed is set by a request, and cleared by the group's periodic refresh.
	isUsed atomic.Bool
	// isReadThroughFollowers marks a large cluster's inventory groups, whose followers combine the reads of popular SKUs.
	isReadThroughFollowers bool
	budget                 retryBudget
	// readRetries has one element for each read that is being retried.
	readRetries chan struct{}
	// suspectTicks belongs to maintainRoutes.
	suspectTicks int
}

// findReadGroup returns the group whose members get a point read, or nil if any endpoint does. A small cluster's nodes
// forward reads in batches, but in a large one each would cost a round trip, and every node would connect to every leader.
func (c *Client) findReadGroup(kind groupKind, hash uint32) *replicaGroup {
	if c.isScaledOut() {
		return c.routes.Load().findGroup(kind, hash)
	}
	return nil
}

func (c *Client) isScaledOut() bool {
	table := c.routes.Load()
	return table != nil && table.isScaledOut
}

func (t *routeTable) findGroup(kind groupKind, hash uint32) *replicaGroup {
	group := t.slots[kind][hash%uint32(len(t.slots[kind]))]
	if !group.isUsed.Load() {
		group.isUsed.Store(true)
	}
	return group
}

func hashName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// hashOrderID returns the customer's slot, which is the first four digits. Any node refuses a malformed ID.
func hashOrderID(orderID string) uint32 {
	slot, _ := strconv.ParseUint(orderID[:min(len(orderID), 4)], 16, 32)
	return uint32(slot)
}

// buildRouteTable returns nil if routing is not usable; checkouts then go to the configured endpoints.
func (c *Client) buildRouteTable(routing *Routing, source *node) *routeTable {
	if routing.Hash != "crc32-ieee" || routing.SlotCount < 1 || routing.SlotCount > 1<<20 {
		return nil
	}
	addresses := map[string]bool{}
	for _, route := range routing.Groups {
		for _, address := range route.APIAddresses {
			addresses[address] = true
		}
	}
	table := &routeTable{byName: map[string]*replicaGroup{}, isScaledOut: len(addresses) > maxSingleSetNodeCount}
	routedKinds := kindNames[:orderKind+1]
	if table.isScaledOut {
		routedKinds = kindNames
	}
	for kind := range routedKinds {
		table.slots[kind] = make([]*replicaGroup, routing.SlotCount)
	}
	for _, route := range routing.Groups {
		kind := slices.Index(routedKinds, route.Kind)
		if kind < 0 || len(route.APIAddresses) == 0 {
			continue
		}
		group := &replicaGroup{
			isReadThroughFollowers: groupKind(kind) == inventoryKind && len(addresses) >= minFollowerReadNodeCount,
			readRetries:            make(chan struct{}, maxRetriedReadCount),
		}
		c.adoptMembers(group, route, source)
		for slot := max(0, route.FirstSlot); slot < min(route.EndSlot, routing.SlotCount); slot++ {
			table.slots[kind][slot] = group
		}
		table.groups, table.byName[route.Group] = append(table.groups, group), group
	}
	if slices.Contains(slices.Concat(table.slots[:]...), nil) {
		return nil
	}
	return table
}

func (g *replicaGroup) listMembers() []*node { return *g.members.Load() }

// adoptLeader returns the leader that the hint deposes, or nil. A member that is cut off keeps naming an earlier
// leader, whose return would cancel the batches of the current one.
func (g *replicaGroup) adoptLeader(now time.Time, leader *node, term uint64) (deposed *node) {
	g.termMutex.Lock()
	defer g.termMutex.Unlock()
	if term < g.term && now.Sub(g.termAt) < termLifetime {
		return nil
	}
	g.term, g.termAt = term, now
	if previous := g.leader.Swap(leader); previous != leader {
		return previous
	}
	return nil
}

// adoptMembers sets the members of group as source reports them, and its leader unless that is still a member.
// route has at least one address.
func (c *Client) adoptMembers(group *replicaGroup, route GroupRoute, source *node) (members []*node) {
	for _, address := range route.APIAddresses {
		members = append(members, c.getReportedNode(address, source))
	}
	group.members.Store(&members)
	if !slices.Contains(members, group.leader.Load()) {
		group.leader.Store(members[max(0, slices.Index(route.APIAddresses, route.LeaderAPIAddress))])
	}
	return members
}

// getReportedNode returns the node at an address from source, which has no scheme. A node serves plain HTTP on
// loopback even if the others use TLS, so that is no reason to send the token in plain text to another host.
func (c *Client) getReportedNode(address string, source *node) *node {
	if isLoopback(source.address) && !isLoopback(address) {
		return c.getNode("https", address)
	}
	return c.getNode(source.scheme, address)
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
