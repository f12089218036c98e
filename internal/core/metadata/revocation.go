package metadata

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/version"
)

// TokensRevoked is the event that gives an Agent the hashes of the revoked tokens in its node's configuration directory.
type TokensRevoked struct{ Hashes []string }

// publishRevocations adds those hashes to the topology, once there is one with that field. They spread without a leader.
func (a *Agent) publishRevocations() {
	isMissing := func(hash string) bool {
		_, isFound := slices.BinarySearch(a.Topology.RevokedTokens, hash)
		return !isFound
	}
	if a.stamp.Epoch > 0 && a.Topology.ClusterVersion >= version.Second && slices.ContainsFunc(a.revokedTokens, isMissing) {
		next := a.Topology.Clone()
		next.RevokeTokens(a.revokedTokens)
		a.mergeTopology(next)
	}
}
