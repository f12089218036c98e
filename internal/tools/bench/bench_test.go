package bench

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

func TestDefaultsAreTheStandardWorkload(t *testing.T) {
	options := NewOptions()
	if err := options.check(); err != nil {
		t.Fatal(err)
	}
	w := newWorkload(&options)
	w.seed = 1
	const checkoutCount = 400_000
	var c cart
	var request client.CheckoutRequest
	cartSizes, skuCounts := map[int]float64{}, map[int]float64{}
	for index := range int64(checkoutCount) {
		w.generateCheckout(index, &c, &request)
		cartSizes[len(request.Lines)]++
		for _, skuIndex := range c.skuIndexes {
			skuCounts[skuIndex]++
		}
	}
	for name, values := range map[string][2]float64{
		"share of 1-line carts":   {cartSizes[1] / checkoutCount, 0.7},
		"share of 3-line carts":   {cartSizes[3] / checkoutCount, 0.1},
		"share with the hot SKU":  {skuCounts[0] / checkoutCount, 0.2},
		"ratio of ranks 1 and 4":  {skuCounts[1] / skuCounts[4], 4},
		"time of checkout 15,000": {w.getScheduledTime(15_000).Seconds(), 1},
	} {
		if math.Abs(values[0]/values[1]-1) > 0.04 {
			t.Errorf("%s is %g, expected %g", name, values[0], values[1])
		}
	}
}

func TestCheckAnswerRejectsWrongAnswers(t *testing.T) {
	options := NewOptions()
	options.Cards = 1
	w := newWorkload(&options)
	var c cart
	var request client.CheckoutRequest
	w.generateCheckout(7, &c, &request)
	check := func(change func(*client.Order)) error {
		order := client.Order{OrderID: "order-1", CheckoutRequest: request, Total: c.total, Status: client.StatusCommitted}
		change(&order)
		body, err := json.Marshal(order)
		if err != nil {
			t.Fatal(err)
		}
		_, err = w.checkAnswer(&c, &request, &client.Reply{StatusCode: 201, Body: body})
		return err
	}
	if err := check(func(*client.Order) {}); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*client.Order){
		"total":         func(o *client.Order) { o.Total++ },
		"customer":      func(o *client.Order) { o.CustomerID += "0" },
		"key":           func(o *client.Order) { o.IdempotencyKey += "0" },
		"lines":         func(o *client.Order) { o.Lines = []client.Line{{SKU: "other", Quantity: 1}} },
		"authorization": func(o *client.Order) { o.Payment.Authorization += "0" },
		"payment":       func(o *client.Order) { o.Payment = client.Payment{} },
		"order ID":      func(o *client.Order) { o.OrderID = "" },
	} {
		if check(change) == nil {
			t.Errorf("a wrong %s was accepted", name)
		}
	}
	for statusCode, body := range map[int]string{402: `{"code":"insufficient_funds"}`, 409: `{"code":"out_of_stock","sku":"` + request.Lines[0].SKU + `"}`} {
		if _, err := w.checkAnswer(&c, &request, &client.Reply{StatusCode: statusCode, Body: []byte(body)}); err == nil {
			t.Errorf("the false decline %s was accepted", body)
		}
	}
}

func TestUsualOrderMatchesOnlyUnchangedBytes(t *testing.T) {
	const orderID, createdAt = "1ded0001", "2027-01-08T18:14:10.185Z"
	const body = `{"order_id":"` + orderID + `","customer_id":"alice","idempotency_key":"key",` +
		`"lines":[{"sku":"a","quantity":1,"unit_price":100},{"sku":"b","quantity":2,"unit_price":7}],"tax":0,"shipping":0,"discount":0,` +
		`"metadata":{},"total":114,"payment":{"authorization":"auth","amount":120},"created_at":"` + createdAt + `","status":"committed"}`
	request := &client.CheckoutRequest{
		CustomerID: "alice", IdempotencyKey: "key", Payment: client.Payment{Authorization: "auth", Amount: 120},
		Lines: []client.Line{{SKU: "a", Quantity: 1, UnitPrice: 100}, {SKU: "b", Quantity: 2, UnitPrice: 7}},
	}
	if actual := matchUsualOrder([]byte(body), request, 114); string(actual) != orderID {
		t.Fatalf("got order ID %q, expected %s", actual, orderID)
	}
	for offset := range len(body) {
		changed := body[:offset] + "~" + body[offset+1:]
		isChecked := strings.Contains(changed, orderID) && strings.Contains(changed, createdAt)
		if isChecked && matchUsualOrder([]byte(changed), request, 114) != nil || matchUsualOrder([]byte(body[:offset]), request, 114) != nil {
			t.Errorf("a change or truncation at offset %d was accepted", offset)
		}
	}
}

func TestDuplicatesMustAgree(t *testing.T) {
	original := client.Reply{StatusCode: 201, Body: []byte("a")}
	for _, test := range []struct {
		second  client.Reply
		isWrong bool
	}{
		{client.Reply{StatusCode: 201, Body: []byte("a"), IsReplayed: true}, false},
		{client.Reply{StatusCode: 201, Body: []byte("b"), IsReplayed: true}, true},
		{original, true},
	} {
		var pair duplicatePair
		isFirstAnswer, _, _ := pair.compare(&original)
		isCountedTwice, _, err := pair.compare(&test.second)
		if !isFirstAnswer || isCountedTwice || (err != nil) != test.isWrong {
			t.Errorf("%+v: got %t, %t, %v", test, isFirstAnswer, isCountedTwice, err)
		}
	}
}

func TestMergeCombinesShardsAfterJSON(t *testing.T) {
	var parts []*Result
	for index := range 2 {
		part := &Result{Options: NewOptions(), Tally: newTally()}
		part.Options.Shard, part.CommittedInWindow = Shard{Index: index, Count: 2}, 500
		for i := 500; i > 0; i-- {
			part.Latency.Histogram.Record(time.Duration(index*500+i) * time.Millisecond)
		}
		data, err := json.Marshal(part)
		if err != nil {
			t.Fatal(err)
		}
		parts = append(parts, new(Result))
		if err := json.Unmarshal(data, parts[index]); err != nil {
			t.Fatal(err)
		}
	}
	merged, err := Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	if l := merged.Latency; l.P50 < 500 || l.P50 > 508 || l.P99 < 990 || l.Max != 1000 || merged.CommittedRate != 100 || merged.IsHeld {
		t.Errorf("got p50 %g, p99 %g, max %g, rate %g, held %t", l.P50, l.P99, l.Max, merged.CommittedRate, merged.IsHeld)
	}
	if _, err := Merge(parts[:1]); err == nil || !strings.Contains(err.Error(), "1/2 is missing") {
		t.Errorf("merging one of two shards gave %v", err)
	}
}

func TestStealTimeExcludesGuestColumns(t *testing.T) {
	earlier := parseMachineTicks("cpu  10 0 10 10 0 0 0 5 3 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n")
	later := parseMachineTicks("cpu  60 0 30 36 0 0 0 9 43 0\ncpu0 2 2 2 2 2 2 2 2 2 2\n")
	if actual := later.getStealPercent(earlier); actual != 4 {
		t.Errorf("the steal time is %g%%, expected 4%%", actual)
	}
}

// A stall of 200 ms leaves over 50,000 reads unanswered at the retail peak.
func TestReadsAreSentUpToMaxInFlight(t *testing.T) {
	options := NewOptions()
	g := &generator{workload: newWorkload(&options)}
	g.recorderPool.New = func() any { return &recorder{Tally: newTally()} }
	admittedCount := 0
	for g.admitTask(0) {
		admittedCount++
	}
	if admittedCount != options.MaxInFlight {
		t.Errorf("%d reads were admitted, expected %d", admittedCount, options.MaxInFlight)
	}
}

func TestBacklogOfReadsIsNoHeldRate(t *testing.T) {
	for readCount, isHeld := range map[int]bool{50_000: true, 50_001: false} {
		result, shared := Result{Options: NewOptions(), Tally: newTally()}, &recorder{Tally: newTally()}
		g := &generator{workload: newWorkload(&result.Options)}
		g.recorderPool.New = func() any { return shared }
		for range readCount {
			g.admitTask(0)
		}
		shared.Latency.Histogram.Record(time.Millisecond)
		result.merge(&shared.Tally, time.Second)
		if result.summarize(); result.IsHeld != isHeld || result.Errors != 0 {
			t.Errorf("with %d unanswered reads, IsHeld is %t with %d errors, expected %t with none", readCount, result.IsHeld, result.Errors, isHeld)
		}
	}
}
