package history

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// A release has no key, and an expiry no request. The checker gives each hold that ends so one outcome of Release.

const (
	// maxShortHoldsPerDataset bounds the expiries, each of which is concurrent with all operations until a read has seen it.
	maxShortHoldsPerDataset = 4
	longHoldSeconds         = 3600
)

// convertToHold takes a generated checkout.
func (d *dataset) convertToHold(random *rand.Rand, request *Request) {
	request.Operation, request.Amount, request.Payment = Hold, longHoldSeconds, client.Payment{}
	if random.IntN(5) == 0 && d.shortHoldCount.Add(1) <= maxShortHoldsPerDataset {
		request.Amount = 1
	}
}

// selectNewHold returns one of the last two, which are the likeliest to be active.
func (d *dataset) selectNewHold(random *rand.Rand) (hold Response, exists bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.holds) == 0 {
		return hold, false
	}
	return d.holds[max(0, len(d.holds)-1-random.IntN(2))], true
}

// generateHoldEnd makes a generated checkout that of hold, which it sometimes does not match, or the release of hold.
func generateHoldEnd(random *rand.Rand, request *Request, hold *Response) {
	switch draw := random.IntN(20); {
	case draw < 6:
		*request = Request{Operation: Release, Owner: hold.CustomerID, HoldID: hold.HoldID}
	case draw < 7:
		request.HoldID = hold.HoldID
	default:
		request.Owner, request.HoldID, request.Lines = hold.CustomerID, hold.HoldID, hold.Lines
	}
}

// raceExpiry ends a short hold close to its expiry, or lets it expire, and then reads it.
func (w *Workload) raceExpiry(ctx context.Context, random *rand.Rand, hold *Call) {
	r, request := w.recorder, Request{Operation: Checkout, Owner: hold.Request.Owner, Key: hold.Request.Key + "-checkout", Lines: hold.Request.Lines}
	generateHoldEnd(random, &request, &hold.Response)
	lead, isSent := time.Duration(random.IntN(20))*time.Millisecond, random.IntN(2) == 0
	w.clients.Go(func() {
		if sleep(ctx, hold.Start+time.Second-lead-time.Since(r.origin)) && isSent {
			r.SendUntilAnswered(ctx, request)
		}
		if sleep(ctx, pollInterval) {
			r.Send(ctx, r.selectEndpoint(), Request{Operation: GetHold, Owner: hold.Request.Owner, HoldID: hold.Response.HoldID}, attemptTimeout)
		}
	})
}

// listReleases returns one for each hold that calls have returned.
func listReleases(calls []*Call) (releases []Request) {
	for _, call := range calls {
		if call.IsCommitted() && call.Request.Operation == Hold {
			releases = append(releases, Request{Operation: Release, Owner: call.Request.Owner, HoldID: call.Response.HoldID})
		}
	}
	return releases
}

func (c *Call) showsHold() bool {
	return c.StatusCode == http.StatusOK && (c.Request.Operation == GetHold || c.Request.Operation == Release)
}

// linkHolds finds the one end of each hold, and checks that every response agrees with it.
func (c *checker) linkHolds() {
	for _, o := range c.outcomes {
		if !o.IsCommitted() || o.Request.Operation != Hold {
			continue
		}
		r := &o.Response
		if c.holds[r.HoldID] != nil || r.Status != client.StatusActive || r.ExpiresAt.Sub(r.CreatedAt) != time.Duration(o.Request.Amount)*time.Second {
			c.addViolation(WrongRow, "the hold has another's hold_id, or a wrong status or expires_at: %v", o.Call)
		}
		c.holds[r.HoldID] = o
	}
	for _, o := range c.outcomes {
		if hold := c.holds[o.Request.HoldID]; hold != nil && hold.Request.Owner == o.Request.Owner {
			if o.hold = hold; o.isOrder() && hold.holdEnd != nil {
				c.addViolation(RepeatedEffect, "%v and %v have used one hold", hold.holdEnd, o)
			} else if o.isOrder() {
				hold.holdEnd = o
			}
		}
	}
	for _, call := range c.history.Calls {
		if call.showsHold() {
			c.observeHold(call)
		}
	}
	for _, call := range c.history.Calls {
		if hold := c.holds[call.Request.HoldID]; call.Request.Operation == Release && hold != nil && hold.holdEnd != nil && !hold.holdEnd.isOrder() {
			hold.holdEnd.earliest = min(hold.holdEnd.earliest, call.Start)
		}
	}
}

func (c *checker) observeHold(call *Call) {
	hold, seen := c.holds[call.Request.HoldID], &call.Response
	if hold == nil || seen.HoldID != hold.Response.HoldID || !seen.CreatedAt.Equal(hold.Response.CreatedAt) ||
		!seen.ExpiresAt.Equal(hold.Response.ExpiresAt) || !slices.Equal(seen.Lines, hold.Response.Lines) {
		c.addViolation(WrongRow, "%v: %+v differs from the hold %v", call, *seen, hold)
		return
	}
	if seen.Status == client.StatusActive && call.Request.Operation == GetHold {
		return
	}
	if hold.holdEnd == nil && (seen.Status == client.StatusReleased || seen.Status == client.StatusExpired) {
		c.addRelease(hold, call)
	}
	end := hold.holdEnd
	if end == nil || seen.OrderID != end.Response.OrderID || end.isOrder() != (seen.Status == client.StatusUsed) || !end.isOrder() && seen.Status != end.Response.Status {
		c.addViolation(ChangedOutcome, "%v shows the status %q and the order %q, but the hold's end is %v", call, seen.Status, seen.OrderID, end)
		return
	}
	end.observeAt(call.End)
}

// addRelease takes the first call that shows the hold as released or expired. The checker knows no server's clock, so an
// expiry can take effect at any time after its hold.
func (c *checker) addRelease(hold *outcome, call *Call) {
	request := Request{Operation: Release, Owner: hold.Request.Owner, HoldID: hold.Response.HoldID, Lines: hold.Request.Lines}
	end := &outcome{Call: &Call{Request: request, StatusCode: http.StatusCreated, Response: call.Response}, earliest: math.MaxInt64, latest: call.End, hold: hold}
	if call.Response.Status == client.StatusExpired {
		end.earliest = hold.earliest
	}
	hold.holdEnd, c.outcomes = end, append(c.outcomes, end)
	c.Outcomes[string(call.Response.Status)]++
}

func (c *checker) newHoldRead(call *Call) linearizability.Transition {
	hold := c.holds[call.Request.HoldID]
	if call.Response.Status == client.StatusActive {
		return linearizability.NewHoldRead(&hold.write, true, nil)
	}
	return linearizability.NewHoldRead(&hold.write, true, &hold.holdEnd.write)
}

func newSaleState(sale *client.Sale) linearizability.Sale {
	if sale == nil {
		return linearizability.Sale{}
	}
	state := linearizability.Sale{StartsAt: sale.StartsAt.UnixMilli(), EndsAt: sale.EndsAt.UnixMilli(), Price: sale.Price, PurchaseLimit: -1}
	if sale.PurchaseLimit != nil {
		state.PurchaseLimit = *sale.PurchaseLimit
	}
	return state
}
