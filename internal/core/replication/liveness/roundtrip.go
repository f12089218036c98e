package liveness

import "time"

// GetRoundTrip returns the round trip of the last probe that member has echoed, or 0. It includes no disk.
func (d *Detector) GetRoundTrip(member int) time.Duration { return d.links[member].roundTrip }

// HasSlowLink reports whether the round trip alone justifies this node's suspicion of member.
func (d *Detector) HasSlowLink(member int) bool {
	return d.suspects.Contains(member) && d.GetRoundTrip(member) > d.GetAllowedLatency(member)
}
