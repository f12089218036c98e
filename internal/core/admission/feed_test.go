package admission

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

const modelEventSize = 100

// feedModel has 1,000 checkouts per second, behind a link with a round trip of 30 ms.
type feedModel struct {
	*linkModel
	// getEventCount returns the number of events in the page with that index.
	getEventCount func(pageIndex int) int
}

func newFeedModel() *feedModel {
	m := &feedModel{linkModel: newLinkModel(65*time.Millisecond, 0)}
	startCheckout, pageCount := m.onStart, 0
	m.onStart = func(operation schema.Operation, ticket *Ticket) {
		if operation == schema.Checkout {
			startCheckout(operation, ticket)
			return
		}
		at, size := m.now.Add(30*time.Millisecond), m.getEventCount(pageCount)*modelEventSize
		m.answers[at] = append(m.answers[at], func() { ticket.Finish(size) })
		pageCount++
	}
	m.runLoad(time.Second, 1000, 0)
	return m
}

// requestPages asks for 125 pages of 1,000 events per second, and returns the number that have started.
func (m *feedModel) requestPages(duration time.Duration, getEventCount func(pageIndex int) int) (startedCount int) {
	const interval = 8 * time.Millisecond
	m.getEventCount = getEventCount
	for range duration / interval {
		m.addRequests(schema.Request{Operation: schema.ListEvents, Limit: 1000}, 1)
		m.runLoad(interval, 1000, 0)
		startedCount += len(m.started[schema.ListEvents])
	}
	return startedCount
}

func TestShortFeedPagesPauseByTheirSize(t *testing.T) {
	m := newFeedModel()
	if count := m.requestPages(8*time.Second, func(int) int { return 30 }); count < 999 || len(m.shedCodes) > 0 {
		t.Errorf("%d of 1000 pages have started, and the shed codes are %v", count, m.shedCodes)
	}
}

// A full page is followed by a pause of about 25 ms, so 4 s have room for 160.
func TestFullFeedPagesKeepPausingAfterAndAmongShortOnes(t *testing.T) {
	for _, fullPageInterval := range []int{1, 2} {
		m, fullCount := newFeedModel(), 0
		m.requestPages(2*time.Second, func(int) int { return 0 })
		m.requestPages(4*time.Second, func(pageIndex int) int {
			if pageIndex%fullPageInterval != 0 {
				return 0
			}
			fullCount++
			return 1000
		})
		if fullCount < 120 || fullCount > 176 {
			t.Errorf("with one full page in %d, %d full pages have started, expected 120 to 176", fullPageInterval, fullCount)
		}
	}
}
