package api

import (
	"bytes"
	"fmt"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/render"
)

// acceptCluster checks the header Checkoutdb-Cluster. It returns false after it has set a problem.
func (e *exchange) acceptCluster(header protocol.FieldValue) bool {
	var expected []byte
	expected, e.isRouted = bytes.CutSuffix(header.Value, []byte(";routed"))
	switch actual := e.server.settings.Load().config.ClusterID; {
	case header.Count > 1:
		e.failInvalid("Checkoutdb-Cluster must occur at most once")
	case header.Count == 1 && string(expected) != actual:
		e.fail(render.Misdirected, fmt.Sprintf("this node has the cluster_id %s, but the request is for %s", actual, decode.Quote(expected)))
	default:
		return true
	}
	return false
}
