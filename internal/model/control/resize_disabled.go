//go:build !resize

package control

// IsResizeEnabled allows a resize while the cluster serves. It is off until salvage can read a resized cluster and 10,000
// simulator seeds have passed. Build with the tag resize only to test it; see journal/decisions/topology/resharding.md.
const IsResizeEnabled = false
