package layout

import "math/bits"

// QuorumSize is the number of members that elect a leader or commit an entry.
const QuorumSize = ReplicaCount/2 + 1

// MemberSet has one bit for each index in the Members of a Group.
type MemberSet uint8

// AllMembers has every member of a group.
const AllMembers MemberSet = 1<<ReplicaCount - 1

// Contains reports whether s has member.
func (s MemberSet) Contains(member int) bool { return s&(1<<member) != 0 }

// Count returns the number of members in s.
func (s MemberSet) Count() int { return bits.OnesCount8(uint8(s)) }

// IsQuorum reports whether s has at least QuorumSize members.
func (s MemberSet) IsQuorum() bool { return s.Count() >= QuorumSize }

// ListNodes returns the nodes of members.
func (g *Group) ListNodes(members MemberSet) (nodes []NodeID) {
	for member, node := range g.Members {
		if members.Contains(member) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
