package client

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/base/jsonscan"
)

const (
	maxBatchBytes = 1 << 20
	// A batch with a retry gets one more timeout per bytesPerTimeout, in case its size was the cause on a slow link.
	bytesPerTimeout = 64 << 10
	// prefetchDistance is a number of items.
	prefetchDistance = 3
)

var (
	batchPath          = []byte("/v1/checkouts/batch")
	batchPool          = sync.Pool{New: func() any { return new(batch) }}
	errItemCancelled   = errors.New("the context of a checkout in the batch has ended")
	errMalformedResult = errors.New("the batch response does not have one result per checkout")
)

// batch is one attempt of each of its items.
type batch struct {
	exchange httpclient.Exchange
	items    []*call
	replies  []httpclient.Response
	// doneChannels has each contextDone of the items that is not nil.
	doneChannels []<-chan struct{}
}

// batchContext ends with the context of any item. A node stores a decline only while its request is open, and could
// otherwise store one whose cause arose after the item's call.
type batchContext struct{ *batch }

// Err implements httpclient.Exchange.Context.
func (c batchContext) Err() error {
	for _, done := range c.doneChannels {
		select {
		case <-done:
			return errItemCancelled
		default:
		}
	}
	return nil
}

func takeBatch() *batch { return batchPool.Get().(*batch) } //nolint:errcheck // The pool holds one type.

func (b *batch) addItem(item *call) {
	separator := ","
	if len(b.items) == 0 {
		separator = `{"checkouts":[`
	}
	b.items = append(b.items, item)
	b.exchange.Body = append(append(b.exchange.Body, separator...), item.exchange.Body...)
	// A new item must not cut short the retries beside it, whose timeouts have grown.
	b.exchange.Timeout = max(b.exchange.Timeout, item.exchange.Timeout)
	b.exchange.IsTransfer = b.exchange.IsTransfer || item.exchange.IsTransfer
	if count := len(b.doneChannels); item.contextDone != nil && (count == 0 || b.doneChannels[count-1] != item.contextDone) {
		b.doneChannels = append(b.doneChannels, item.contextDone)
	}
}

func (b *batch) release() {
	clear(b.items)
	clear(b.replies)
	clear(b.doneChannels)
	b.items, b.doneChannels = b.items[:0], b.doneChannels[:0]
	b.exchange = httpclient.Exchange{Request: httpclient.Request{Body: b.exchange.Body[:0]}}
	batchPool.Put(b)
}

// batchQueue collects the checkouts for one node, whichever of its groups they belong to.
type batchQueue struct {
	mutex sync.Mutex
	// open is the batch that is filling, or nil.
	open  *batch
	timer *time.Timer
}

func (n *node) addBatchItem(item *call) {
	q, config := &n.batch, &n.client.config
	q.mutex.Lock()
	b := q.open
	if b == nil {
		b = takeBatch()
		q.open = b
		if q.timer == nil {
			q.timer = time.AfterFunc(config.BatchDelay, n.flushBatch)
		}
		q.timer.Reset(config.BatchDelay)
	}
	b.addItem(item)
	isFull := len(b.items) == n.client.getBatchLimit() || len(b.exchange.Body) >= maxBatchBytes
	if isFull {
		q.open = nil
	}
	q.mutex.Unlock()
	if isFull {
		n.sendBatch(b)
	}
}

func (n *node) flushBatch() {
	n.batch.mutex.Lock()
	b := n.batch.open
	n.batch.open = nil
	n.batch.mutex.Unlock()
	if b != nil {
		n.sendBatch(b)
	}
}

func (n *node) sendBatch(b *batch) {
	e := &b.exchange
	e.Request = httpclient.Request{Method: http.MethodPost, Path: batchPath, Cluster: b.items[0].exchange.Cluster, Body: append(e.Body, "]}"...)}
	e.Handler, e.Context, e.BatchSize, e.QueueDeadline = b, batchContext{b}, len(b.items), b.items[0].deadline
	if slices.ContainsFunc(b.items, func(item *call) bool { return item.attemptCount > 0 }) {
		e.Timeout *= time.Duration(1 + len(e.Body)/bytesPerTimeout)
	}
	n.send(n.host, e)
}

// HandleStall ends the attempt of all items if that of one should end.
func (b *batch) HandleStall(isSilent bool) error {
	for _, item := range b.items {
		item.exchange.StartedAt = b.exchange.StartedAt
		if err := item.HandleStall(isSilent); err != nil {
			return err
		}
	}
	return nil
}

// HandleResponse passes each item its result, or the failure of the whole request.
func (b *batch) HandleResponse(response httpclient.Response, err error) {
	defer b.release()
	if errors.Is(err, errItemCancelled) {
		b.resendWaitingItems(err)
		return
	}
	hasResults := err == nil && response.StatusCode == http.StatusOK
	if hasResults {
		b.replies = appendBatchReplies(b.replies[:0], response.Body)
	}
	for i, item := range b.items {
		cpucache.PrefetchFrom(b.items[min(i+prefetchDistance, len(b.items)-1)], httpclient.HandlerBytes)
		item.exchange.StartedAt = b.exchange.StartedAt
		switch {
		case hasResults && len(b.replies) == len(b.items):
			b.replies[i].ReceivedAt = response.ReceivedAt
			item.HandleResponse(b.replies[i], nil)
		case hasResults:
			item.HandleResponse(httpclient.Response{}, errMalformedResult)
		case err == nil && !isRetryable(response.StatusCode) && !item.isRouteStale(response) && item.mayHaveExecuted:
			// A refusal of the whole batch does not settle earlier attempts, which were in other batches.
			item.attemptCount++
			item.recordFailure(response, nil)
			item.fail(nil)
		default:
			item.HandleResponse(response, err)
		}
	}
}

// resendWaitingItems gives the items of each context a batch of their own. In shared batches, each further cancellation
// would restart them again (journal/decisions/client/batch-cancellation.md).
func (b *batch) resendWaitingItems(err error) {
	target, now, batchesByContext := b.items[0].node, httpclient.Now(), map[<-chan struct{}]*batch{}
	for _, item := range b.items {
		item.recordFailure(httpclient.Response{}, err)
		if cancellation := item.checkCancellation(); cancellation != nil || now > item.deadline {
			item.attemptCount++
			item.fail(cancellation)
			continue
		}
		if batchesByContext[item.contextDone] == nil {
			batchesByContext[item.contextDone] = takeBatch()
		}
		batchesByContext[item.contextDone].addItem(item)
	}
	for _, own := range batchesByContext {
		target.sendBatch(own)
	}
}

// appendBatchReplies stops at the first malformed result.
func appendBatchReplies(replies []httpclient.Response, body []byte) []httpclient.Response {
	document := jsonscan.New(body)
	for {
		member := document
		if !member.NextName() {
			return replies
		}
		if string(member.Name) == "results" {
			document = member
			break
		}
		if !document.Next() {
			return replies
		}
	}
	for results := document.Enter(); results.NextName(); {
		var reply httpclient.Response
		result := results.Enter()
		for result.Next() {
			switch string(result.Name) {
			case "status_code":
				reply.StatusCode = int(result.GetCount())
			case "replayed":
				reply.IsReplayed = string(result.Value) == "true"
			case "body":
				reply.Body = result.Value
			}
		}
		if !result.IsComplete() || reply.StatusCode < http.StatusOK {
			break
		}
		replies = append(replies, reply)
		results.Leave(&result)
	}
	return replies
}
