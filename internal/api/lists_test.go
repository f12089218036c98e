package api

import (
	"fmt"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// newListFixture serves rowCounts[i] orders, whose keys are "i-0", "i-1" and so on, from the i-th order group.
// Its pages have at most 3 items. A negative count makes the group unavailable.
func newListFixture(t *testing.T, rowCounts ...int) *fixture {
	f := newFixture(t, nil)
	f.backend.setResponder(func(group layout.GroupID, request *schema.Request) schema.Response {
		index := slices.IndexFunc(f.config.Layout.ListGroups(layout.Order), func(g *layout.Group) bool { return g.ID == group })
		if rowCounts[index] < 0 {
			return schema.Response{Code: schema.Unavailable}
		}
		reader := codec.NewReader(request.Cursor)
		position, builder := int(reader.ReadUint()), schema.PageBuilder{Limit: min(request.Limit, 3)}
		for ; position < rowCounts[index] && !builder.IsFull(); position++ {
			record := newRecord(schema.OK, &schema.Request{Operation: schema.Checkout, Key: fmt.Append(nil, index, "-", position)})
			if request.Operation == schema.ListEvents {
				builder.Add(schema.AppendEvent(nil, record.Append(nil), nil))
			} else {
				builder.Add(schema.AppendOrderView(nil, schema.RefundStatus{}, record.Append(nil)))
			}
		}
		return schema.Response{Body: builder.Finish(codec.AppendUint(nil, uint64(position)), position < rowCounts[index])}
	})
	return f
}

// readPage returns the keys of a page's orders or events, and its cursor or "null".
func (f *fixture) readPage(path string, limit int, cursor string) (keys []string, nextCursor string) {
	f.t.Helper()
	type order struct {
		Key string `json:"idempotency_key"`
	}
	var page struct {
		Data []struct {
			Key   string `json:"idempotency_key"`
			Order order  `json:"order"`
		} `json:"data"`
		NextCursor *string `json:"next_cursor"`
	}
	f.send(fmt.Sprintf("GET %s?limit=%d&cursor=%s", path, limit, cursor), "").expectResponse(200).decodeBody(&page)
	for _, row := range page.Data {
		keys = append(keys, row.Key+row.Order.Key)
	}
	if page.NextCursor == nil {
		return keys, "null"
	}
	return keys, *page.NextCursor
}

func TestListFillsPagesAcrossGroups(t *testing.T) {
	f := newListFixture(t, 4, 0, 3)
	keys, cursor := f.readPage("/v1/orders", 5, "")
	expectEqual(t, "first page", "[0-0 0-1 0-2 0-3 2-0]", fmt.Sprint(keys))
	for _, otherList := range []string{"/v1/charges", "/v1/events", "/v1/customers/c/orders"} {
		f.send("GET "+otherList+"?cursor="+cursor, "").expectResponse(400, "was not issued by this list")
	}
	keys, cursor = f.readPage("/v1/orders", 2, cursor)
	expectEqual(t, "last page", "[2-1 2-2] null", fmt.Sprint(keys, " ", cursor))
}

func TestListOfOneGroup(t *testing.T) {
	f := newListFixture(t, -1, 1, -1)
	f.send("GET /v1/orders?group=order-1", "").expectResponse(200, `"idempotency_key":"1-0"`, `"next_cursor":null`)
	f.send("GET /v1/orders?group=payment-0", "").expectResponse(400, "payment-0")
	f.send("GET /v1/orders?group=", "").expectResponse(400, "group must name")
}

func TestCustomerCursorIsBoundToCustomer(t *testing.T) {
	f := newListFixture(t, 2, 2, 2)
	_, cursor := f.readPage("/v1/customers/a/orders", 1, "")
	f.send("GET /v1/customers/b/orders?cursor="+cursor, "").expectResponse(400)
	keys, cursor := f.readPage("/v1/customers/a/orders", 100, cursor)
	expectEqual(t, "row count and cursor", "1 null", fmt.Sprint(len(keys), " ", cursor))
}

func TestListDoesNotSkipUnavailableGroup(t *testing.T) {
	newListFixture(t, 1, -1, 1).send("GET /v1/orders", "").expectResponse(503)
}

func TestEventsAreFairAndComplete(t *testing.T) {
	f := newListFixture(t, 5, 0, 2)
	for limit, expected := range map[int]string{
		1:   "[0-0][2-0][0-1][2-1][0-2][0-3][0-4][][]",
		100: "[0-0 0-1 0-2 2-0 2-1 0-3 0-4][][][][][][][][]",
	} {
		actual, cursor := "", ""
		for range 9 {
			var keys []string
			keys, cursor = f.readPage("/v1/events", limit, cursor)
			actual += fmt.Sprint(keys)
		}
		expectEqual(t, fmt.Sprint("pages with limit ", limit), expected, actual)
	}
}

func TestEventPageIsNeverEmptyWhileGroupIsUnavailable(t *testing.T) {
	f := newListFixture(t, -1, 1, 0)
	keys, cursor := f.readPage("/v1/events", 10, "")
	expectEqual(t, "events", "[1-0]", fmt.Sprint(keys))
	f.send("GET /v1/events?cursor="+cursor, "").expectResponse(503)
}
