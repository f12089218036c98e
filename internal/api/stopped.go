package api

import "heathmoor.example/checkoutdb/internal/model/schema"

// markStoppedWrites tells a proxy, which does not read bodies, that the response has the code writes_stopped. That code
// says nothing about the other copies that the proxy has sent.
func (e *exchange) markStoppedWrites() {
	for i := range e.Calls {
		if e.Calls[i].Response.Code == schema.WritesStopped {
			e.addField("Checkoutdb-Writes-Stopped", "true")
			return
		}
	}
}
