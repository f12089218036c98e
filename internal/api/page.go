package api

import (
	"time"

	"github.com/valyala/fasthttp"

	"heathmoor.example/checkoutdb/internal/api/statuspage"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (e *exchange) handlePageRedirect() {
	// A relative location also works behind a proxy that adds a path prefix.
	e.ctx.Response.Header.Set(fasthttp.HeaderLocation, "status/")
	e.statusCode = fasthttp.StatusMovedPermanently
}

func (e *exchange) handleAsset() {
	content, contentType, err := statuspage.ReadAsset(string(e.segments[1]))
	if err != nil {
		e.failNotFound()
		return
	}
	header := &e.ctx.Response.Header
	header.Set(fasthttp.HeaderContentSecurityPolicy, statuspage.ContentSecurityPolicy)
	header.Set(fasthttp.HeaderXContentTypeOptions, "nosniff")
	header.Set(fasthttp.HeaderCacheControl, "no-cache")
	e.output, e.contentType = content, contentType
}

func (e *exchange) handleStats() { e.setJSON(e.server.getReport()) }

func (e *exchange) handleOverview() { e.setJSON(e.server.settings.Load().collector.GetOverview()) }

func (s *Server) getReport() *statuspage.Report {
	readiness := s.backend.(interface{ ProbeReadiness() control.Readiness }).ProbeReadiness()
	return statuspage.NewReport(readiness, s.backend.GetStatus(), &s.metrics, time.Since(s.startedAt))
}

func (s *Server) readStock(skus []string) map[string]statuspage.Stock {
	r := newPendingRequest(nil, time.Now())
	defer r.release()
	for _, sku := range skus {
		request := schema.Request{Operation: schema.GetAvailability, Owner: []byte(sku)}
		r.Calls = append(r.Calls, gateway.Call{Group: s.layout.FindGroup(layout.Inventory, layout.HashSlot(request.Owner)), Request: request.Append(nil)})
	}
	r.executeCalls(s.backend)
	stock := map[string]statuspage.Stock{}
	for i, call := range r.Calls {
		if availability, err := schema.DecodeAvailability(call.Response.Body); call.Response.Code == schema.OK && err == nil {
			stock[skus[i]] = statuspage.Stock{Min: availability.MinStock, Max: availability.MaxStock}
		}
	}
	return stock
}
