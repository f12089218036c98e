package api

import (
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// handleMaintenance passes a binary request of backup, restore, stop-writes or resume-writes to one group.
func (e *exchange) handleMaintenance() {
	group, err := e.server.settings.Load().config.FindGroup(string(e.name))
	if err != nil {
		e.failNotFound()
		return
	}
	if e.request.Decode(e.content) != nil || !e.request.Operation.IsMaintenance() {
		e.failInvalid("the body is not a maintenance request of this version")
		return
	}
	e.IsUrgent = e.request.Operation == schema.Maintain
	if e.query.Has("all_groups") {
		e.runPause()
		return
	}
	e.callGroup(group.ID)
	response := e.getResponse()
	switch {
	case response == nil:
	case !e.reserveBytes(len(response.Body)):
		e.failCode(schema.Overloaded)
	default:
		e.output, e.contentType = append(e.output, response.Body...), "application/octet-stream"
	}
}
