package message

import "math"

// TopologyPort is that of the metadata.Agent that every node has. It is above the ports of all groups.
const TopologyPort Port = math.MaxUint16

// The types at TopologyPort, which package metadata encodes.
const (
	NodeReports Type = iota + 64
	TopologyCopy
)
