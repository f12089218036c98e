package api

import (
	"net/http"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// recordStoppedGroups must see each set of completed calls, since a request in a goroutine drops them before it responds.
func (e *exchange) recordStoppedGroups() {
	for i := range e.Calls {
		response := &e.Calls[i].Response
		e.hasRetiredGroup = e.hasRetiredGroup || response.Code == schema.ClusterRetired
		e.hasStoppedWrite = e.hasStoppedWrite || response.Code == schema.WritesStopped
	}
}

// reportStoppedGroups completes a response that involves a retired group, or one whose writes are stopped.
func (e *exchange) reportStoppedGroups() {
	e.recordStoppedGroups()
	switch {
	case e.hasRetiredGroup && e.isRouted:
		e.fail(render.Misdirected, "this cluster is retired, so cached routes are outdated; repeat the request at a configured endpoint")
	case e.hasRetiredGroup:
		e.failCode(schema.ClusterRetired)
		// A TCP load balancer, or a client that resolves a name, selects a cluster only for a new connection.
		e.connection.session.Shutdown(e.connection.worker.loop.Now())
	case e.hasStoppedWrite:
		// A proxy reads no bodies, and writes_stopped says nothing about the other copies that it has sent.
		e.addField("Checkoutdb-Writes-Stopped", "true")
		// The proxy turns 423 into 503 again. After a resend, it could report only an unknown outcome.
		if e.resends503 && e.outcome == render.Outcome(schema.WritesStopped) {
			e.statusCode = http.StatusLocked
			e.addField("Retry-After", "1")
		}
	}
}
