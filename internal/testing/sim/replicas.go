package sim

import (
	"bytes"
	"fmt"
	"math/bits"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const quorumSize = layout.ReplicaCount/2 + 1

// groupHistory is what the replicas of a group must agree on, across all their processes.
type groupHistory struct {
	// committed[i] is the entry at index i+1, and stateHashes[i] the state after it.
	committed   []raftlog.Entry
	stateHashes []uint64
	// holders has, by term and index, a bit for each node that has ever had the entry on its disk.
	holders map[[2]uint64]uint32
	leaders map[uint64]layout.NodeID
	// term is the highest key of leaders.
	term uint64
	// leaderTrailer ends the last append or heartbeat.
	leaderTrailer []byte
}

func newGroupHistory() groupHistory {
	return groupHistory{holders: map[[2]uint64]uint32{}, leaders: map[uint64]layout.NodeID{}}
}

func (s *simulation) observeLeader(group layout.GroupID, term uint64, leader layout.NodeID) {
	h := &s.groups[group]
	if previous, isKnown := h.leaders[term]; !isKnown {
		h.leaders[term], h.term = leader, max(h.term, term)
		s.counters["elections"]++
	} else if previous != leader && !s.hasSeveralHistories {
		failf("two leaders: nodes %d and %d both lead group %d in term %d", previous, leader, group, term)
	}
}

// getLeader returns the node that leads, or last led, a group. Before the first election it returns the preferred leader.
func (s *simulation) getLeader(group layout.GroupID) *node {
	if leader, isKnown := s.groups[group].leaders[s.groups[group].term]; isKnown {
		return s.nodes[leader]
	}
	return s.nodes[s.layout.Groups[group].GetPreferredLeader()]
}

func (p *process) observeDurableEntries(group layout.GroupID, entries []raftlog.Entry) {
	for _, entry := range entries {
		p.groups[group].holders[[2]uint64{entry.Term, entry.Index}] |= 1 << p.id
	}
}

// deliverToReplica passes an event on. It splits committed entries, to check the state after each one.
func (p *process) deliverToReplica(now time.Time, replica *replication.Replica, m message.Message) {
	switch event := m.Event.(type) {
	case replication.EntriesCommitted:
		for i, entry := range event.Entries {
			p.checkCommittedEntry(replica.Group.ID, entry)
			m.Event = replication.EntriesCommitted{Entries: event.Entries[i : i+1]}
			replica.Receive(now, m)
			p.checkReplicaState(replica)
		}
	default:
		previousIndex := replica.GetAppliedIndex()
		replica.Receive(now, m)
		if replica.GetAppliedIndex() != previousIndex {
			p.checkReplicaState(replica)
		}
	}
}

func (p *process) checkCommittedEntry(group layout.GroupID, entry raftlog.Entry) {
	if p.hasOtherHistory || p.hasSeveralHistories {
		return
	}
	h := &p.groups[group]
	if entry.Index <= uint64(len(h.committed)) {
		if first := h.committed[entry.Index-1]; first.Term != entry.Term || !bytes.Equal(first.Data, entry.Data) {
			failf("lost commit: node %d applies an entry of term %d at index %d of group %d, where one of term %d was committed",
				p.id, entry.Term, entry.Index, group, first.Term)
		}
		return
	}
	if count := bits.OnesCount32(h.holders[[2]uint64{entry.Term, entry.Index}]); count < quorumSize {
		failf("commit without a durable quorum: entry %d of term %d in group %d has been on %d disks", entry.Index, entry.Term, group, count)
	}
	h.committed = append(h.committed, entry)
}

func (p *process) checkReplicaState(replica *replication.Replica) {
	if p.hasOtherHistory || p.hasSeveralHistories {
		return
	}
	group, index := replica.Group.ID, replica.GetAppliedIndex()
	h, hash := &p.groups[group], xxh3.HashSeed(replica.EncodeMetadata(), p.stores[group].hash)
	for index > uint64(len(h.stateHashes)) {
		h.stateHashes = append(h.stateHashes, 0)
	}
	if index > 0 && h.stateHashes[index-1] == 0 { // A replica that has waited for its store applies several entries in one step.
		h.stateHashes[index-1] = hash
	}
	if index > 0 && h.stateHashes[index-1] != hash {
		failf("diverged replica: the state of group %d on node %d at index %d differs from that of the first replica there", group, p.id, index)
	}
}

// isSettled reports whether every group has a leader, and every replica is verified, current and has nothing in doubt.
func (s *simulation) isSettled() bool {
	for _, group := range s.layout.Groups {
		h := &s.groups[group.ID]
		for _, member := range group.Members {
			expectedState := "follower"
			if s.getLeader(group.ID).id == member {
				expectedState = "leader"
			}
			status := s.nodes[member].getStatus(group.ID)
			if status.State != expectedState || status.Term != h.term || status.InDoubt > 0 ||
				status.AppliedIndex != uint64(len(h.committed)) || status.CommitIndex != status.AppliedIndex {
				return false
			}
		}
		if len(h.committed) == 0 || h.committed[len(h.committed)-1].Term != h.term {
			return false
		}
	}
	return true
}

func (s *simulation) describeCluster() string {
	var text strings.Builder
	for _, group := range s.layout.Groups {
		for _, member := range group.Members {
			fmt.Fprintf(&text, "n%d g%d %+v\n", member, group.ID, s.nodes[member].getStatus(group.ID))
		}
	}
	for _, r := range s.history.requests {
		if r.answer == nil && r.isRequired {
			fmt.Fprintf(&text, "unanswered: %v\n", r)
		}
	}
	return text.String()
}
