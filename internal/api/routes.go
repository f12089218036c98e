package api

import (
	"bytes"
	"strings"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	maxBodySize     = 64 << 10
	maxBulkBodySize = 8 << 20
	maxSegmentCount = 6
)

// endpointClass selects an endpoint's body limit and whether it is shed under overload.
type endpointClass uint8

const (
	unshed endpointClass = iota
	write
	bulkWrite
)

type endpoint struct {
	// pattern is a method and a path. A {parameter} matches one segment.
	pattern   string
	operation string
	role      role
	class     endpointClass
	handler
}

// handler has an endpoint's two steps: start adds calls or sets the response, and finish follows the calls. Neither may
// block, unless finish is nil: start then runs in a goroutine of its own.
type handler struct{ start, finish func(*exchange) }

// listEndpoints returns the API, with the most frequent requests first: routing is a linear search.
func listEndpoints(enableFaultInjection bool) []endpoint {
	type renderer = render.Renderer
	endpoints := []endpoint{
		{"POST /v1/customers/{customer_id}/checkouts", "checkout", storefront, write, newKeyedHandler(schema.Checkout, (*decode.Decoder).DecodeCheckout)},
		{"POST /v1/checkouts/batch", "checkout_batch", storefront, bulkWrite, handler{(*exchange).startBatch, (*exchange).finishBatch}},
		{"GET /v1/orders/{order_id}", "get_order", storefront, unshed, newRowHandler(schema.GetOrder, layout.Order, (*renderer).AppendOrder)},
		{"GET /v1/charges/{order_id}", "get_charge", storefront, unshed, newRowHandler(schema.GetCharge, layout.Payment, (*renderer).AppendCharge)},
		{"GET /v1/skus/{sku}", "get_sku", storefront, unshed, newRowHandler(schema.GetRow, layout.Inventory, (*renderer).AppendSKU)},
		{"GET /v1/skus/{sku}/availability", "get_availability", storefront, unshed, newRowHandler(schema.GetAvailability, layout.Inventory, (*renderer).AppendAvailability)},
		{"GET /v1/customers/{customer_id}/account", "get_account", storefront, unshed, newRowHandler(schema.GetRow, layout.Payment, (*renderer).AppendAccount)},
		{"GET /v1/customers/{customer_id}/checkouts/{key}", "get_checkout", storefront, unshed, newOutcomeHandler(schema.GetOutcome, schema.NotFound)},
		{"GET /v1/customers/{customer_id}/orders", "list_customer_orders", storefront, unshed, newListHandler(schema.ListOrders, layout.Order, (*renderer).AppendOrder)},
		{"GET /v1/customers/{customer_id}/charges", "list_customer_charges", storefront, unshed, newListHandler(schema.ListCharges, layout.Payment, (*renderer).AppendCharge)},
		{"POST /v1/customers/{customer_id}/checkouts/{key}/cancel", "cancel", storefront, write, newOutcomeHandler(schema.Cancel, schema.KeyReused)},
		{"GET /v1/routing", "get_routing", storefront, unshed, handler{start: (*exchange).handleRouting}},

		{"POST /v1/customers/{customer_id}/deposits", "deposit", admin, write, newKeyedHandler(schema.Deposit, (*decode.Decoder).DecodeAmount)},
		{"POST /v1/customers/{customer_id}/withdrawals", "withdrawal", admin, write, newKeyedHandler(schema.Withdrawal, (*decode.Decoder).DecodeAmount)},
		{"POST /v1/skus/{sku}/adjustments", "adjustment", admin, write, newKeyedHandler(schema.Adjustment, (*decode.Decoder).DecodeAdjustment)},
		{"POST /v1/orders/{order_id}/refunds", "refund", admin, write, newKeyedHandler(schema.Refund, (*decode.Decoder).DecodeRefund)},
		{"POST /v1/skus", "create_skus", admin, bulkWrite, handler{start: (*exchange).handleCreateSKUs}},
		{"POST /v1/accounts", "create_accounts", admin, bulkWrite, handler{start: (*exchange).handleCreateAccounts}},
		{"PATCH /v1/skus/{sku}", "patch_sku", admin, unshed, handler{(*exchange).startPatch, (*exchange).finishPatch}},
		{"GET /v1/customers/{customer_id}/keys/{key}", "get_key", admin, unshed, newRowHandler(schema.GetOutcome, layout.Order, (*renderer).AppendKeyRecord)},
		{"GET /v1/orders", "list_orders", admin, unshed, newListHandler(schema.ListOrders, layout.Order, (*renderer).AppendOrder)},
		{"GET /v1/charges", "list_charges", admin, unshed, newListHandler(schema.ListCharges, layout.Payment, (*renderer).AppendCharge)},
		{"GET /v1/skus", "list_skus", admin, unshed, newListHandler(schema.ListRows, layout.Inventory, (*renderer).AppendListedSKU)},
		{"GET /v1/accounts", "list_accounts", admin, unshed, newListHandler(schema.ListRows, layout.Payment, (*renderer).AppendListedAccount)},
		{"GET /v1/events", "list_events", admin, unshed, handler{start: (*exchange).handleEvents}},

		{"GET /v1/status", "get_status", admin, unshed, handler{start: (*exchange).handleStatus}},
		{"GET /v1/stats", "get_stats", admin, unshed, handler{start: (*exchange).handleStats}},
		{"GET /v1/overview", "get_overview", admin, unshed, handler{start: (*exchange).handleOverview}},
		{"POST /v1/groups/{group}/trust-disk", "trust_disk", admin, unshed, handler{start: (*exchange).handleTrustDisk}},
		{"GET /metrics", "get_metrics", metricsReader, unshed, handler{start: (*exchange).handleMetrics}},
		{"GET /debug/pprof/{profile}", "get_profile", admin, unshed, handler{start: (*exchange).handleProfile}},
		{"GET /healthz", "check_health", anonymous, unshed, handler{start: (*exchange).handleHealth}},
		{"GET /readyz", "check_ready", anonymous, unshed, handler{start: (*exchange).handleReady}},
		{"GET /status", "redirect_to_page", anonymous, unshed, handler{start: (*exchange).handlePageRedirect}},
		{"GET /status/{asset}", "get_asset", anonymous, unshed, handler{start: (*exchange).handleAsset}},
	}
	if enableFaultInjection {
		endpoints = append(endpoints,
			endpoint{"GET /v1/faults", "get_faults", admin, unshed, handler{start: (*exchange).handleGetFaults}},
			endpoint{"PUT /v1/faults", "set_faults", admin, unshed, handler{start: (*exchange).handleSetFaults}})
	}
	return endpoints
}

// route is an endpoint with its parsed pattern.
type route struct {
	endpoint
	method   string
	segments []string
	metrics  *metrics.Operation
}

func (s *Server) registerRoutes(enableFaultInjection bool) {
	for _, e := range listEndpoints(enableFaultInjection) {
		method, path, _ := strings.Cut(e.pattern, " /")
		s.routes = append(s.routes, route{e, method, strings.Split(path, "/"), s.metrics.AddOperation(e.operation)})
	}
	s.unrouted = route{endpoint: endpoint{role: storefront, handler: handler{start: (*exchange).handleUnrouted}}, metrics: s.metrics.AddOperation("unknown")}
}

// splitPath appends the segments of a raw path, which is neither decoded nor normalized: "%2F" and ".." are data.
// It returns none if there are more than any route has.
func splitPath(segments [][]byte, path []byte) [][]byte {
	path, hasMore := bytes.CutPrefix(path, []byte("/"))
	for hasMore {
		if len(segments) == maxSegmentCount {
			return nil
		}
		var segment []byte
		segment, path, hasMore = bytes.Cut(path, []byte("/"))
		segments = append(segments, segment)
	}
	return segments
}

func (r *route) matchPath(segments [][]byte) bool {
	if len(segments) != len(r.segments) {
		return false
	}
	for i, expected := range r.segments {
		if expected[0] != '{' && string(segments[i]) != expected {
			return false
		}
	}
	return true
}

func (s *Server) findRoute(method []byte, segments [][]byte) *route {
	if string(method) == "HEAD" {
		method = []byte("GET")
	}
	for i := range s.routes {
		if r := &s.routes[i]; string(method) == r.method && r.matchPath(segments) {
			return r
		}
	}
	return &s.unrouted
}

func (e *exchange) handleUnrouted() {
	var methods []string
	for i := range e.server.routes {
		if r := &e.server.routes[i]; r.matchPath(e.segments) {
			methods = append(methods, r.method)
		}
	}
	if len(methods) == 0 {
		e.failNotFound()
		return
	}
	allowed := strings.Join(methods, ", ")
	e.ctx.Response.Header.Set("Allow", allowed)
	e.fail(render.MethodNotAllowed, "the method must be "+allowed+", got "+decode.Quote(e.ctx.Method()))
}

// bindParameters decodes and validates the path's parameters, and sets the request's Owner, Key, Order and slot.
func (e *exchange) bindParameters() bool {
	for i, name := range e.route.segments {
		if name[0] != '{' {
			continue
		}
		value, err := decode.UnescapeSegment(e.segments[i])
		if err == nil {
			e.segments[i] = value
			switch name {
			case "{customer_id}", "{sku}":
				e.request.Owner, e.slot, err = value, layout.HashSlot(value), decode.CheckName(value)
			case "{key}":
				e.request.Key, err = value, decode.CheckKey(value)
			case "{order_id}":
				id, isValid := schema.ParseOrderID(value)
				if !isValid {
					e.failNotFound()
					return false
				}
				e.request.Order, e.slot = id, id.Slot
			}
		}
		if err != nil {
			e.failInvalid(name[1:len(name)-1] + " in the path " + err.Error())
			return false
		}
	}
	return true
}
