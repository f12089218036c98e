package node

import (
	"context"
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

// waitForRevokedTokens returns those of the Agent's first topology. Only a gateway waits for that, because it stores none,
// and for its first admitted peers. It must precede followTopology.
func (n *node) waitForRevokedTokens() []string {
	if n.self.Role == config.RoleGateway {
		ctx, cancel := context.WithTimeout(context.Background(), firstTopologyTimeout)
		defer cancel()
		for _, signals := range []chan struct{}{n.topology.hasAdopted, n.router.peerFilter.hasAdmitted} {
			select {
			case <-signals:
				sendSignal(signals)
			case <-ctx.Done():
			}
		}
	}
	if topology := n.topology.adopted.Load(); topology != nil {
		return topology.RevokedTokens
	}
	return nil
}
