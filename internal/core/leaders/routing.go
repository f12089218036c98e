// Package leaders finds the leaders of groups. Everything here is a hint: a wrong leader refuses or cannot commit.
//
// A node learns of a leader only for the groups that it uses, and only when one stops answering. It then asks the
// members, which also tell it about changes for a while, so that no node polls or broadcasts to the whole cluster.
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
	// suspicionTimeout is the silence after which a sender asks for the leader.
	suspicionTimeout = 60 * time.Millisecond
	// A scaled-out cluster answers a checkout in about suspicionTimeout, and a query costs more messages than the checkout.
	scaledOutSuspicionTimeout = 160 * time.Millisecond
	queryInterval             = 100 * time.Millisecond
	watchDuration             = time.Second
	// In a scaled-out cluster, congestion makes every group suspect at once, and unlimited queries would sustain it.
	// A Tracker then sends one query per querySpacing, after a burst of queryBurst.
	scaledOutQueryInterval = 250 * time.Millisecond
	querySpacing           = 30 * time.Millisecond
	queryBurst             = 16
	// Besides the presumed leader, scaledOutAskedCount members are asked. They include a live one if the group has a quorum.
	scaledOutAskedCount = 2
)

type leaderView struct {
	node       atomic.Uint32
	term       uint64
	queriedAt  time.Time
	queryCount int
}

// Tracker is one actor's view of the leaders.
type Tracker struct {
	// IsFirstHintChange reports a change also for a first hint that names the preferred leader, which may have refused
	// messages just before its election. A sender that repeats refused messages by itself does not need that.
	IsFirstHintChange bool

	layout  *layout.Layout
	outbox  message.Outbox
	leaders []leaderView
	// budgetSpentUntil is when the queries so far would have ended at one per querySpacing.
	budgetSpentUntil time.Time
}

// NewTracker returns a Tracker that first assumes each group's preferred leader.
func NewTracker(l *layout.Layout, outbox message.Outbox) *Tracker {
	t := &Tracker{layout: l, outbox: outbox, leaders: make([]leaderView, len(l.Groups))}
	for i := range l.Groups {
		t.leaders[i].node.Store(uint32(l.Groups[i].GetPreferredLeader()))
	}
	return t
}

// GetLeader returns the address of a group's presumed leader. Any goroutine may call it.
func (t *Tracker) GetLeader(group layout.GroupID) message.Address {
	return message.Address{Node: layout.NodeID(t.leaders[group].node.Load()), Port: message.GetGroupPort(group)}
}

// ObserveSilence calls Query if a group has left messages unanswered for too long.
func (t *Tracker) ObserveSilence(now time.Time, group layout.GroupID, silence time.Duration) {
	if silence >= scaledOutSuspicionTimeout || silence >= suspicionTimeout && !t.layout.IsScaledOut() {
		t.Query(now, group)
	}
}

// ObserveWait calls Query if the oldest unanswered message to a group has waited longer than roundTrips explains.
// Its age also reveals a replaced leader whose earlier answers still trickle in.
func (t *Tracker) ObserveWait(now time.Time, group layout.GroupID, oldestAge time.Duration, roundTrips *rtt.Estimator) {
	if oldestAge >= roundTrips.GetTimeout(suspicionTimeout, scaledOutSuspicionTimeout) {
		t.Query(now, group)
	}
}

// Query asks the members of a group for its leader, unless it did so recently.
func (t *Tracker) Query(now time.Time, group layout.GroupID) {
	view := &t.leaders[group]
	if now.Sub(view.queriedAt) < queryInterval {
		return
	}
	if t.layout.IsScaledOut() && (now.Sub(view.queriedAt) < scaledOutQueryInterval || !t.spendBudget(now)) {
		return
	}
	view.queriedAt = now
	payload := codec.AppendUint([]byte{byte(message.LeaderQuery)}, uint64(group))
	for _, member := range t.selectAskedMembers(group) {
		t.outbox.Send(message.Address{Node: member, Port: message.ReplicationPort}, payload)
	}
}

// selectAskedMembers saves a scaled-out cluster's messages and connections. Its queries take turns, because a live member may not know the leader.
func (t *Tracker) selectAskedMembers(group layout.GroupID) []layout.NodeID {
	members, view := t.layout.Groups[group].Members, &t.leaders[group]
	if !t.layout.IsScaledOut() {
		return members[:]
	}
	leader := t.GetLeader(group).Node
	others := slices.DeleteFunc(members[:], func(id layout.NodeID) bool { return id == leader })
	first := view.queryCount * scaledOutAskedCount % len(others)
	view.queryCount++
	return append(others[first:first+scaledOutAskedCount], leader)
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
	if reader.Err() != nil || index >= uint64(len(t.leaders)) || member >= layout.ReplicaCount || term <= t.leaders[index].term {
		return 0, false
	}
	view, node := &t.leaders[index], uint32(t.layout.Groups[index].Members[member])
	isChanged = view.node.Swap(node) != node || view.term != 0 || t.IsFirstHintChange
	view.term = term
	return layout.GroupID(index), isChanged
}

// Announcer answers the queries for one group on one of its members.
type Announcer struct {
	outbox message.Outbox
	group  layout.GroupID
	hint   []byte // nil while no leader is known
	// watchers is in order of expiry, and can list an address several times.
	watchers []watcher
}

type watcher struct {
	address message.Address
	expiry  time.Time
}

// NewAnnouncer returns an Announcer that knows no leader.
func NewAnnouncer(group layout.GroupID, outbox message.Outbox) *Announcer {
	return &Announcer{outbox: outbox, group: group}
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
	if a.hint = nil; member < 0 {
		return
	}
	a.hint = codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{byte(message.LeaderHint)}, uint64(a.group)), term), uint64(member))
	a.removeExpired(now)
	isNotified := map[message.Address]bool{}
	for _, w := range a.watchers {
		if !isNotified[w.address] {
			isNotified[w.address] = true
			a.outbox.Send(w.address, a.hint)
		}
	}
}

func (a *Announcer) removeExpired(now time.Time) {
	for len(a.watchers) > 0 && now.After(a.watchers[0].expiry) {
		a.watchers = a.watchers[1:]
	}
}
