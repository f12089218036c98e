package replication

import (
	"fmt"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// Five empty disks are either a new group or one that has lost everything. Its witnesses, which are groups of the other
// database, know which. A replica passes three steps before its group's first election, and its term records the last one:
//
//   - It is prepared once every member of every witness has replied that it has not bootstrapped.
//   - It bootstraps, by the members' reports, once a quorum of every witness is prepared.
//   - It campaigns once a quorum of every witness has bootstrapped.
//
// So a group that has served has left evidence on three disks of each witness, and cannot be prepared again.
// And no witness leaves that evidence before the group is prepared, so a crash at any step blocks nothing.
// If all disks are empty, one machine with a bootstrap marker withholds its reply, which blocks the first step.
const (
	preparedTerm     = 1
	bootstrappedTerm = 2
	// bootstrapQueryTicks limits the load on the first group of a database, which every group of the other one asks.
	bootstrapQueryTicks = 4
	quorumSize          = layout.ReplicaCount/2 + 1
)

type bootstrap struct {
	witnesses []witness
	// termSequence is the sequence number of the write with this replica's last step.
	termSequence uint64
}

// witness has the replies that this process has received from the members of one group.
type witness struct {
	group      *layout.Group
	hasReplied [layout.ReplicaCount]bool
	terms      [layout.ReplicaCount]uint64
	// restored has the members whose last reply showed an old disk that no peer has confirmed.
	restored memberMask
}

// listWitnesses pairs the first group of each database with every group of the other one. The relation is symmetric
// and connects all groups, so a group cannot serve again from empty disks while any group of the other database is intact.
func listWitnesses(l *layout.Layout, group *layout.Group) (witnesses []witness) {
	isFirst := func(g *layout.Group) bool { return g.Kind != layout.Inventory && g.FirstSlot == 0 }
	for i := range l.Groups {
		other := &l.Groups[i]
		if (other.Kind == layout.Payment) != (group.Kind == layout.Payment) && (isFirst(group) || isFirst(other)) {
			witnesses = append(witnesses, witness{group: other})
		}
	}
	return witnesses
}

// listBlockingMembers returns the members whose replies keep a replica with ownTerm from its next step.
func (w *witness) listBlockingMembers(ownTerm uint64) (blocking []layout.NodeID) {
	for member, term := range w.terms {
		if !w.hasReplied[member] || term < min(ownTerm, bootstrappedTerm) || (ownTerm == 0 && term >= bootstrappedTerm) {
			blocking = append(blocking, w.group.Members[member])
		}
	}
	if ownTerm > 0 && layout.ReplicaCount-len(blocking) >= quorumSize {
		return nil
	}
	return blocking
}

// describeBootstrapWait returns what keeps a replica with ownTerm from its next step, or "".
func (g *raftGroup) describeBootstrapWait(ownTerm uint64) (waitingFor string) {
	for i := range g.bootstrap.witnesses {
		w := &g.bootstrap.witnesses[i]
		if ownTerm == 0 && slices.Max(w.terms[:]) >= bootstrappedTerm {
			return fmt.Sprintf("the original disks, or trust-disk: the disks are empty, but group %s knows that the cluster is not new", w.group.Name)
		}
		if blocking := w.listBlockingMembers(ownTerm); blocking != nil && waitingFor == "" {
			waitingFor = fmt.Sprintf("%s to confirm that the cluster is new", g.host.FormatNodes(blocking))
		}
	}
	if g.isEmptyDespiteMarker() {
		return fmt.Sprintf("the original disks, or trust-disk: the disks are empty, but the cluster is not new, according to %s. "+
			"To start an empty cluster, use a new init, or stop all nodes and remove those files on each", strings.Join(g.host.BootstrapMarkers, " and "))
	}
	return waitingFor
}

func (g *raftGroup) isEmptyDespiteMarker() bool {
	return g.log.hardState.Term == 0 && len(g.host.BootstrapMarkers) > 0
}

func (g *raftGroup) hasEmptyLog() bool { return g.log.getLast().index == 0 && g.detached == nil }

// isBootstrapPending reports whether the group's first election must still wait for its witnesses.
func (g *raftGroup) isBootstrapPending() bool {
	return g.hasEmptyLog() && g.log.hardState.Term < trustedTermGap && g.describeBootstrapWait(bootstrappedTerm) != ""
}

func (g *raftGroup) tickBootstrap() {
	mayBeRestored := g.recovery != nil && !g.recovery.hasFloor && g.recovery.countRestoredDisks() >= quorumSize
	if !g.hasEmptyLog() && !mayBeRestored || g.host.tickCount%bootstrapQueryTicks != 1 {
		return
	}
	for i := range g.bootstrap.witnesses {
		w := &g.bootstrap.witnesses[i]
		payload := newPayload(message.BootstrapQuery, w.group.ID, 8, uint64(g.ID), g.host.incarnation)
		for member, node := range w.group.Members {
			if mayBeRestored || w.terms[member] < bootstrappedTerm {
				g.host.Outbox.Send(message.Address{Node: node, Port: message.ReplicationPort}, payload)
			}
		}
	}
}

func (g *raftGroup) answerBootstrapQuery(from message.Address, reader *codec.Reader) {
	group, nonce := layout.GroupID(reader.ReadUint()), reader.ReadUint()
	if reader.Err() == nil && g.host.syncedSequence >= g.bootstrap.termSequence && !g.isEmptyDespiteMarker() {
		state := &g.log.hardState
		g.host.Outbox.Send(from, newPayload(message.BootstrapReply, group, 8, uint64(g.ID), nonce, state.Term, encodeBool(state.MayBeRestored())))
	}
}

func (g *raftGroup) receiveBootstrapReply(from layout.NodeID, reader *codec.Reader) {
	group, nonce, term, isRestored := layout.GroupID(reader.ReadUint()), reader.ReadUint(), reader.ReadUint(), reader.ReadBool()
	if reader.Err() != nil || nonce != g.host.incarnation {
		return
	}
	for i := range g.bootstrap.witnesses {
		w := &g.bootstrap.witnesses[i]
		if member := w.group.FindMember(from); w.group.ID == group && member >= 0 {
			w.hasReplied[member], w.terms[member] = true, max(w.terms[member], term)
			w.restored = w.restored&^(1<<member) | memberMask(encodeBool(isRestored))<<member
		}
	}
	if g.log.hardState.Term == 0 && g.hasEmptyLog() && g.describeBootstrapWait(0) == "" {
		g.log.hardState.Term = preparedTerm
		g.writeTerm()
	}
}

// writeTerm stores the hard state, and withholds its term from witnesses until it is durable.
func (g *raftGroup) writeTerm() {
	g.writeRecord(raftlog.Record{})
	g.bootstrap.termSequence = g.host.sentSequence + 1
}
