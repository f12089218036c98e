package api

import (
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestFilteredPagesEndAlthoughTheirGroupsNeverDo(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response {
		time.Sleep(10 * time.Millisecond)
		return schema.Response{Body: new(schema.PageBuilder).Finish([]byte{1}, true)}
	})
	f.send("GET /v1/events?partition=3/256", "").expectResponse(200, `{"data":[],"next_cursor":"`, `"has_more":true}`)
	f.send("GET /v1/orders?created_from=2027-01-01t00:00:00%2B01:00", "").expectResponse(200, `{"data":[],"next_cursor":"`)
}

func TestWaitingPageReadsAgainOnlyAfterChangeOfItsPartition(t *testing.T) {
	var readCount, watchCount atomic.Int64
	const changeCount = 20
	f := newFixture(t, func(_ layout.GroupID, request *schema.Request) schema.Response {
		page, change := schema.PageBuilder{}, schema.FeedChange{}
		switch {
		case request.Operation == schema.WatchEvents:
			if change.AddBucket(4); watchCount.Add(1) >= changeCount {
				change.AddBucket(3)
			}
			time.Sleep(time.Millisecond)
			return schema.Response{Body: change.Append(nil)}
		case readCount.Add(1) > 1 && watchCount.Load() >= changeCount:
			record := newRecord(schema.OK, &schema.Request{Operation: schema.Checkout})
			page.Add(schema.AppendEvent(nil, record.Append(nil), nil))
		}
		return schema.Response{Body: page.Finish([]byte{1}, false)}
	})
	f.send("GET /v1/events?partition=3/256&wait=30", "").expectResponse(200, "order.committed")
	expectEqual(t, "reads", int64(2), readCount.Load())
}

func TestInvalidFiltersAreNamed(t *testing.T) {
	f := newFixture(t, nil)
	for query, expected := range map[string]string{
		"events?partition=4/4": "partition must", "events?partition=0/257": "partition must", "events?partition=1": "partition must", "events?partition=": "partition must",
		"events?wait=31": "wait must", "events?wait=NaN": "wait must", "events?wait=-1": "wait must",
		"orders?created_from=2027-01-01": "created_from must", "charges?created_before=2027-01-01T00:00:00+01:00": "%2B",
	} {
		f.send("GET /v1/"+query, "").expectResponse(400, expected)
	}
}

func TestWaitEndsWithEmptyPageOnlyIfItsGroupsStillAnswer(t *testing.T) {
	var readCount atomic.Int64
	f := newFixture(t, func(_ layout.GroupID, request *schema.Request) schema.Response {
		if request.Operation == schema.WatchEvents {
			time.Sleep(10 * time.Millisecond)
			return schema.Response{Body: new(schema.FeedChange).Append(nil)}
		} else if readCount.Add(1) > 1 {
			return schema.Response{Code: schema.Unavailable}
		}
		return schema.Response{Body: new(schema.PageBuilder).Finish([]byte{1}, false)}
	})
	f.send("GET /v1/events?partition=3/256&wait=1", "").expectResponse(503, "unavailable")
}

func TestFailedGroupLeavesPageToSparseEventsOfAnother(t *testing.T) {
	var readCount atomic.Int64
	f := newFixture(t, func(group layout.GroupID, _ *schema.Request) schema.Response {
		if group != 0 {
			time.Sleep(maxPageDuration)
			return schema.Response{Code: schema.Unavailable}
		}
		page := schema.PageBuilder{}
		if readCount.Add(1) == 2 {
			page.Add(schema.AppendEvent(nil, newRecord(schema.OK, &schema.Request{Operation: schema.Checkout}).Append(nil), nil))
		}
		return schema.Response{Body: page.Finish([]byte{byte(readCount.Load())}, readCount.Load() == 1)}
	})
	f.send("GET /v1/events?partition=0/2", "").expectResponse(200, `"has_more":true`)
	f.send("GET /v1/events?partition=0/2", "").expectResponse(200, "order.committed")
	f.send("GET /v1/events?partition=0/2", "").expectResponse(503, "unavailable")
}

func TestFailedGroupHidesNoEventsBeyondFirstFanOut(t *testing.T) {
	t.Parallel()
	clusterConfig := newConfigWithOrderGroups(t, 2*maxEventFanOut+12)
	groups := clusterConfig.Layout.ListGroups(layout.Order)
	f := startFixture(t, clusterConfig, func(group layout.GroupID, _ *schema.Request) schema.Response {
		page := schema.PageBuilder{}
		switch group {
		case groups[0].ID:
			time.Sleep(maxPageDuration)
			return schema.Response{Code: schema.Unavailable}
		case groups[maxEventFanOut+1].ID:
			page.Add(schema.AppendEvent(nil, newRecord(schema.OK, &schema.Request{Operation: schema.Checkout}).Append(nil), nil))
		}
		return schema.Response{Body: page.Finish([]byte{1}, false)}
	}, defaultTimeouts)
	f.send("GET /v1/events?partition=0/2", "").expectResponse(200, "order.committed")
}
