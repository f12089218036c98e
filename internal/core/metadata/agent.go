package metadata

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

const (
	// recentTicks is the age up to which a heartbeat shows a running member.
	recentTicks = 2
	// unassignedReportTicks is the interval of a spare's or a gateway's reports. A replica set submits its own every tick.
	unassignedReportTicks = 2
	// discoveryCount submissions without any reply suggest that all known machines of the metadata group were replaced.
	discoveryCount = 3
	// maxCopyBytesPerTick bounds the copies that answer submissions. After a change, a thousand nodes ask for over 50 MB at once.
	maxCopyBytesPerTick = 8 << 20
)

// AgentOptions configures an Agent.
type AgentOptions struct {
	// Layout has the groups of Topology, which the process runs.
	Layout *layout.Layout
	Outbox message.Outbox
	Random *rand.Rand
	Logger *slog.Logger
	// Topology is the node's stored one, or else that of its cluster file.
	Topology *layout.Topology
	// Configured has the machines of the cluster file.
	Configured []layout.Machine
	// ListGenerations, unless it is nil, returns those that the transport has.
	ListGenerations func() layout.Generations
	// BindingNumber is that of the process's generation.
	BindingNumber uint16
	Versions      version.Range
	GetHealth     func() Health
	// Adopt receives each new topology to store, which includes all earlier ones. It must not block.
	Adopt func(*layout.Topology)
	// Restart asks for another process, once the last topology is stored. It is repeated every tick, and must not block.
	Restart func()
	// Discard asks for another process, which starts without the stored topology. It must not block.
	Discard func()
	// SetCorroborated, unless it is nil, gets each change of whether a quorum corroborates the topology. It must not block.
	SetCorroborated func(isCorroborated bool)
	// Admit is nil except in a gateway, whose other actors exchange no message with any node until Admit has named it.
	// Its argument is immutable, and nil stands for all nodes. It must not block.
	Admit func(map[layout.NodeID]bool)
	// GetReplicaHistory takes a running group. Submit starts calls at one of the node's gateways.
	GetReplicaHistory func(layout.GroupID) (history ReplicaHistory, isKnown bool)
	Submit            func(*gateway.Submission)
}

// Agent is the actor at message.TopologyPort.
//
// Each message has its sender's layout.Stamp, and the side that is not behind answers a difference with its topology.
// Members send heartbeats within their replica set, and one of them submits all five reports, so the metadata group's
// machines get one connection and one message per tick from each set.
type Agent struct {
	AgentOptions
	clock
	// stamp and copyPayload are those of Topology.
	stamp       layout.Stamp
	copyPayload []byte
	// copiedBytes counts the copies of this tick.
	copiedBytes int
	// runningGroups omits the metadata group.
	runningGroups  []layout.GroupID
	postedSettings layout.Settings
	// members is the node's replica set in ascending order, or empty.
	members []setMember
	// isLeader is that of the node's replica of the metadata group.
	isLeader bool
	// leader last replied as the metadata group's leader. It gets the next submission only if it has answered the previous.
	leader          layout.NodeID
	hasLeaderReply  bool
	unansweredCount int
	// See corroboration.go. contradictionTick is 0, or when the leader first lacked some of the current groups.
	isCorroborated    bool
	contradictionTick uint64
	// hasUnsharedCutover lasts from the publication of a cutover until a quorum of the set has this node's topology.
	hasUnsharedCutover bool
	admission          admission
	// hasRefusedCopy makes a member ask the metadata group itself. Its submitter may have restarted with the only copy in the set.
	hasRefusedCopy bool
	// See revocation.go.
	revokedTokens []string
	// See retention.go. renewalTick is 0, or one more than the tick at which the process learned of the last renewal.
	hasRetiredFeedRead bool
	renewalTick        uint64
	// See deletion.go. deletionCheck is nil unless one is in progress.
	deletableGroups []layout.GroupID
	deletionCheck   *deletionCheck
	retainedTicks   uint64
}

type setMember struct {
	node layout.NodeID
	// bindingNumber is that in the topology. heardTick restarts when it changes.
	bindingNumber uint16
	heardTick     uint64
	// report is nil before the first heartbeat of that binding.
	report *Report
	// turnTicks is for how long this node's restart has waited only for that member's.
	turnTicks uint64
}

// Events between an Agent and the node's replica of the metadata group.
type (
	topologyAdopted   struct{ topology *layout.Topology }
	topologyCommitted struct{ topology *layout.Topology }
	reportsSubmitted  struct{ reports []Report }
	leadershipChanged struct{ isLeader bool }
)

// NewAgent returns the Agent of a node.
func NewAgent(options AgentOptions) *Agent {
	a := &Agent{AgentOptions: options}
	if groups := a.Layout.ListHostedGroups(a.getSelf()); len(groups) > 0 {
		for _, node := range slices.Sorted(slices.Values(groups[0].Members[:])) {
			a.members = append(a.members, setMember{node: node})
		}
	}
	a.runningGroups = a.listHostedIDs()
	a.setTopology(a.Topology)
	return a
}

func (a *Agent) getSelf() layout.NodeID { return a.Outbox.Self.Node }

func (a *Agent) findMember(node layout.NodeID) int {
	return slices.IndexFunc(a.members, func(m setMember) bool { return m.node == node })
}

func (a *Agent) isRecent(m setMember) bool {
	return m.report != nil && a.tickCount-m.heardTick <= recentTicks
}

func (a *Agent) send(to layout.NodeID, payload []byte) {
	a.Outbox.Send(message.Address{Node: to, Port: message.TopologyPort}, payload)
}

func (a *Agent) postToReplica(event any) {
	if a.Layout.Metadata.FindMember(a.getSelf()) >= 0 {
		a.Outbox.Post(message.GetGroupPort(a.Layout.Metadata.ID), event)
	}
}

// Receive implements message.Actor.
func (a *Agent) Receive(_ time.Time, m message.Message) {
	switch event := m.Event.(type) {
	case topologyCommitted:
		a.mergeTopology(event.topology)
	case message.CutoverFinished:
		a.publishCutover(event.Layout)
	case message.RetiredFeedRead:
		a.hasRetiredFeedRead = true
	case TokensRevoked:
		a.revokedTokens = event.Hashes
		a.publishRevocations()
	case leadershipChanged:
		if a.isLeader = event.isLeader; a.isLeader {
			a.setCorroborated(true)
		}
	}
	switch messageType, reader := m.Open(); messageType {
	case message.NodeReports:
		a.receiveReports(m.From.Node, &reader)
	case message.TopologyCopy:
		a.receiveCopy(m.From.Node, reader.PeekRest())
	}
}

func (a *Agent) sendCopy(to layout.NodeID) {
	a.copiedBytes += len(a.copyPayload)
	a.send(to, a.copyPayload)
}

func (a *Agent) receiveReports(from layout.NodeID, reader *codec.Reader) {
	m, err := readReportMessage(reader)
	if err != nil {
		return
	}
	if m.kind == heartbeat {
		a.detectReturn(from, m.stamp)
	}
	if m.stamp != a.stamp && m.stamp.Epoch <= a.stamp.Epoch && (m.kind != submission || a.copiedBytes < maxCopyBytesPerTick) {
		a.sendCopy(from)
	}
	switch m.kind {
	case heartbeat:
		if index := a.findMember(from); index >= 0 && len(m.reports) == 1 && m.reports[0].BindingNumber >= a.members[index].bindingNumber {
			a.members[index].report, a.members[index].heardTick = &m.reports[0], a.tickCount
			a.compareWithSet()
		}
	case submission:
		reply := reportMessage{kind: followerReply, stamp: a.stamp}
		if a.isLeader {
			reply.kind = leaderReply
			a.postToReplica(reportsSubmitted{m.reports})
		}
		a.send(from, reply.encode())
	case leaderReply:
		a.leader, a.hasLeaderReply, a.unansweredCount = from, true, 0
		if m.stamp == a.stamp {
			a.contradictionTick = 0
		}
		a.observeReply(from)
	case followerReply:
		a.unansweredCount = 0
		a.observeReply(from)
	}
}

func (a *Agent) computeMerge(other *layout.Topology) *layout.Topology {
	if a.stamp.Epoch == 0 { // A cluster file has no say beside a committed topology.
		return other
	}
	return a.Topology.Merge(other)
}

// mergeTopology takes a topology from this node's own logs or files.
func (a *Agent) mergeTopology(other *layout.Topology) { a.adoptTopology(a.computeMerge(other)) }

func (a *Agent) adoptTopology(other *layout.Topology) {
	stamp := other.ComputeStamp()
	if stamp == a.stamp || stamp.Epoch == 0 {
		return
	}
	if err := other.Validate(); err != nil {
		a.Logger.Error("ignored a topology that contradicts this node's", "epoch", stamp.Epoch, "error", err)
		return
	}
	if !other.HasSameGroups(a.Topology) {
		a.contradictionTick = 0
	}
	a.observeRenewal(other)
	a.setTopology(other)
	a.compareWithSet()
	a.setLayout(other.GetLayout(a.Layout))
	a.deliverTopology()
	a.postToReplica(topologyAdopted{a.Topology})
}

func (a *Agent) setTopology(topology *layout.Topology) {
	a.Topology, a.stamp, a.copyPayload = topology, topology.ComputeStamp(), encodeCopy(topology, a.isCorroborated)
	generations := a.Topology.ListGenerations()
	for i, m := range a.members {
		if number := generations.Get(m.node).GetBindingNumber(); number != m.bindingNumber {
			a.members[i] = setMember{node: m.node, bindingNumber: number, heardTick: a.tickCount}
		}
	}
}

// Flush implements message.Actor.
func (a *Agent) Flush(now time.Time) time.Time {
	if !a.advance(now) {
		return a.tickAt
	}
	a.copiedBytes = 0
	if a.tickCount == 1 && a.stamp.Epoch > 0 {
		a.postToReplica(topologyAdopted{a.Topology})
	}
	if a.ListGenerations != nil && a.stamp.Epoch > 0 {
		if adopted := a.Topology.AdoptBindings(a.ListGenerations(), a.Configured); adopted != a.Topology {
			a.mergeTopology(adopted)
		}
	}
	a.detectIsolation()
	a.publishRevocations()
	a.postSettings()
	a.checkDeletions()
	a.renewRetention(now)
	own := a.createReport()
	// At the first tick no member has heard another, so all five would connect to the metadata group.
	reports, isSubmitter := []Report{own}, a.tickCount > 1
	if len(a.members) == 0 {
		isSubmitter = a.tickCount%unassignedReportTicks == 1 || a.stamp.Epoch == 0 || a.isAdmitting()
	}
	payload := reportMessage{heartbeat, a.stamp, reports}.encode()
	for _, m := range a.members {
		if m.node == own.Node {
			continue
		}
		a.send(m.node, payload)
		if a.isRecent(m) {
			reports = append(reports, *m.report)
			isSubmitter = isSubmitter && (m.node > own.Node || m.report.SilentTicks[a.findMember(own.Node)] > recentTicks)
		}
	}
	if isSubmitter || a.hasRefusedCopy {
		a.submitReports(reports)
	}
	a.hasRefusedCopy = false
	// One restart follows the check of all deleted groups, unless that keeps failing.
	if own.NeedsRestart && (a.retainedTicks == 0 || a.retainedTicks > turnTimeoutTicks/2) && a.mayRestart(reports[1:]) {
		a.Restart()
	}
	return a.tickAt
}

func (a *Agent) createReport() Report {
	report := Report{Node: a.getSelf(), BindingNumber: a.BindingNumber, Stamp: a.stamp, Versions: a.Versions, Health: a.GetHealth(), NeedsRestart: a.needsRestart()}
	for i, m := range a.members {
		if m.node != report.Node {
			report.SilentTicks[i] = a.tickCount - m.heardTick
		}
	}
	return report
}

func (a *Agent) submitReports(reports []Report) {
	receivers := slices.Clone(a.Layout.Metadata.Members[:])
	if a.hasLeaderReply {
		receivers = []layout.NodeID{a.leader}
	} else if a.unansweredCount >= discoveryCount {
		receivers = append(receivers, layout.NodeID(a.Random.IntN(len(a.Topology.Machines))))
	}
	for _, member := range a.listUnadmittedMembers() {
		if !slices.Contains(receivers, member) {
			receivers = append(receivers, member)
		}
	}
	a.hasLeaderReply, a.unansweredCount = false, a.unansweredCount+1
	payload := reportMessage{submission, a.stamp, reports}.encode()
	for _, receiver := range receivers {
		a.send(receiver, payload)
	}
}
