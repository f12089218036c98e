package gateway

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Call is one request to one group.
type Call struct {
	Group layout.GroupID
	// Request is an encoded schema.Request. The gateway does not use it after the call has completed.
	Request []byte
	// Response is set on completion. Its Code is Overloaded if the call was shed, and Unavailable after a timeout.
	Response schema.Response
}
