// Package message defines the addresses and envelopes by which a cluster's state machines communicate.
//
// Delivery is best effort: a message can be lost, delayed or reordered, and its sender must retry.
package message

import "heathmoor.example/checkoutdb/internal/model/layout"

// Port selects a state machine within a node.
type Port uint16

// The ports from firstGroupPort upward belong to the groups.
const (
	ReplicationPort Port = iota
	LogPort
	SnapshotPort
	// GatewayPort is that of the gateway that every node has. An event or a LeaderHint for it reaches all of the node's gateways.
	GatewayPort
	firstGroupPort = GatewayPort + MaxGatewayCount
)

// MaxGatewayCount bounds a node's gateways, which have consecutive ports. Each event loop with client connections has one.
const MaxGatewayCount = 8

// IsGateway reports whether p is the port of a gateway.
func (p Port) IsGateway() bool { return GatewayPort <= p && p < firstGroupPort }

// GetGroupPort returns the port of a group's replica.
func GetGroupPort(group layout.GroupID) Port { return firstGroupPort + Port(group) }

// Address identifies one state machine in the cluster.
type Address struct {
	Node layout.NodeID
	Port Port
}

// Message is a payload with its route. Payload is immutable after Send, so a receiver may retain it.
type Message struct {
	From, To Address
	// Payload starts with a Type.
	Payload []byte
	// Event replaces Payload between the state machines of one node. Events are delivered reliably and in order.
	Event any
}

// Sender queues a message without blocking.
type Sender interface {
	Send(Message)
}
