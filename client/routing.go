package client

import (
	"cmp"
	"hash/crc32"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
	"heathmoor.example/checkoutdb/internal/base/retrybudget"
)

const (
	statusPath        = "/v1/status"
	fullRoutingPath   = "/v1/routing"
	hostedRoutingPath = "/v1/routing?hosted=true"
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

// routeTable maps slots and names to groups. Only trustedUntil changes.
type routeTable struct {
	slotCount uint32
	// groups and endSlots ascend by slot. A search in them stays in the CPU cache, unlike a table of all slots.
	groups   [kindCount][]*replicaGroup
	endSlots [kindCount][]int
	byName   map[string]*replicaGroup
	// trustedUntil passes only while the client is idle. Calls then start at an endpoint until checkEndpoint has finished.
	trustedUntil atomic.Int64
}

func (t *routeTable) isTrusted() bool { return httpclient.Now() < time.Duration(t.trustedUntil.Load()) }

func (t *routeTable) extendTrust() {
	t.trustedUntil.Store(int64(httpclient.Now() + 3*endpointCheckInterval))
}

// groupIdentity changes only when the cluster is replaced.
type groupIdentity struct {
	clusterID, name, kind string
	firstSlot, endSlot    int
}

func (r *GroupRoute) getIdentity(clusterID string) groupIdentity {
	return groupIdentity{clusterID, r.Group, r.Kind, r.FirstSlot, r.EndSlot}
}

type replicaGroup struct {
	groupIdentity
	// clusterHeader makes a member refuse a call if it belongs to another cluster, or if its cluster may have been replaced.
	clusterHeader string
	affinity      httpclient.Affinity
	// members changes when a machine is replaced.
	members atomic.Pointer[[]*node]
	// forwarders has the followers that the leader does not avoid.
	forwarders atomic.Pointer[[]*node]
	// followerOffset spreads clients, and the groups of one replica set, over the followers.
	followerOffset int
	// reporter is the member that sent the last hint.
	leader, reporter atomic.Pointer[node]
	// term is that of the last accepted hint, which arrived at termAt. Client.mutex guards both.
	term      uint64
	termAt    time.Duration
	refreshes pollSchedule
	budget    retrybudget.Budget[*call]
}

func (g *replicaGroup) listMembers() []*node {
	if members := g.members.Load(); members != nil {
		return *members
	}
	return nil
}

// findGroup returns the group of a kind that has the rows of hash.
func (c *Client) findGroup(kind groupKind, hash uint32) *replicaGroup {
	table := c.routes.Load()
	if table == nil {
		c.unrouted.refreshes.request()
		return &c.unrouted
	}
	index, _ := slices.BinarySearch(table.endSlots[kind], int(hash%table.slotCount)+1)
	return table.groups[kind][index]
}

// findNamedGroup returns nil if the routes have no such group.
func (c *Client) findNamedGroup(name string) *replicaGroup {
	table := c.routes.Load()
	if table == nil {
		c.unrouted.refreshes.request()
		return nil
	}
	return table.byName[name]
}

func hashName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// hashOrderID returns the customer's slot, which is the first four digits. Any node refuses a malformed ID.
func hashOrderID(orderID string) uint32 {
	slot, _ := strconv.ParseUint(orderID[:min(len(orderID), 4)], 16, 32)
	return uint32(slot)
}

// refreshRoutes adopts the routes that source reports at path.
func (c *Client) refreshRoutes(source *node, path string) {
	startedAt := httpclient.Now()
	response, err := source.poll(path)
	if err != nil {
		source.recordFailure(startedAt, err)
		return
	}
	var routing Routing
	if response.StatusCode == http.StatusOK && json.Unmarshal(response.Body, &routing) == nil {
		c.adoptRouting(&routing, source, path == fullRoutingPath)
	}
}

// checkEndpoint discards table if endpoint now leads to another cluster, whose predecessor may still answer.
func (c *Client) checkEndpoint(endpoint *node, table *routeTable) {
	defer table.extendTrust()
	var routing Routing
	response, err := endpoint.poll(hostedRoutingPath)
	if err != nil || response.StatusCode != http.StatusOK || json.Unmarshal(response.Body, &routing) != nil {
		return
	}
	if c.config.ClusterID == "" && routing.ClusterID != table.groups[orderKind][0].clusterID {
		c.routes.CompareAndSwap(table, nil)
	}
}

func (c *Client) adoptRouting(routing *Routing, source *node, isComplete bool) {
	if c.config.ClusterID != "" && routing.ClusterID != c.config.ClusterID {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A client that reaches no node at its own address may be behind a proxy, so it probes a node before it uses it.
	initialHealth := unreachable
	if slices.ContainsFunc(routing.Groups, func(route GroupRoute) bool { return slices.Contains(route.APIAddresses, source.address) }) {
		initialHealth = healthy
	}
	source.isBusy.Store(routing.IsBusy)
	var groups []*replicaGroup
	for _, route := range routing.Groups {
		if len(route.APIAddresses) == 0 || !isLoopback(source.address) && slices.ContainsFunc(route.APIAddresses, isLoopback) {
			return // Another machine's loopback addresses mean nothing here.
		}
		var members []*node
		for _, address := range route.APIAddresses {
			members = append(members, c.getNode(getScheme(address, source), address, initialHealth))
		}
		group := c.getGroup(route.getIdentity(routing.ClusterID), routing.SlotCount)
		previousLeader := group.leader.Load()
		group.adoptRoute(httpclient.Now(), &route, members, source)
		if leader := group.leader.Load(); previousLeader != nil && leader != previousLeader && !leader.host.IsConnected() {
			leader.markUnready() // Calls go through source until a probe has connected.
		}
		groups = append(groups, group)
	}
	table := c.routes.Load()
	switch {
	case table != nil && !slices.ContainsFunc(groups, func(g *replicaGroup) bool { return table.byName[g.name] != g }):
	case isComplete:
		c.routes.Store(buildRouteTable(routing, groups))
	default:
		c.routes.Store(nil) // The cluster has another layout, which the next call requests.
	}
}

// getGroup creates the group if it is new. The caller holds the mutex.
func (c *Client) getGroup(identity groupIdentity, slotCount int) *replicaGroup {
	if c.groupsByIdentity[identity] == nil {
		c.groupsByIdentity[identity] = &replicaGroup{
			groupIdentity: identity, clusterHeader: identity.clusterID + ";routed", followerOffset: processOffset + len(c.groups),
			affinity: httpclient.NewAffinity(identity.firstSlot, identity.endSlot, slotCount),
		}
		c.groups = append(c.groups, c.groupsByIdentity[identity])
	}
	return c.groupsByIdentity[identity]
}

// adoptRoute trusts only a member's hint, and not one of an earlier term: a member that is cut off keeps naming
// the previous leader.
func (g *replicaGroup) adoptRoute(now time.Duration, route *GroupRoute, members []*node, source *node) {
	g.members.Store(&members)
	leader := members[max(0, slices.Index(route.APIAddresses, route.LeaderAPIAddress))]
	isMember := slices.Contains(members, source)
	if isMember {
		g.reporter.Store(source)
	}
	if isMember && (route.Term >= g.term || now-g.termAt > termLifetime) || !slices.Contains(members, g.leader.Load()) {
		g.term, g.termAt = route.Term, now
		g.leader.Store(leader)
	}
	if source == g.leader.Load() {
		forwarders := slices.DeleteFunc(slices.Clone(members), func(n *node) bool {
			return n == source || slices.Contains(route.AvoidedAPIAddresses, n.address)
		})
		g.forwarders.Store(&forwarders)
	}
}

// buildRouteTable returns nil if routing is not usable; calls then go to the configured endpoints.
func buildRouteTable(routing *Routing, groups []*replicaGroup) *routeTable {
	if routing.Hash != "crc32-ieee" || routing.SlotCount < 1 || routing.SlotCount > 1<<20 {
		return nil
	}
	table := &routeTable{slotCount: uint32(routing.SlotCount), byName: map[string]*replicaGroup{}}
	table.extendTrust()
	slices.SortFunc(groups, func(a, b *replicaGroup) int { return cmp.Compare(a.endSlot, b.endSlot) })
	for kind, kindName := range kindNames {
		endSlot := 0
		for _, group := range groups {
			table.byName[group.name] = group
			if group.kind == kindName && group.firstSlot <= endSlot {
				endSlot = group.endSlot
				table.groups[kind] = append(table.groups[kind], group)
				table.endSlots[kind] = append(table.endSlots[kind], endSlot)
			}
		}
		if endSlot < routing.SlotCount {
			return nil
		}
	}
	return table
}

// getScheme returns the scheme for an address that source has reported. A node serves plain HTTP on loopback even if
// the others use TLS, so that is no reason to send the token in plain text to another host.
func getScheme(address string, source *node) string {
	host, _, _ := net.SplitHostPort(address)
	sourceHost, _, _ := net.SplitHostPort(source.address)
	isSourceLoopback := isLoopback(source.address) || source.host.HasLoopbackPeer.Load() || source.bulkHost.HasLoopbackPeer.Load()
	if isSourceLoopback && !isLoopback(address) && host != sourceHost {
		return "https"
	}
	return source.scheme
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
