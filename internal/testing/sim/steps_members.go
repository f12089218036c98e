package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func (s *Scenario) RequireWaitingFor(group layout.GroupID, text string) {
	if !slices.ContainsFunc(s.ListMembers(group), func(n *Node) bool { return strings.Contains(n.GetStatus(group).WaitingFor, text) }) {
		Failf("no member of group %d waits for %q\n%s", group, text, s.describeCluster())
	}
}

func (n *Node) IsExcluded() bool { return slices.ContainsFunc(n.Hosted, n.isErasureAdvised) }

var rolledBackMembersPattern = regexp.MustCompile(`the latest disks of \[(.*)\], or empty ones`)

func (n *Node) isErasureAdvised(group *layout.Group) bool {
	return strings.Contains(n.GetStatus(group.ID).WaitingFor, "erase") || slices.ContainsFunc(group.Members[:], func(member layout.NodeID) bool {
		match := rolledBackMembersPattern.FindStringSubmatch(n.Nodes[member].GetStatus(group.ID).WaitingFor)
		return match != nil && slices.Contains(strings.Fields(match[1]), fmt.Sprint(n.ID))
	})
}

func (s *Scenario) ListFollowers(group layout.GroupID) []*Node {
	return slices.DeleteFunc(s.ListMembers(group), func(n *Node) bool { return n == s.GetLeader(group) })
}

// TransferLeadership gives candidate the message with which the order group's leader transfers its leadership.
func (s *Scenario) TransferLeadership(candidate *Node) {
	payload := codec.AppendUint([]byte{byte(message.Raft), byte(OrderGroup), byte(pb.MsgTimeoutNow)}, s.Groups[OrderGroup].Term)
	candidate.Process.Deliver(message.Message{
		From: message.Address{Node: s.GetLeader(OrderGroup).ID}, To: message.Address{Node: candidate.ID}, Payload: slices.Concat(payload, make([]byte, 6), s.Groups[OrderGroup].LeaderTrailer),
	})
}
