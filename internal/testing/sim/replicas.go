package sim

import (
	"bytes"
	"fmt"
	"math/bits"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const QuorumSize = layout.ReplicaCount/2 + 1

// groupHistory is what the replicas of a group must agree on, across all their processes.
type groupHistory struct {
	// Committed[i] is the entry at index i+1, and StateHashes[i] the state after it.
	Committed   []raftlog.Entry
	StateHashes []uint64
	// holders has, by term and index, a bit for each node that has ever had the entry on its disk.
	holders map[[2]uint64]uint32
	Leaders map[uint64]layout.NodeID
	// Term is the highest key of leaders.
	Term uint64
	// LeaderTrailer ends the last append or heartbeat.
	LeaderTrailer []byte
}

func NewGroupHistory() groupHistory {
	return groupHistory{holders: map[[2]uint64]uint32{}, Leaders: map[uint64]layout.NodeID{}}
}

func (s *Simulation) observeLeader(group layout.GroupID, term uint64, leader layout.NodeID) {
	h := &s.Groups[group]
	if previous, isKnown := h.Leaders[term]; !isKnown {
		h.Leaders[term], h.Term = leader, max(h.Term, term)
		s.Counters["elections"]++
	} else if previous != leader && !s.HasSeveralHistories {
		Failf("two leaders: nodes %d and %d both lead group %d in term %d", previous, leader, group, term)
	}
}

// GetLeader returns the node that leads, or last led, a group. Before the first election it returns the preferred leader.
func (s *Simulation) GetLeader(group layout.GroupID) *Node {
	if leader, isKnown := s.Groups[group].Leaders[s.Groups[group].Term]; isKnown {
		return s.Nodes[leader]
	}
	return s.Nodes[s.Layout.FindGroupByID(group).GetPreferredLeader()]
}

func (p *process) observeDurableEntries(group layout.GroupID, entries []raftlog.Entry) {
	for _, entry := range entries {
		p.Groups[group].holders[[2]uint64{entry.Term, entry.Index}] |= 1 << p.ID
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
	if p.HasOtherHistory {
		return
	}
	h := &p.Groups[group]
	if p.HasSeveralHistories {
		if entry.Index == uint64(len(h.Committed))+1 { // A gap would misplace the later entries if the checks resume.
			h.Committed = append(h.Committed, entry)
		}
		return
	}
	if entry.Index <= uint64(len(h.Committed)) {
		if first := h.Committed[entry.Index-1]; first.Term != entry.Term || !bytes.Equal(first.Data, entry.Data) {
			Failf("lost commit: node %d applies an entry of term %d at index %d of group %d, where one of term %d was committed",
				p.ID, entry.Term, entry.Index, group, first.Term)
		}
		return
	}
	if count := bits.OnesCount32(h.holders[[2]uint64{entry.Term, entry.Index}]); count < QuorumSize {
		Failf("commit without a durable quorum: entry %d of term %d in group %d has been on %d disks", entry.Index, entry.Term, group, count)
	}
	p.checkCommandTypes(p.Layout.FindGroupByID(group), entry)
	p.observeCommits(p.Layout.FindGroupByID(group), entry)
	h.Committed = append(h.Committed, entry)
}

// checkCommandTypes keeps the registry of commands true.
func (s *Simulation) checkCommandTypes(group *layout.Group, entry raftlog.Entry) {
	for _, encoded := range listCommands(entry) {
		if err := command.CheckProposal(group.Kind, encoded[0], s.getClusterVersion()); err != nil {
			Failf("unregistered command: in group %s, %v", group.Name, err)
		}
	}
}

// listCommands returns none for the rare compressed entry, which starts with an overlong 0.
func listCommands(entry raftlog.Entry) (commands [][]byte) {
	if bytes.HasPrefix(entry.Data, []byte{0x80, 0}) {
		return nil
	}
	for reader := codec.NewReader(entry.Data); reader.HasMore(); {
		if encoded := reader.ReadBytes(); len(encoded) > 0 {
			commands = append(commands, encoded)
		}
	}
	return commands
}

func (p *process) checkReplicaState(replica *replication.Replica) {
	if p.HasOtherHistory || p.HasSeveralHistories {
		return
	}
	group, index := replica.Group.ID, replica.GetAppliedIndex()
	h, hash := &p.Groups[group], xxh3.HashSeed(replica.EncodeMetadata(), p.Stores[group].Hash)
	if p.hasResizes {
		p.checkOwnership(replica)
	}
	for index > uint64(len(h.StateHashes)) {
		h.StateHashes = append(h.StateHashes, 0)
	}
	if index > 0 && h.StateHashes[index-1] == 0 { // A replica that has waited for its store applies several entries in one step.
		h.StateHashes[index-1] = hash
	}
	if index > 0 && h.StateHashes[index-1] != hash {
		Failf("diverged replica: the state of group %d on node %d at index %d differs from that of the first replica there", group, p.ID, index)
	}
}

// IsSettled reports whether every group has a leader, and every replica is verified, current and has nothing in doubt.
func (s *Simulation) IsSettled() bool {
	for _, group := range s.Layout.ListActiveGroups() {
		h := &s.Groups[group.ID]
		if s.hasResizes && !s.HasSeveralHistories && s.GetPhase(group.ID) != reshard.Serving {
			return false
		}
		for _, member := range group.Members {
			expectedState := "follower"
			if s.GetLeader(group.ID).ID == member {
				expectedState = "leader"
			}
			status := s.Nodes[member].GetStatus(group.ID)
			if status.State != expectedState || status.Term != h.Term || status.InDoubt > 0 ||
				status.AppliedIndex != uint64(len(h.Committed)) || status.CommitIndex != status.AppliedIndex {
				return false
			}
		}
		if len(h.Committed) == 0 || h.Committed[len(h.Committed)-1].Term != h.Term {
			return false
		}
	}
	return true
}

func (s *Simulation) describeCluster() string {
	var text strings.Builder
	for _, group := range s.listRunningGroups() {
		if s.hasResizes {
			fmt.Fprintf(&text, "%+v in the phase %d\n", group, s.GetPhase(group.ID))
		}
		for _, member := range group.Members {
			fmt.Fprintf(&text, "n%d g%d %+v\n", member, group.ID, s.Nodes[member].GetStatus(group.ID))
		}
	}
	for _, r := range s.History.Requests {
		if r.Answer == nil && r.IsRequired {
			fmt.Fprintf(&text, "unanswered: %v\n", r)
		}
	}
	return text.String()
}
