// Package version defines the cluster version, which selects the messages, log commands and formats in use.
//
// A binary decodes everything of the versions in Supported, but sends and writes only what the active version has, so
// the previous binary can return until an operator finalizes the upgrade. To add a message, a command or a format:
//
//  1. Add a constant for the next version, unless an unreleased one exists, and make it Supported.Max.
//  2. Decode the addition unconditionally. A node can learn of the active version later than its peers.
//  3. Encode it only if Gate.Allows that constant. Apply must not ask a Gate, because replicas would switch at
//     different log indexes: a change of replicated state follows a gated log command.
package version

import (
	"fmt"
	"sync/atomic"
)

// Version is a cluster version. Zero is invalid.
type Version uint16

const (
	// Initial covers everything that existed when versions were introduced, and so the data of all earlier releases.
	Initial Version = 1
	// Second covers what was added after the release 67b5aa4f.
	Second Version = 2
)

// Range is the versions from Min to Max, inclusive.
type Range struct {
	Min Version `json:"min"`
	Max Version `json:"max"`
}

// Supported is the range of this binary. A release must support the Max of the previous one.
var Supported = Range{Min: Initial, Max: Second}

// Contains reports whether v is in r.
func (r Range) Contains(v Version) bool { return r.Min <= v && v <= r.Max }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint("version ", r.Min)
	}
	return fmt.Sprintf("versions %d to %d", r.Min, r.Max)
}

// CheckSupported returns an error unless this binary supports the version active.
func CheckSupported(active Version) error {
	if !Supported.Contains(active) {
		return fmt.Errorf("cluster version %d is active, but this binary supports %v; run a release that supports it", active, Supported)
	}
	return nil
}

// Offer is what a node states in a handshake.
type Offer struct {
	Supported Range
	// Active is the highest version that the node knows to be finalized, or else Supported.Min.
	Active Version
}

// CheckPeer returns an error unless both nodes can decode whatever either may send. The result is symmetric.
func (o Offer) CheckPeer(peer Offer) error {
	if active := max(o.Active, peer.Active); !o.Supported.Contains(active) || !peer.Supported.Contains(active) {
		return fmt.Errorf("binary supports %v and this node's %v, but both need cluster version %d", peer.Supported, o.Supported, active)
	}
	return nil
}

// Gate holds a node's active version, which starts as Initial and never falls. Any goroutine may use it.
type Gate struct{ active atomic.Uint32 }

// GetActive returns the active version.
func (g *Gate) GetActive() Version { return max(Version(g.active.Load()), Initial) }

// Allows reports whether the node may send or write something that the version since has introduced.
func (g *Gate) Allows(since Version) bool { return since <= g.GetActive() }

// Activate raises the active version to v. A node with replicas must have stored v, so that an older binary refuses its disk.
func (g *Gate) Activate(v Version) {
	for active := g.active.Load(); active < uint32(v); active = g.active.Load() {
		g.active.CompareAndSwap(active, uint32(v))
	}
}
