package layout

// GetRank returns the number of members that are preferred as the leader to the one at the index member in Members.
func (g *Group) GetRank(member int) (rank int) {
	for other, otherRank := range g.LeaderRanks {
		if otherRank < g.LeaderRanks[member] || (otherRank == g.LeaderRanks[member] && other < member) {
			rank++
		}
	}
	return rank
}

// ListRankedMembers returns the members in order of preference for leadership.
func (g *Group) ListRankedMembers() (ranked [ReplicaCount]NodeID) {
	for member, node := range g.Members {
		ranked[g.GetRank(member)] = node
	}
	return ranked
}

// GetPreferredLeader returns the first of ListRankedMembers.
func (g *Group) GetPreferredLeader() NodeID { return g.ListRankedMembers()[0] }
