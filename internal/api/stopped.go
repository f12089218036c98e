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
		e.hasStoppedGroup = e.hasStoppedGroup || response.IsReadOnly
		e.hasStoppedWrite = e.hasStoppedWrite || response.Code == schema.WritesStopped
	}
}

// reportStoppedGroups completes a response that involves a group whose writes are stopped.
func (e *exchange) reportStoppedGroups() {
	e.recordStoppedGroups()
	switch {
	case e.isRouted && e.hasStoppedGroup:
		// The data may have moved to another cluster since, which only the client's configured endpoint can tell.
		e.fail(render.Misdirected, "writes are stopped, so cached routes may be outdated; repeat the request at a configured endpoint")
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
