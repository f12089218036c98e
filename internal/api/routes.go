package api

import (
	"bytes"
	"strings"
	"sync/atomic"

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

// endpointClass selects an endpoint's body limit, whether it is shed before its body, and whether it needs cpuSlots.
type endpointClass uint8

const (
	unshed endpointClass = iota
	write
	bulkWrite
	bulkRead
)

type endpoint struct {
	// pattern is a method, a path and the names of the query parameters. A {parameter} matches one segment.
	pattern   string
	operation string
	role      role
	class     endpointClass
	handler
}

// handler has an endpoint's two steps: start adds calls or sets the response, and finish follows the calls. Both run in
// the Loop unless the body is large, so neither may block. If finish is nil, start runs in a goroutine and may block.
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
		{"GET /v1/customers/{customer_id}/orders?cursor&limit", "list_customer_orders", storefront, bulkRead, newListHandler(schema.ListOrders, layout.Order, (*renderer).AppendOrder)},
		{"GET /v1/customers/{customer_id}/charges?cursor&limit", "list_customer_charges", storefront, bulkRead, newListHandler(schema.ListCharges, layout.Payment, (*renderer).AppendCharge)},
		{"POST /v1/customers/{customer_id}/checkouts/{key}/cancel", "cancel", storefront, write, newOutcomeHandler(schema.Cancel, schema.KeyReused)},
		{"POST /v1/lookups/availability", "find_availability", storefront, bulkWrite, handler{(*exchange).startAvailabilityLookup, (*exchange).finishAvailabilityLookup}},
		{"POST /v1/customers/{customer_id}/holds", "hold", storefront, write, newKeyedHandler(schema.Hold, (*decode.Decoder).DecodeHold)},
		{"GET /v1/holds/{hold_id}", "get_hold", storefront, unshed, newRowHandler(schema.GetHold, layout.Order, (*renderer).AppendHold)},
		{"POST /v1/holds/{hold_id}/release", "release_hold", storefront, write, handler{(*exchange).startRelease, (*exchange).finishRelease}},
		{"GET /v1/routing?hosted", "get_routing", storefront, unshed, handler{start: (*exchange).handleRouting}},

		{"POST /v1/customers/{customer_id}/deposits", "deposit", admin, write, newKeyedHandler(schema.Deposit, (*decode.Decoder).DecodeAmount)},
		{"POST /v1/customers/{customer_id}/withdrawals", "withdrawal", admin, write, newKeyedHandler(schema.Withdrawal, (*decode.Decoder).DecodeAmount)},
		{"POST /v1/skus/{sku}/adjustments", "adjustment", admin, write, newKeyedHandler(schema.Adjustment, (*decode.Decoder).DecodeAdjustment)},
		{"POST /v1/orders/{order_id}/refunds", "refund", admin, write, newKeyedHandler(schema.Refund, (*decode.Decoder).DecodeRefund)},
		{"POST /v1/skus", "create_skus", admin, bulkWrite, handler{start: (*exchange).handleCreateSKUs}},
		{"POST /v1/accounts", "create_accounts", admin, bulkWrite, handler{start: (*exchange).handleCreateAccounts}},
		{"PATCH /v1/skus/{sku}", "patch_sku", admin, unshed, handler{(*exchange).startPatch, (*exchange).finishPatch}},
		{"GET /v1/customers/{customer_id}/keys/{key}", "get_key", admin, unshed, newRowHandler(schema.GetOutcome, layout.Order, (*renderer).AppendKeyRecord)},
		{"GET /v1/skus/{sku}/keys/{key}", "get_sku_key", admin, unshed, newRowHandler(schema.GetAdjustment, layout.Order, (*renderer).AppendKeyRecord)},
		{"GET /v1/orders?cursor&limit&group&created_from&created_before", "list_orders", admin, bulkRead, newListHandler(schema.ListOrders, layout.Order, (*renderer).AppendOrder)},
		{"GET /v1/charges?cursor&limit&group&created_from&created_before", "list_charges", admin, bulkRead, newListHandler(schema.ListCharges, layout.Payment, (*renderer).AppendCharge)},
		{"GET /v1/holds?cursor&limit&group", "list_holds", admin, bulkRead, newListHandler(schema.ListHolds, layout.Order, (*renderer).AppendHold)},
		{"GET /v1/skus?cursor&limit&group", "list_skus", admin, bulkRead, newListHandler(schema.ListRows, layout.Inventory, (*renderer).AppendListedSKU)},
		{"GET /v1/accounts?cursor&limit&group", "list_accounts", admin, bulkRead, newListHandler(schema.ListRows, layout.Payment, (*renderer).AppendListedAccount)},
		{"POST /v1/lookups/skus", "find_skus", admin, bulkWrite, newLookupHandler(layout.Inventory, (*renderer).AppendListedSKU)},
		{"POST /v1/lookups/accounts", "find_accounts", admin, bulkWrite, newLookupHandler(layout.Payment, (*renderer).AppendListedAccount)},
		{"GET /v1/events?cursor&limit&partition&wait", "list_events", eventsReader, bulkRead, handler{start: (*exchange).handleEvents}},

		{"GET /v1/status", "get_status", admin, unshed, handler{start: (*exchange).handleStatus}},
		{"GET /v1/stats", "get_stats", admin, unshed, handler{start: (*exchange).handleStats}},
		{"GET /v1/overview", "get_overview", admin, unshed, handler{start: (*exchange).handleOverview}},
		{"POST /v1/recover-quorum", "recover_quorum", admin, unshed, handler{start: (*exchange).handleRecoverQuorum}},
		{"GET /v1/topology", "get_topology", topologyReader, unshed, handler{start: (*exchange).handleGetTopology}},
		{"POST /v1/topology/changes", "change_topology", admin, bulkWrite, handler{start: (*exchange).handleChangeTopology}},
		{"POST /v1/bootstrap", "bootstrap", admin, unshed, handler{start: (*exchange).handleBootstrap}},
		{"POST /v1/groups/{group}/maintenance?all_groups", "maintain_group", admin, bulkWrite, handler{start: (*exchange).handleMaintenance}},
		{"GET /metrics", "get_metrics", metricsReader, unshed, handler{start: (*exchange).handleMetrics}},
		{"GET /debug/pprof/{profile}?debug&gc&seconds", "get_profile", admin, unshed, handler{start: (*exchange).handleProfile}},
		{"GET /debug/trace?seconds", "get_trace", admin, unshed, handler{start: (*exchange).handleTrace}},
		{"GET /healthz?leader_of&storefront_hash", "check_health", anonymous, unshed, handler{start: (*exchange).handleHealth}},
		{"GET /readyz?hosted&voting", "check_ready", anonymous, unshed, handler{start: (*exchange).handleReady}},
		{"GET /", "redirect_from_root", anonymous, unshed, handler{start: (*exchange).handlePageRedirect}},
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
	method, path string
	segments     []string
	queryNames   []string
	isCheckout   bool
	isHold       bool
	isBatch      bool
	metrics      *metrics.Operation
	// backgroundCount counts the requests that run in goroutines.
	backgroundCount atomic.Int64
}

func (s *Server) newRoute(e endpoint) *route {
	r := &route{endpoint: e, isCheckout: e.operation == "checkout", isHold: e.operation == "hold", metrics: s.metrics.AddOperation(e.operation)}
	r.isBatch = e.operation == "checkout_batch"
	target, query, _ := strings.Cut(e.pattern, "?")
	r.method, r.path, _ = strings.Cut(target, " ")
	r.segments = strings.Split(r.path, "/")[1:]
	r.queryNames = strings.FieldsFunc(query, func(c rune) bool { return c == '&' })
	return r
}

func (s *Server) registerRoutes(enableFaultInjection bool) {
	for _, e := range listEndpoints(enableFaultInjection) {
		s.routes = append(s.routes, s.newRoute(e))
	}
	s.unrouted = s.newRoute(endpoint{operation: "unknown", role: storefront})
}

func (r *route) isStatusPage() bool { return r.path == "/" || r.segments[0] == "status" }

// splitPath appends the segments of a raw path, which is neither decoded nor normalized: "%2F" and ".." are data.
// It returns none if there are more than any route has.
func splitPath(segments [][]byte, path []byte) [][]byte {
	path, isAbsolute := bytes.CutPrefix(path, []byte("/"))
	for isAbsolute {
		if len(segments) == maxSegmentCount {
			return nil
		}
		end := bytes.IndexByte(path, '/')
		if end < 0 {
			return append(segments, path)
		}
		segments, path = append(segments, path[:end]), path[end+1:]
	}
	return segments
}

func isParameter(segment string) bool { return segment != "" && segment[0] == '{' }

func (r *route) matchPath(segments [][]byte) bool {
	if len(segments) != len(r.segments) {
		return false
	}
	for i, expected := range r.segments {
		if !isParameter(expected) && string(segments[i]) != expected {
			return false
		}
	}
	return true
}

func (s *Server) findRoute(method []byte, segments [][]byte) *route {
	if string(method) == "HEAD" {
		method = []byte("GET")
	}
	for _, r := range s.routes {
		if string(method) == r.method && r.matchPath(segments) {
			return r
		}
	}
	return s.unrouted
}

func (e *exchange) failUnrouted(method []byte, segments [][]byte) {
	var methods []string
	for _, r := range e.server.routes {
		if r.matchPath(segments) {
			methods = append(methods, r.method)
		}
	}
	if len(methods) == 0 {
		e.failNotFound()
		return
	}
	allowed := strings.Join(methods, ", ")
	e.addField("Allow", allowed)
	e.fail(render.MethodNotAllowed, "the method must be "+allowed+", got "+decode.Quote(method))
}
