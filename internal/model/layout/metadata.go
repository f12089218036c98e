package layout

const (
	// MetadataGroupID is above the ID of every group that owns slots.
	MetadataGroupID   GroupID = 0xff00
	MetadataGroupName         = "metadata"
)

// newMetadataGroup places the group on the replica set of the first order group, which no change of the topology removes.
func newMetadataGroup(first *Group) *Group {
	return &Group{ID: MetadataGroupID, Name: MetadataGroupName, Kind: Metadata, Members: first.Members, LeaderRanks: first.LeaderRanks}
}

// FindGroupByID returns the metadata group, one of Groups, or nil.
func (l *Layout) FindGroupByID(id GroupID) *Group {
	switch {
	case int(id) < len(l.Groups):
		return &l.Groups[id]
	case l.Metadata != nil && id == l.Metadata.ID:
		return l.Metadata
	}
	return nil
}

// ListReplicas is ListHostedGroups with the metadata group at the end, if node is one of its members.
func (l *Layout) ListReplicas(node NodeID) []*Group {
	groups := l.ListHostedGroups(node)
	if l.Metadata != nil && l.Metadata.FindMember(node) >= 0 {
		groups = append(groups, l.Metadata)
	}
	return groups
}
