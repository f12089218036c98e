// Package leaders finds the leaders of groups. Everything here is a hint: a wrong leader refuses or cannot commit.
//
// A node learns of a leader only for the groups that it uses, and only when one stops answering. It then asks the
// members, which also tell it about changes for a while, so that no node polls or broadcasts to the whole cluster.
// A new leader also announces itself to its own replica set and to the one that shares its customers.
package leaders

import (
	"slices"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/rtt"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	// A sender asks for the leader after a timeout within these bounds. The upper one precedes the end of an election.
	minQueryTimeout, maxQueryTimeout = 60 * time.Millisecond, 160 * time.Millisecond
	// A query subscribes to changes for watchDuration, so it is repeated only in case it was lost.
	watchDuration = time.Second
	queryInterval = watchDuration / 4
	// Congestion delays the answers of every group at once, and unlimited queries would sustain it.
	// A Tracker sends one query per querySpacing, after a burst of queryBurst.
	querySpacing = 30 * time.Millisecond
	queryBurst   = 16
	// Besides the presumed leader, askedCount members are asked. They include a live one if the group has a quorum.
	askedCount = 2
	// maxUnconfirmedCount queries ask every member twice.
	maxUnconfirmedCount = 4
)

type leaderView struct {
	members    [layout.ReplicaCount]layout.NodeID
	node       atomic.Uint32
	term       uint64
	queriedAt  time.Time
	queryCount int
	// requestedAt is the time of the last call of Query while the group is in waitingGroups, and otherwise zero.
	requestedAt time.Time
	// confirmedCount is queryCount when a hint last named this leader and term.
	confirmedCount int
}

// Tracker is one actor's view of the leaders.
type Tracker struct {
	// IsFirstHintChange reports a change also for a first hint that names the preferred leader, which may have refused
	// messages just before its election. A sender that repeats refused messages by itself does not need that.
	IsFirstHintChange bool

	outbox  message.Outbox
	leaders []*leaderView
	// sharedLeaders is leaders, for other goroutines.
	sharedLeaders atomic.Pointer[[]*leaderView]
	// budgetSpentUntil is when the queries so far would have ended at one per querySpacing.
	budgetSpentUntil time.Time
	// waitingGroups get the budget in this order, so that silent groups cannot take all of it.
	waitingGroups []layout.GroupID
}

// NewTracker returns a Tracker that first assumes each group's preferred leader.
func NewTracker(l *layout.Layout, outbox message.Outbox) *Tracker {
	t := &Tracker{outbox: outbox}
	t.AddGroups(l)
	return t
}

// AddGroups takes another layout of the cluster, and tracks the groups that are new in it.
func (t *Tracker) AddGroups(l *layout.Layout) {
	leaders := slices.Clone(t.leaders)
	for i := range l.Groups {
		if i == len(leaders) {
			leaders = append(leaders, new(leaderView))
		}
		if view := leaders[i]; view.term == 0 { // A plan can change until its groups are created.
			view.members = l.Groups[i].Members
			view.node.Store(uint32(l.Groups[i].GetPreferredLeader()))
		}
	}
	t.leaders = leaders
	t.sharedLeaders.Store(&leaders)
}

// GetLeader returns the address of a group's presumed leader, or of node 0 for an unknown group. Any goroutine may call it.
func (t *Tracker) GetLeader(group layout.GroupID) message.Address {
	leader := message.Address{Port: message.GetGroupPort(group)}
	if leaders := *t.sharedLeaders.Load(); int(group) < len(leaders) {
		leader.Node = layout.NodeID(leaders[group].node.Load())
	}
	return leader
}

// ObserveWait calls Query if the oldest unanswered message to a group has waited longer than roundTrips explains.
// Its age also reveals a replaced leader whose earlier answers still trickle in.
func (t *Tracker) ObserveWait(now time.Time, group layout.GroupID, oldestAge time.Duration, roundTrips *rtt.Estimator) {
	if oldestAge >= roundTrips.GetTimeout(minQueryTimeout, maxQueryTimeout) {
		t.Query(now, group)
	}
}

// Query asks the members of a group for its leader, unless it did so recently.
func (t *Tracker) Query(now time.Time, group layout.GroupID) {
	if view := t.leaders[group]; now.Sub(view.queriedAt) >= queryInterval {
		if view.requestedAt.IsZero() {
			t.waitingGroups = append(t.waitingGroups, group)
		}
		view.requestedAt = now
	}
	for len(t.waitingGroups) > 0 {
		first := t.waitingGroups[0]
		if now.Sub(t.leaders[first].requestedAt) < watchDuration {
			if !t.spendBudget(now) {
				return
			}
			t.sendQuery(now, first)
		}
		t.leaders[first].requestedAt, t.waitingGroups = time.Time{}, t.waitingGroups[1:]
	}
}

func (t *Tracker) sendQuery(now time.Time, group layout.GroupID) {
	t.leaders[group].queriedAt = now
	payload := codec.AppendUint([]byte{byte(message.LeaderQuery)}, uint64(group))
	for _, member := range t.selectAskedMembers(group) {
		t.outbox.Send(message.Address{Node: member, Port: message.ReplicationPort}, payload)
	}
}

// selectAskedMembers saves messages and connections. Its queries take turns, because a live member may not know the leader.
func (t *Tracker) selectAskedMembers(group layout.GroupID) []layout.NodeID {
	view, asked := t.leaders[group], []layout.NodeID{t.GetLeader(group).Node}
	leader := slices.Index(view.members[:], asked[0])
	for i := range askedCount {
		offset := 1 + (view.queryCount*askedCount+i)%(layout.ReplicaCount-1)
		asked = append(asked, view.members[(leader+offset)%layout.ReplicaCount])
	}
	view.queryCount++
	return asked
}

func (t *Tracker) spendBudget(now time.Time) bool {
	debt := max(t.budgetSpentUntil.Sub(now), 0)
	if debt >= queryBurst*querySpacing {
		return false
	}
	t.budgetSpentUntil = now.Add(debt + querySpacing)
	return true
}

// ReceiveHint processes a LeaderHint. If isChanged is true, unanswered messages to the group must be sent again.
func (t *Tracker) ReceiveHint(reader *codec.Reader) (group layout.GroupID, isChanged bool) {
	index, term, member := reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	if reader.Err() != nil || index >= uint64(len(t.leaders)) || member >= layout.ReplicaCount {
		return 0, false
	}
	view := t.leaders[index]
	node := uint32(view.members[member])
	// A restored group has lower terms than before, so a term that no member confirms any more hides no hint.
	isKnown, isOutdated := term == view.term && node == view.node.Load(), view.queryCount-view.confirmedCount > maxUnconfirmedCount
	if term <= view.term && !isKnown && !isOutdated {
		return 0, false
	}
	view.confirmedCount = view.queryCount
	if isKnown {
		return 0, false
	}
	isChanged = view.node.Swap(node) != node || view.term != 0 || t.IsFirstHintChange
	view.term = term
	return layout.GroupID(index), isChanged
}

// Announcer answers the queries for one group on one of its members.
type Announcer struct {
	outbox message.Outbox
	group  layout.GroupID
	// self is this node's index in the group's members, and neighbors are the addresses that it notifies when it leads.
	self      int
	neighbors []message.Address
	hint      []byte // nil while no leader is known
	// watchers is in order of expiry, and can list an address several times.
	watchers []watcher
}

type watcher struct {
	address message.Address
	expiry  time.Time
}

// NewAnnouncer returns an Announcer that knows no leader.
func NewAnnouncer(l *layout.Layout, group *layout.Group, outbox message.Outbox) *Announcer {
	a := &Announcer{outbox: outbox, group: group.ID, self: group.FindMember(outbox.Self.Node)}
	a.SetLayout(l, group)
	return a
}

// SetLayout selects the neighbors among the active groups of l.
func (a *Announcer) SetLayout(l *layout.Layout, group *layout.Group) {
	a.neighbors = nil
	addNeighbors := func(members [layout.ReplicaCount]layout.NodeID, port message.Port) {
		for _, node := range members {
			a.neighbors = append(a.neighbors, message.Address{Node: node, Port: port})
		}
	}
	addNeighbors(group.Members, message.GatewayPort)
	for _, other := range l.ListActiveGroups() {
		if other.Kind == layout.Inventory || group.FirstSlot < other.FirstSlot || group.FirstSlot >= other.EndSlot {
			continue
		}
		addNeighbors(other.Members, message.GatewayPort)
		for _, hosted := range l.ListHostedGroups(other.Members[0]) {
			if hosted.Kind == layout.Order && hosted.State == layout.ActiveGroup && slices.Contains(l.ListParticipants(hosted.ID), group.ID) {
				addNeighbors(hosted.Members, message.GetGroupPort(hosted.ID))
			}
		}
	}
}

// AnswerQuery replies to a LeaderQuery and subscribes its sender to changes.
func (a *Announcer) AnswerQuery(now time.Time, from message.Address) {
	a.removeExpired(now)
	a.watchers = append(a.watchers, watcher{from, now.Add(watchDuration)})
	if a.hint != nil {
		a.outbox.Send(from, a.hint)
	}
}

// SetLeader records the leader, as an index of the group's members or -1, and notifies the subscribers.
func (a *Announcer) SetLeader(now time.Time, term uint64, member int) {
	a.hint = nil
	if member < 0 {
		return
	}
	a.hint = codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{byte(message.LeaderHint)}, uint64(a.group)), term), uint64(member))
	a.removeExpired(now)
	var addresses []message.Address
	if member == a.self {
		addresses = slices.Clone(a.neighbors)
	}
	for _, w := range a.watchers {
		addresses = append(addresses, w.address)
	}
	isNotified := map[message.Address]bool{}
	for _, address := range addresses {
		if !isNotified[address] {
			isNotified[address] = true
			a.outbox.Send(address, a.hint)
		}
	}
}

func (a *Announcer) removeExpired(now time.Time) {
	for len(a.watchers) > 0 && now.After(a.watchers[0].expiry) {
		a.watchers = a.watchers[1:]
	}
}
