package client

import (
	"net/http"
	"slices"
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
	// ticksPerFullRefresh spaces the requests for all routes, which find a group whose known members are all gone.
	ticksPerFullRefresh = 200
)

const (
	fullRoutingPath   = "/v1/routing"
	hostedRoutingPath = "/v1/routing?hosted=true"
)

// maintainRoutes loads the routes, and keeps them current until Close.
func (c *Client) maintainRoutes() {
	for c.routes.Load() == nil {
		source := c.selectEndpoint(nil)
		if routing := c.fetchRouting(source, fullRoutingPath); routing != nil {
			c.routes.Store(c.buildRouteTable(routing, source))
		}
		if c.sleep(c.lifetime, 4*maintenanceInterval) != nil {
			return
		}
	}
	table, fullRefreshTick := c.routes.Load(), 0
	for tick := 0; c.sleep(c.lifetime, maintenanceInterval) == nil; tick++ {
		sources, hasUnreachableGroup := c.selectRefreshSources(table, tick)
		for _, source := range sources {
			go c.refreshRoutes(table, source, hostedRoutingPath)
		}
		if hasUnreachableGroup && tick >= fullRefreshTick {
			fullRefreshTick = tick + ticksPerFullRefresh
			go c.refreshRoutes(table, c.selectEndpoint(nil), fullRoutingPath)
		}
	}
}

// selectRefreshSources returns the followers to poll at tick: for one used group at a time, and at once for those whose
// leader has failed or stalls. hasUnreachableGroup means that such a group has no healthy follower.
func (c *Client) selectRefreshSources(table *routeTable, tick int) (sources []*node, hasUnreachableGroup bool) {
	now, periodicGroup := time.Now(), table.selectPeriodicRefresh(tick)
	for i := range table.groups {
		group := table.groups[(i+tick*maxRefreshesPerTick)%len(table.groups)]
		leader, members := group.leader.Load(), group.listMembers()
		if group.suspectTicks++; !leader.isAvoided.Load() && !leader.queue.hasStalledBatch(now) {
			group.suspectTicks = 0
		}
		isDue := group.suspectTicks > 0 && (group.suspectTicks <= fastRefreshTicks || group.suspectTicks%ticksPerRefresh == 0) ||
			group == periodicGroup
		isCovered := func(source *node) bool { return source != leader && slices.Contains(members, source) }
		if !isDue || len(sources) == maxRefreshesPerTick || slices.ContainsFunc(sources, isCovered) {
			continue
		}
		if source := c.selectNode(members, leader); source != nil {
			sources = append(sources, source)
		} else {
			hasUnreachableGroup = true
		}
	}
	return sources, hasUnreachableGroup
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

func (c *Client) fetchRouting(source *node, path string) *Routing {
	var response fasthttp.Response
	var routing Routing
	if source.exchange(c.lifetime, newGetRequest([]byte(path)), c.config.AttemptTimeout, &response) != nil ||
		response.StatusCode() != http.StatusOK || json.Unmarshal(response.Body(), &routing) != nil {
		return nil
	}
	return &routing
}

// refreshRoutes adopts the addresses that source reports, and its leader hints for the groups of which it is a member.
func (c *Client) refreshRoutes(table *routeTable, source *node, path string) {
	routing := c.fetchRouting(source, path)
	if routing == nil {
		return
	}
	var deposed []*node
	for _, route := range routing.Groups {
		group := table.byName[route.Group]
		if group == nil || len(route.APIAddresses) == 0 {
			continue
		}
		members, leaderIndex := group.listMembers(), slices.Index(route.APIAddresses, route.LeaderAPIAddress)
		if !slices.EqualFunc(members, route.APIAddresses, func(n *node, address string) bool { return n.address == address }) {
			members = c.adoptMembers(group, route, source)
		}
		if leaderIndex >= 0 && slices.Contains(members, source) {
			if previous := group.adoptLeader(time.Now(), members[leaderIndex], route.Term); previous != nil && !slices.Contains(deposed, previous) {
				deposed = append(deposed, previous)
				go c.watchDeposedLeader(previous)
			}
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
