package sim

import (
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// sendPatch reads the SKU's version for a patch that names none, and starts again if another patch intervenes.
// It returns the first read.
func (s *Simulation) sendPatch(c *Call, n *Node) *gateway.Submission {
	read := schema.Request{Operation: schema.GetAvailability, Owner: c.Owner}
	return s.submitRequest(n, c, &read, func(response schema.Response) {
		if response.Code != schema.OK {
			s.finishCall(c, response)
			return
		}
		patch := c.Request
		patch.Patch.ExpectedVersions = []schema.Version{MustDecode(schema.DecodeAvailability(response.Body)).Row.Version}
		s.submitRequest(n, c, &patch, func(response schema.Response) {
			if response.Code == schema.PreconditionFailed {
				s.sendPatch(c, n)
			} else {
				s.finishCall(c, response)
			}
		})
	})
}

// submitRequest submits body, as a step of c, at a node's gateway.
func (s *Simulation) submitRequest(n *Node, c *Call, body *schema.Request, onResponse func(schema.Response)) *gateway.Submission {
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: c.Group, Request: body.Append(nil)}}, Timeout: s.GatewayTimeout}
	submission.OnDone = func() { onResponse(submission.Calls[0].Response) }
	n.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
	return submission
}
