package client

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

func TestBatchHasLongestTimeoutOfItsItems(t *testing.T) {
	n := &node{client: &Client{config: Config{BatchSize: 10, BatchDelay: time.Hour}}}
	for _, timeout := range []time.Duration{time.Second, 2 * time.Second, time.Second} {
		item := new(call)
		item.exchange.Timeout = timeout
		n.addBatchItem(item)
	}
	n.batch.timer.Stop()
	if timeout := n.batch.open.exchange.Timeout; timeout != 2*time.Second {
		t.Fatalf("the batch's timeout is %v, expected 2s", timeout)
	}
}

func TestRefusedStreamMayHaveExecuted(t *testing.T) {
	var c call
	c.recordFailure(httpclient.Response{}, httpclient.ErrRefused)
	if !c.mayHaveExecuted {
		t.Fatal("mayHaveExecuted is false after REFUSED_STREAM")
	}
}
