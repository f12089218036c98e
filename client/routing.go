package client

import (
	"net/http"
	"slices"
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
	// A group that stays suspect for longer than fastRefreshTicks is overloaded or down, and is polled slowly.
	fastRefreshTicks = 20
)

// routeTable maps slots to order groups. Only the leaders change.
type routeTable struct {
	slots  []*orderGroup
	groups []*orderGroup
	byName map[string]*orderGroup
}

type orderGroup struct {
	members []*node
	leader  atomic.Pointer[node]
	// suspectTicks belongs to maintainRoutes.
	suspectTicks int
}

// route returns the node for a checkout whose customer has the given hash. failed is the previous attempt's node.
func (c *Client) route(hash uint32, failed *node) *node {
	if table := c.routes.Load(); table != nil {
		group := table.slots[hash%uint32(len(table.slots))]
		if leader := group.leader.Load(); leader != failed && !leader.isAvoided.Load() {
			return leader
		}
		// Any member forwards to the leader. Always taking the first keeps the batches large.
		for _, member := range group.members {
			if member != failed && !member.isAvoided.Load() {
				return member
			}
		}
	}
	return c.selectEndpoint(failed)
}

// maintainRoutes polls one group at a time, and at once those whose leader has failed or stalls.
func (c *Client) maintainRoutes() {
	for c.routes.Load() == nil {
		source := c.selectEndpoint(nil)
		if routing := c.fetchRouting(source); routing != nil {
			c.routes.Store(c.buildRouteTable(routing, source.scheme))
		}
		if c.sleep(c.lifetime, 4*maintenanceInterval) != nil {
			return
		}
	}
	table := c.routes.Load()
	for tick := 0; c.sleep(c.lifetime, maintenanceInterval) == nil; tick++ {
		now := time.Now()
		var sources []*node
		for i := range table.groups {
			group := table.groups[(i+tick*maxRefreshesPerTick)%len(table.groups)]
			leader := group.leader.Load()
			if group.suspectTicks++; !leader.isAvoided.Load() && !leader.queue.hasStalledBatch(now) {
				group.suspectTicks = 0
			}
			isDue := group.suspectTicks > 0 && (group.suspectTicks <= fastRefreshTicks || group.suspectTicks%ticksPerRefresh == 0) ||
				tick%ticksPerRefresh == 0 && group == table.groups[tick/ticksPerRefresh%len(table.groups)]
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

func (c *Client) fetchRouting(source *node) *Routing {
	var response fasthttp.Response
	var routing Routing
	if source.exchange(c.lifetime, newGetRequest([]byte("/v1/routing")), c.config.AttemptTimeout, &response) != nil ||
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
	table := &routeTable{slots: make([]*orderGroup, routing.SlotCount), byName: map[string]*orderGroup{}}
	for _, route := range routing.Groups {
		if route.Kind != "order" || len(route.APIAddresses) == 0 {
			continue
		}
		group := new(orderGroup)
		for _, address := range route.APIAddresses {
			group.members = append(group.members, c.getNode(scheme, address))
		}
		group.leader.Store(group.members[max(0, slices.Index(route.APIAddresses, route.LeaderAPIAddress))])
		for slot := max(0, route.FirstSlot); slot < min(route.EndSlot, routing.SlotCount); slot++ {
			table.slots[slot] = group
		}
		table.groups, table.byName[route.Group] = append(table.groups, group), group
	}
	if slices.Contains(table.slots, nil) {
		return nil
	}
	return table
}

// refreshLeaders adopts the hints of source for the groups of which it is a member.
func (c *Client) refreshLeaders(table *routeTable, source *node) {
	routing := c.fetchRouting(source)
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
		if n.queue.hasStalledBatch(time.Now()) || isStalled && n.isAvoided.Load() {
			isStalled = true
			n.avoid()
			n.queue.cancelBatches()
		}
		if c.sleep(c.lifetime, maintenanceInterval) != nil {
			return
		}
	}
}
