package client

import (
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"
)

const (
	// stallThreshold is the age of a batch at which the client asks another member who leads.
	stallThreshold = 100 * time.Millisecond
	// A routing response grows with the cluster, so these limit how many are fetched.
	maintenanceInterval = 25 * time.Millisecond
	maxRefreshesPerTick = 8
	ticksPerRefresh     = 20
	// A large cluster's clients use more groups, whose leaders also move without a failure.
	scaledOutTicksPerRefresh = 4
	// A group that stays suspect for longer than fastRefreshTicks is overloaded or down, and is polled slowly.
	fastRefreshTicks = 20
	// maxSingleSetNodeCount is the size of a cluster with one replica set per database.
	maxSingleSetNodeCount    = 10
	minFollowerReadNodeCount = 100
)

type groupKind int

const (
	orderKind groupKind = iota
	inventoryKind
	paymentKind
	kindCount
)

var kindNames = []string{orderKind: "order", inventoryKind: "inventory", paymentKind: "payment"}

// routeTable maps slots to groups. Only the leaders change.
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
	members []*node
	leader  atomic.Pointer[node]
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

// route returns the node for a checkout whose customer has the given hash. failed is the previous attempt's node.
func (c *Client) route(hash uint32, failed *node) *node {
	if table := c.routes.Load(); table != nil {
		return c.selectMember(table.findGroup(orderKind, hash), failed)
	}
	return c.selectEndpoint(failed)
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

// selectPeriodicRefresh returns the used group whose turn it is at tick, or nil.
func (t *routeTable) selectPeriodicRefresh(tick int) *replicaGroup {
	if tick%ticksPerRefresh != 0 && (!t.isScaledOut || tick%scaledOutTicksPerRefresh != 0) {
		return nil
	}
	for range t.groups {
		if t.refreshIndex = (t.refreshIndex + 1) % len(t.groups); t.groups[t.refreshIndex].isUsed.Swap(false) {
			return t.groups[t.refreshIndex]
		}
	}
	return nil
}

// selectTarget returns the node for an attempt of r. failed is the previous attempt's node.
func (c *Client) selectTarget(r *request, failed *node) *node {
	switch {
	case r.group == nil:
		return c.selectEndpoint(failed)
	case r.group.isReadThroughFollowers:
		if follower := c.selectNode(r.group.members, r.group.leader.Load()); follower != nil {
			return follower
		}
	}
	return c.selectMember(r.group, failed)
}

func hashName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// hashOrderID returns the customer's slot, which is the first four digits. Any node refuses a malformed ID.
func hashOrderID(orderID string) uint32 {
	slot, _ := strconv.ParseUint(orderID[:min(len(orderID), 4)], 16, 32)
	return uint32(slot)
}

func (c *Client) selectMember(group *replicaGroup, failed *node) *node {
	if leader := group.leader.Load(); !leader.isAvoided.Load() && (leader != failed || leader.isOnlySlow()) {
		return leader
	}
	// Any member forwards to the leader. Always taking the first keeps the batches large.
	for _, member := range group.members {
		if member != failed && !member.isAvoided.Load() {
			return member
		}
	}
	// Members that have answered before are slow rather than unreachable. Sending their load through all other nodes
	// of a large cluster would spread the overload.
	if c.isScaledOut() && slices.ContainsFunc(group.members, func(n *node) bool { return n.answeredAt.Load() > 0 }) {
		if leader := group.leader.Load(); leader != failed {
			return leader
		}
		return group.members[rand.IntN(len(group.members))]
	}
	return c.selectEndpoint(failed)
}

// maintainRoutes polls one used group at a time, and at once those whose leader has failed or stalls.
func (c *Client) maintainRoutes() {
	for c.routes.Load() == nil {
		source := c.selectEndpoint(nil)
		if routing := c.fetchRouting(source, "/v1/routing"); routing != nil {
			c.routes.Store(c.buildRouteTable(routing, source.scheme))
		}
		if c.sleep(c.lifetime, 4*maintenanceInterval) != nil {
			return
		}
	}
	table := c.routes.Load()
	for tick := 0; c.sleep(c.lifetime, maintenanceInterval) == nil; tick++ {
		now, periodicGroup := time.Now(), table.selectPeriodicRefresh(tick)
		var sources []*node
		for i := range table.groups {
			group := table.groups[(i+tick*maxRefreshesPerTick)%len(table.groups)]
			leader := group.leader.Load()
			if group.suspectTicks++; !leader.isAvoided.Load() && !leader.queue.hasStalledBatch(now) {
				group.suspectTicks = 0
			}
			isDue := group.suspectTicks > 0 && (group.suspectTicks <= fastRefreshTicks || group.suspectTicks%ticksPerRefresh == 0) ||
				group == periodicGroup
			isCovered := func(source *node) bool { return source != leader && slices.Contains(group.members, source) }
			if !isDue || len(sources) == maxRefreshesPerTick || slices.ContainsFunc(sources, isCovered) {
				continue
			}
			if source := c.selectNode(group.members, leader); source != nil {
				sources = append(sources, source)
				go c.refreshLeaders(table, source)
			}
		}
	}
}

func (c *Client) fetchRouting(source *node, path string) *Routing {
	var response fasthttp.Response
	var routing Routing
	if source.exchange(c.lifetime, newGetRequest([]byte(path)), c.config.AttemptTimeout, &response) != nil ||
		response.StatusCode() != http.StatusOK || json.Unmarshal(response.Body(), &routing) != nil {
		return nil
	}
	return &routing
}

// buildRouteTable returns nil if routing is not usable; checkouts then go to the configured endpoints.
func (c *Client) buildRouteTable(routing *Routing, scheme string) *routeTable {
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
		for _, address := range route.APIAddresses {
			group.members = append(group.members, c.getNode(scheme, address))
		}
		group.leader.Store(group.members[max(0, slices.Index(route.APIAddresses, route.LeaderAPIAddress))])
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

// refreshLeaders adopts the hints of source for the groups of which it is a member.
func (c *Client) refreshLeaders(table *routeTable, source *node) {
	routing := c.fetchRouting(source, "/v1/routing?hosted=true")
	if routing == nil {
		return
	}
	var deposed []*node
	for _, route := range routing.Groups {
		group := table.byName[route.Group]
		if group == nil || !slices.Contains(group.members, source) || !slices.Contains(route.APIAddresses, route.LeaderAPIAddress) {
			continue
		}
		leader := c.getNode(source.scheme, route.LeaderAPIAddress)
		if previous := group.leader.Swap(leader); previous != leader && !slices.Contains(deposed, previous) {
			deposed = append(deposed, previous)
			go c.watchDeposedLeader(previous)
		}
	}
}

// watchDeposedLeader resends the batches of a paused or cut-off leader before their attempts time out. One check
// is not enough: the last batches routed to it may still be queued, or be younger than stallThreshold.
func (c *Client) watchDeposedLeader(n *node) {
	isStalled := false
	for deadline := time.Now().Add(c.config.AttemptTimeout); time.Now().Before(deadline); {
		if n.queue.hasStalledBatch(time.Now()) && !n.isOnlySlow() || isStalled && n.isAvoided.Load() {
			isStalled = true
			n.avoid()
			n.queue.cancelBatches()
		}
		if c.sleep(c.lifetime, maintenanceInterval) != nil {
			return
		}
	}
}
