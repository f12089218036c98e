package message

import (
	"math"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// TopologyPort is that of the metadata.Agent that every node has. It is above the ports of all groups.
const TopologyPort Port = math.MaxUint16

// The types at TopologyPort, which package metadata encodes.
const (
	NodeReports Type = iota + 64
	TopologyCopy
)

// ZoneStability is the type of the messages between the replicas of the metadata group, which package metadata encodes.
const ZoneStability Type = 72

// Reshard is the type of the messages between the groups of a layout.Step, which package reshard encodes.
const Reshard Type = 80

// The types between the replicas of a new group and the group whose slots it takes, which package replication encodes.
const (
	CreationQuery Type = iota + 81
	CreationPermit
)

// LayoutChanged is the event that gives a node's gateways, replicas and replication.Host a later layout.
type LayoutChanged struct{ Layout *layout.Layout }

// SettingsChanged is the event that gives a node's replicas the cluster's settings, also after each start.
type SettingsChanged struct{ Settings layout.Settings }

// CutoverFinished is the event, at TopologyPort, that all nodes must learn of the last step that Layout has finished.
type CutoverFinished struct{ Layout *layout.Layout }

// RetiredFeedRead is the event, at TopologyPort, that a consumer still needs the feed of a retired group.
type RetiredFeedRead struct{}
