package api

import (
	"bytes"
	"net/http"
	"time"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// acceptHead routes and authorizes a request, and keeps what its handler needs. It returns false after it has set a problem.
func (e *exchange) acceptHead(head *protocol.Head) bool {
	if head.Refusal != nil {
		e.route = e.server.unrouted
		e.failRefusal(head.Refusal)
		return false
	}
	var segmentArray [maxSegmentCount][]byte
	e.path = e.copyText(head.Path)
	segments := splitPath(segmentArray[:0], e.path)
	e.route = e.server.findRoute(head.Method, segments)
	if e.route.role != anonymous && !e.authorize(head.Authorization) {
		return false
	}
	if !e.acceptCluster(head.Cluster) {
		return false
	}
	if e.route == e.server.unrouted {
		e.failUnrouted(head.Method, segments)
		return false
	}
	if e.route.isCheckout {
		e.worker.metrics.ArrivalCount++
	} else if e.route.isHold {
		e.worker.metrics.HoldArrivalCount++
	}
	e.keyHeader, e.keyHeaderCount = append(e.keyArray[:0], head.IdempotencyKey.Value...), int32(head.IdempotencyKey.Count)
	e.resends503, e.prefersMinimal = head.Resends503, head.PrefersMinimal
	if e.route.method != http.MethodGet && !e.acceptWriteFields(head) {
		return false
	}
	e.setHeldBytes(len(e.text) + len(e.keyHeader) + len(head.Query))
	// The backlog belongs to the Loop, and shedIfOverloaded also runs in a request's goroutine.
	e.FollowsBacklog = e.worker.backlog.IsOverloaded(e.startedAt)
	return e.acceptLength(head.ContentLength) && e.bindQuery(head.Query) && e.bindParameters(segments) && !e.shedIfOverloaded(e.worker.unstartedWork)
}

// acceptWriteFields refuses the header fields on which a client may rely, and that the write would ignore.
func (e *exchange) acceptWriteFields(head *protocol.Head) bool {
	switch {
	case head.ContentEncoding != nil && head.ContentLength != 0:
		e.addField("Accept-Encoding", "identity")
		e.failInvalid("Content-Encoding " + decode.Quote(head.ContentEncoding) + " is not supported; send the body uncompressed")
	case head.OtherPrecondition != protocol.OtherField:
		e.failInvalid("header " + head.OtherPrecondition.GetPreconditionName() + " is not supported; the only precondition is If-Match on PATCH /v1/skus/{sku}")
	case head.IfMatch.Count == 0:
		return true
	case e.route.method != http.MethodPatch:
		e.failInvalid("header If-Match is supported only on PATCH /v1/skus/{sku}, got " + decode.Quote(head.IfMatch.Value) + " on " + e.route.method + " " + e.route.path)
	default:
		e.ifMatch = e.copyText(head.IfMatch.Value)
		return true
	}
	return false
}

func (e *exchange) authorize(header protocol.FieldValue) bool {
	actual := e.server.settings.Load().authenticate(header.Value)
	if actual == anonymous || header.Count != 1 {
		e.failUnauthorized()
		return false
	}
	if c := e.connection; !c.isAuthenticated {
		c.setHeldBytes(0) // The next update counts them with the other kind.
		c.isAuthenticated = true
		e.server.listener.exemptFromEviction(c)
	}
	if !actual.includes(e.route.role) {
		e.fail(render.Forbidden, "")
		return false
	}
	if e.route.role == eventsReader {
		e.authorization = bytes.Clone(header.Value)
	}
	return true
}

// reauthorize checks the token of a feed request again, because it may have been revoked during the wait.
func (e *exchange) reauthorize() bool {
	isValid := e.server.settings.Load().authenticate(e.authorization).includes(e.route.role)
	if !isValid {
		e.failUnauthorized()
	}
	return isValid
}

func (e *exchange) failUnauthorized() {
	e.addField("WWW-Authenticate", "Bearer")
	e.fail(render.Unauthorized, "")
}

// largeRequestBytes is the size from which a request computes for milliseconds, and a batch has the priority admission.Bulk.
const largeRequestBytes = 1 << 20

// shedIfOverloaded saves the decoding of a body whose calls the gateway would refuse after the preceding ones.
func (e *exchange) shedIfOverloaded(precedingBatchWork admission.Work) (isShed bool) {
	switch backend := e.server.backend; {
	case e.route.class == write:
		if isShed = e.connection.isReadShed || e.worker.isSheddingWrites(e.slot); isShed {
			e.connection.hasShed = true
		}
	case e.route.class == bulkWrite && e.route.finish != nil && e.contentLength <= largeRequestBytes:
		// An availability lookup has the priority admission.Read, whose credits depend on the names in its body.
		isShed = e.route.isBatch && backend.IsShedding(e.worker.index, admission.Batch, 0, precedingBatchWork)
	case e.route.class == bulkWrite:
		isShed = backend.IsShedding(e.worker.index, admission.Bulk, 0, precedingBatchWork) ||
			e.contentLength > largeRequestBytes && time.Since(e.server.startedAt) < time.Duration(e.server.bulkShedUntil.Load())
	}
	if isShed {
		e.failCode(schema.Overloaded)
	}
	return isShed
}

func (w *worker) isSheddingWrites(slot layout.Slot) bool {
	group := w.server.getLayout().FindGroup(layout.Order, slot)
	return w.server.backend.IsShedding(w.gatewayIndex, admission.Write, group, *w.unsubmitted.findGroup(group))
}

// ShedWrite implements protocol.Shedder. It counts each keyed write as a checkout, which nearly all are.
func (c *connection) ShedWrite(target []byte) *protocol.Response {
	w := c.worker
	if !c.isReadShed {
		if !c.hasShed {
			return nil
		}
		rest, isCustomer := bytes.CutPrefix(target, []byte("/v1/customers/"))
		customer := rest[:max(bytes.IndexByte(rest, '/'), 0)]
		if !isCustomer || bytes.IndexByte(customer, '%') >= 0 || !w.isSheddingWrites(layout.HashSlot(customer)) {
			return nil
		}
	}
	if w.shedCount == 0 {
		e := exchange{}
		e.failCode(schema.Overloaded)
		e.addField("Date", w.getDate())
		e.fillResponse(&w.shedResponse)
	}
	w.shedCount++
	return &w.shedResponse
}

// bindParameters decodes and validates the path's parameters, and sets the request's owner, key, order, slot and name.
func (e *exchange) bindParameters(segments [][]byte) bool {
	for i, name := range e.route.segments {
		if !isParameter(name) {
			continue
		}
		value, err := decode.UnescapeSegment(segments[i])
		switch {
		case err != nil:
		case name == "{customer_id}" || name == "{sku}":
			e.owner, e.slot, err = value, layout.HashSlot(value), decode.CheckName(value)
		case name == "{key}":
			e.key, err = value, decode.CheckKey(value)
		case name == "{order_id}":
			id, isValid := schema.ParseOrderID(value)
			if !isValid {
				e.failNotFound()
				return false
			}
			e.order, e.slot = id, id.Slot
		case name == "{hold_id}":
			id, isValid := schema.ParseHoldID(value)
			if !isValid {
				e.failNotFound()
				return false
			}
			e.order, e.slot = schema.OrderID(id), id.Slot
		default:
			e.name = value
		}
		if err != nil {
			e.failInvalid(name[1:len(name)-1] + " in the path " + err.Error())
			return false
		}
	}
	return true
}

func (e *exchange) failRefusal(refusal *protocol.Refusal) {
	switch refusal.Cause {
	case protocol.TooLarge:
		if e.hasForeignFeedCursor(refusal.Target) {
			e.failCode(schema.CursorInvalidated)
		} else {
			e.fail(render.RequestTooLarge, refusal.Detail)
		}
	case protocol.TimedOut:
		e.fail(render.RequestTimeout, refusal.Detail)
	default:
		e.failInvalid(refusal.Detail)
	}
}
