package sim

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Sale sends each request once, and counts the outcomes of checkouts.
type Sale struct {
	*Scenario
	sentCount, AnsweredCount int
	OutcomeCounts            map[schema.Code]int
	highestLatency           time.Duration
}

func NewSale(s *Scenario) *Sale {
	s.CheckpointLogBytes = 1 << 30
	s.RestartNodes(false, s.Nodes...)
	s.ClearFaultsAndWaitForRecovery()
	s.RunFor(5 * time.Second) // The leaderships move to the preferred members.
	return &Sale{Scenario: s, OutcomeCounts: map[schema.Code]int{}}
}

// FindName returns a name that group owns.
func (s *Scenario) FindName(prefix string, group layout.GroupID) []byte {
	for i := 0; ; i++ {
		if name := fmt.Append(nil, prefix, "-", i); s.Layout.FindGroup(s.Layout.Groups[group].Kind, layout.HashSlot(name)) == group {
			return name
		}
	}
}

// NewCart returns a card checkout of one unit of each free SKU.
func (s *Scenario) NewCart(customer []byte, skus ...[]byte) *ClientRequest {
	key := fmt.Append(nil, len(s.History.Requests))
	cart := schema.Cart{Payment: schema.Payment{Authorization: key, Amount: 1}}
	for _, sku := range skus {
		cart.Lines = append(cart.Lines, schema.Line{SKU: sku, Quantity: 1})
	}
	return s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Checkout, Owner: customer, Key: key, Cart: cart})
}

func (s *Scenario) CreateFreeSKU(name []byte, stock, purchaseLimit int64) []byte {
	s.Execute(s.NewSKUCreation(schema.Row{Name: name, Quantity: stock, PurchaseLimit: purchaseLimit, OnSale: true}))
	return name
}

func (s *Sale) Submit(r *ClientRequest, pause time.Duration) *ClientRequest {
	sentAt := s.Now
	s.sentCount++
	r.OnAnswer = func(c *Call) {
		s.AnsweredCount++
		s.highestLatency = max(s.highestLatency, s.Now-sentAt)
		if r.Operation == schema.Checkout {
			s.OutcomeCounts[MustDecode(schema.DecodeRecord(c.Response.Body)).Code]++
		}
	}
	s.Send(r)
	s.RunFor(pause)
	return r
}

// RequireAnswers takes a limit in simulated time that is below the load's duration, so contention must end during the load.
func (s *Sale) RequireAnswers(maxLatency time.Duration) {
	s.RunFor(maxLatency)
	RequireEqual("the number of answers", s.AnsweredCount, s.sentCount)
	if s.highestLatency > maxLatency {
		Failf("slow answer: a request waited %v, expected at most %v", s.highestLatency, maxLatency)
	}
}
