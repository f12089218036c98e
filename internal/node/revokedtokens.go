package node

import (
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// firstTopologyTimeout bounds the delay of a gateway's API in a cluster that is down.
const firstTopologyTimeout = time.Second

// publishRevokedTokens passes the revocations of the configuration directory to the Agent, which spreads them.
func (n *node) publishRevokedTokens() {
	if hashes, err := n.config.LoadRevokedTokens(); err == nil { // The API reports an invalid file.
		n.router.post(message.TopologyPort, metadata.TokensRevoked{Hashes: hashes})
	}
}

// waitForRevokedTokens returns those of the Agent's first topology. Only a gateway waits for that, because it stores none.
// It must precede followTopology.
func (n *node) waitForRevokedTokens() []string {
	if n.self.Role == config.RoleGateway {
		select {
		case <-n.topology.hasAdopted:
			sendSignal(n.topology.hasAdopted)
		case <-time.After(firstTopologyTimeout):
		}
	}
	if topology := n.topology.adopted.Load(); topology != nil {
		return topology.RevokedTokens
	}
	return nil
}
