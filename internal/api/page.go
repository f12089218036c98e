package api

import (
	"net/http"
	"time"

	"heathmoor.example/checkoutdb/internal/api/statuspage"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (e *exchange) handlePageRedirect() {
	// A relative location also works behind a proxy that adds a path prefix.
	e.addField("Location", "status/")
	e.statusCode = http.StatusMovedPermanently
}

func (e *exchange) handleAsset() {
	content, contentType, err := statuspage.ReadAsset(string(e.name))
	if err != nil {
		e.failNotFound()
		return
	}
	e.addField("Content-Security-Policy", statuspage.ContentSecurityPolicy)
	e.addField("X-Content-Type-Options", "nosniff")
	e.addField("Cache-Control", "no-cache")
	e.output, e.contentType = content, contentType
}

func (e *exchange) handleStats() { e.setJSON(e.server.getReport()) }

func (e *exchange) handleOverview() { e.setJSON(e.server.settings.Load().collector.GetOverview()) }

func (s *Server) getReport() *statuspage.Report {
	epoch := s.settings.Load().config.GetTopology().Epoch
	return statuspage.NewReport(s.backend.ProbeReadiness(), s.backend.GetStatus(), epoch, &s.metrics, time.Since(s.startedAt))
}

func (s *Server) readStock(skus []string) map[string]statuspage.Stock {
	done := make(chan struct{})
	r := &gateway.Submission{Timeout: gateway.DefaultTimeout, OnDone: func() { close(done) }}
	for _, sku := range skus {
		request := schema.Request{Operation: schema.GetAvailability, Owner: []byte(sku)}
		r.Calls = append(r.Calls, gateway.Call{Group: s.getLayout().FindGroup(layout.Inventory, layout.HashSlot(request.Owner)), Request: request.Append(nil)})
	}
	s.backend.Submit(0, r)
	<-done
	stock := map[string]statuspage.Stock{}
	for i, call := range r.Calls {
		if availability, err := schema.DecodeAvailability(call.Response.Body); call.Response.Code == schema.OK && err == nil {
			stock[skus[i]] = statuspage.Stock{Min: availability.MinStock, Max: availability.MaxStock}
		}
	}
	return stock
}
