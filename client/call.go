package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
	"heathmoor.example/checkoutdb/internal/base/retrybudget"
)

// maxFailoverCount is the number of a call's retries that can bypass the budget, because they replace a failed node
// and add no load. A zone has up to two members of a group.
const maxFailoverCount = 2

// electionTimeout is how long a call stays at a silent leader that its group has not replaced. Until then a follower would
// only forward it to the same node, and so double the backlog of a leader that has briefly stalled.
const electionTimeout = 240 * time.Millisecond

// formerLeaderTimeout is how long a patch stays at a former leader that answers nothing. It exceeds the 2 s for which a
// leader that hands over waits for its patches.
const formerLeaderTimeout = 3 * time.Second

var (
	errSilent        = errors.New("the node is silent")
	errLeaderChanged = fmt.Errorf("the leader changed: %w", httpclient.ErrTimeout)
)

type request struct {
	httpclient.Request
	// group has the row. It is nil for a request that any node serves equally well.
	group  *replicaGroup
	isBulk bool
	// wait is how long the server may hold the request, which extends its timeouts.
	wait time.Duration
	// startHedge, unless it is nil, is called while a PATCH stays at a silent node or a former leader. It must not block.
	startHedge func(n *node, isSilent bool)
}

// call is a request with its attempts. Every request of the API, single or in a batch, goes through one loop:
// startAttempt, HandleResponse, the group's retry budget, startAttempt. One goroutine at a time owns a call.
type call struct {
	client   *Client
	exchange httpclient.Exchange
	group    *replicaGroup
	// receiver gets the final answer or the error, once.
	receiver interface {
		receive(response httpclient.Response, err error)
	}
	isBulk, isBatchItem bool
	// isExplicitBatch marks an item of CheckoutBatch, which can send more than the link carries in one timeout.
	isExplicitBatch bool
	// contextDone is the Done channel of a batch item's context. It is nil if that cannot end.
	contextDone <-chan struct{}
	startHedge  func(n *node, isSilent bool)

	// deadline is the end of Config.RetryTimeout.
	deadline     time.Duration
	wait         time.Duration
	attemptCount int
	// hasWaited is set once the call has been in its group's budget.
	hasWaited bool
	// node has the current or last attempt. wasLeader is set if it led the group at that attempt's start.
	node      *node
	wasLeader bool
	// mayHaveExecuted is set once an attempt may have reached a server without a final answer.
	mayHaveExecuted bool
	// The last attempt got lastErr or, if that is nil, the other two. They are decoded only if the call fails.
	lastErr        error
	lastStatusCode int
	lastBody       []byte
}

// initialize prepares a new or finished call.
func (c *call) initialize(ctx context.Context, client *Client, r *request) {
	*c = call{
		client: client, group: cmp.Or(r.group, &client.unrouted), isBulk: r.isBulk, startHedge: r.startHedge,
		deadline: httpclient.Now() + client.config.RetryTimeout + r.wait, wait: r.wait, lastBody: c.lastBody[:0],
	}
	c.exchange.Request, c.exchange.Handler, c.exchange.Context = r.Request, c, ctx
	c.exchange.QueueDeadline = c.deadline
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		c.exchange.QueueDeadline = min(c.deadline, httpclient.Now()+time.Until(deadline))
	}
}

// getAttemptTimeout precedes the attempt at target, so c.node is that of the previous one.
func (c *call) getAttemptTimeout(target *node) time.Duration {
	shift := min(c.attemptCount/4, 3)
	switch {
	case c.isExplicitBatch:
		shift = min(c.attemptCount, 5) // HTTP/1.1 shows no progress.
	case target == c.node && c.exchange.Method == http.MethodGet && errors.Is(c.lastErr, httpclient.ErrTimeout):
		// A write's retry joins its transaction, but a read's starts again, and would time out again. More would delay a failover.
		shift = max(shift, 1)
	}
	return c.client.config.AttemptTimeout << shift
}

func (c *call) startAttempt(target *node) {
	if err := c.checkCancellation(); err != nil {
		c.fail(err)
		return
	}
	c.exchange.Timeout = c.getAttemptTimeout(target)
	c.node, c.wasLeader = target, target == c.group.leader.Load()
	// A shopper's checkout keeps its timeout while it can move to another node.
	c.exchange.IsTransfer = c.isBulk || c.isExplicitBatch || c.isBatchItem && c.attemptCount >= maxFailoverCount
	c.exchange.Cluster, c.exchange.Affinity = c.group.clusterHeader, c.group.affinity
	if target.isEndpoint {
		c.exchange.Cluster = c.client.config.ClusterID
	}
	switch {
	case c.isBatchItem:
		target.addBatchItem(c)
	case c.isBulk:
		c.exchange.Timeout = c.client.config.BulkAttemptTimeout + c.wait
		target.send(target.bulkHost, &c.exchange)
	default:
		target.send(target.host, &c.exchange)
	}
}

func (c *call) checkCancellation() error {
	if c.client.isClosed.Load() {
		return ErrClosed
	}
	return c.exchange.Context.Err()
}

// HandleStall ends an attempt before its timeout if another node is likely to answer sooner.
func (c *call) HandleStall(isSilent bool) error {
	if !isSilent && httpclient.Now()-c.exchange.StartedAt < c.wait {
		return nil
	}
	c.group.refreshes.request()
	isDeposed := c.wasLeader && c.node != c.group.leader.Load()
	silence := httpclient.Now() - max(c.exchange.StartedAt, time.Duration(c.node.answeredAt.Load()))
	isSilent = isSilent && (!c.wasLeader || isDeposed || silence >= electionTimeout)
	// HTTP/1.1 pings only a host with many exchanges, so a paused node with a few patches is never reported as silent.
	isSilent = isSilent || isDeposed && c.exchange.Method == http.MethodPatch && silence >= formerLeaderTimeout
	isSuspect := isSilent || isDeposed || c.node.getHealth() != healthy || c.isForwarderStalled()
	switch {
	case !isSuspect, c.attemptCount >= maxFailoverCount, httpclient.Now() > c.deadline:
		return nil
	case !isDeposed && c.group.selectFollower(c.node) == nil && selectNode(c.client.endpoints, c.node, healthy) == nil:
		return nil
	case c.exchange.Method == http.MethodPatch && (!isDeposed || !isSilent && c.startHedge != nil):
		if (isSilent || isDeposed) && c.startHedge != nil { // A leader that has handed over forwards the patch.
			c.startHedge(c.node, isSilent)
		}
		return nil // Only this attempt's response can tell whether it applied: a second one may get 412 either way.
	case isSilent:
		return errSilent
	case isDeposed:
		return errLeaderChanged
	}
	return httpclient.ErrTimeout
}

// isForwarderStalled reports whether the call waits at a node that answers nothing, while the group's leader does.
// A node that is cut off from its peers still acknowledges PING frames.
func (c *call) isForwarderStalled() bool {
	leader, startedAt := c.group.leader.Load(), int64(c.exchange.StartedAt)
	return leader != nil && !c.isBulk && c.node.answeredAt.Load() < startedAt+int64(httpclient.StallThreshold) &&
		leader.getLastUse(httpclient.Now()) > c.exchange.StartedAt+electionTimeout
}

// HandleResponse ends the call, or arranges its next attempt.
func (c *call) HandleResponse(response httpclient.Response, err error) {
	c.attemptCount++
	if c.isRouteStale(response) {
		c.retryAtEndpoint(response)
		return
	}
	isAnswer := err == nil && !isRetryable(response.StatusCode)
	if c.node.isEndpoint {
		c.checkEndpointConnection(response, err)
	}
	if isAnswer && (!c.mayHaveExecuted || settlesWrite(response.StatusCode, response.Body)) {
		c.node.recordAnswer(response.ReceivedAt)
		c.group.budget.RecordAnswer(c.attemptCount)
		c.receiver.receive(response, nil)
		return
	}
	c.recordFailure(response, err)
	if cancellation := c.checkCancellation(); isAnswer || cancellation != nil {
		c.fail(cancellation)
		return
	}
	isShed := response.StatusCode == http.StatusTooManyRequests || errors.Is(err, httpclient.ErrRefused)
	isDeposed := errors.Is(err, errLeaderChanged)
	if !isShed {
		c.node.recordFailure(c.exchange.StartedAt, err)
	} else if c.wasLeader && err == nil {
		c.node.recordAnswer(response.ReceivedAt)
	}
	c.group.refreshes.request()
	now := httpclient.Now()
	if now > c.deadline {
		c.fail(nil)
		return
	}
	if !isShed && c.attemptCount <= maxFailoverCount && (isDeposed || c.node.getHealth() != healthy) {
		if target := c.client.selectTarget(c.group, c.node, c.isBatchItem); target.getHealth() == healthy {
			c.startAttempt(target)
			return
		}
	}
	failure := retrybudget.Failure{AttemptCount: c.attemptCount, IsShed: isShed, HasWaited: c.hasWaited, Jitter: rand.Float64()}
	c.hasWaited = true
	client := c.client // Another goroutine may reuse c as soon as the budget has it.
	if !c.group.budget.Add(now, c, failure) {
		c.fail(ErrClosed)
		return
	}
	client.wakeMonitor()
}

// GetDeadline implements retrybudget.Call.
func (c *call) GetDeadline() time.Duration { return c.deadline }

// IsCancelled implements retrybudget.Call.
func (c *call) IsCancelled() bool { return c.checkCancellation() != nil }

// checkEndpointConnection replaces connections that stay open, but yield timeouts or 5xx responses, and none from a quorum. The failures of
// a group's member at its own address do not count, because a new connection would lead to the same node.
func (c *call) checkEndpointConnection(response httpclient.Response, err error) {
	host, schedule := c.node.host, &c.node.reconnections
	if c.isBulk {
		host, schedule = c.node.bulkHost, &c.node.bulkReconnections
	}
	switch {
	case err == nil && response.StatusCode < http.StatusInternalServerError:
		if provesQuorum(c.exchange.Path, response) {
			schedule.recordAnswer(response.ReceivedAt)
		}
	case err != nil && !errors.Is(err, httpclient.ErrTimeout), slices.Contains(c.group.listMembers(), c.node):
	case schedule.recordFailure(c.exchange.StartedAt+c.wait, httpclient.Now()):
		host.Reconnect()
	}
}

func (c *call) isRouteStale(response httpclient.Response) bool {
	return response.StatusCode == http.StatusMisdirectedRequest && !c.node.isEndpoint
}

// retryAtEndpoint discards the routes, because only the endpoints define the client's cluster. The call's remaining
// attempts go to them, so this happens once.
func (c *call) retryAtEndpoint(response httpclient.Response) {
	if table := c.client.routes.Load(); table != nil && table.byName[c.group.name] == c.group {
		c.client.routes.CompareAndSwap(table, nil)
	}
	c.node.trackName() // The next cluster may have the same names.
	c.recordFailure(response, nil)
	if httpclient.Now() > c.deadline {
		c.fail(nil)
		return
	}
	c.group = &c.client.unrouted
	c.startAttempt(c.client.selectEndpoint(nil))
}

func (c *call) recordFailure(response httpclient.Response, err error) {
	c.lastErr, c.lastStatusCode, c.lastBody = err, response.StatusCode, append(c.lastBody[:0], response.Body...)
	// This includes 429: a node resends internally, and the copy that is shed can follow one that commits.
	// HAProxy sends REFUSED_STREAM also for a request that it has forwarded.
	c.mayHaveExecuted = c.mayHaveExecuted || !errors.Is(err, httpclient.ErrNotSent) || errors.Is(err, httpclient.ErrRefused)
}

// fail ends the call with its last attempt's error, and with cancellation if that is not nil. Every write is then
// unknown, even one that was never sent: an earlier call with the same key may have committed.
func (c *call) fail(cancellation error) {
	err := cancellation
	if c.attemptCount > 0 {
		if c.lastErr != nil {
			err = fmt.Errorf("%s: %w", c.node.url, c.lastErr)
		} else {
			err = decodeProblem(c.lastStatusCode, false, c.lastBody)
		}
		if cancellation != nil && !errors.Is(err, cancellation) {
			err = fmt.Errorf("%w; last attempt: %w", cancellation, err)
		}
	}
	c.receiver.receive(httpclient.Response{}, wrapFailure(c.exchange.Method, err))
}

func wrapFailure(method string, cause error) error {
	if method == http.MethodGet {
		return cause
	}
	return &UnknownOutcomeError{Cause: cause}
}

// future passes a response to a waiting goroutine, which decodes it without delaying the connection's reader.
type future struct {
	done     chan struct{}
	response httpclient.Response
	err      error
}

func newFuture() future { return future{done: make(chan struct{}, 1)} }

func (f *future) receive(response httpclient.Response, err error) {
	response.Body = append(f.response.Body[:0], response.Body...)
	f.response, f.err = response, err
	f.done <- struct{}{}
}

// blockingCall is a call whose caller waits for it.
type blockingCall struct {
	call
	future
}

var blockingCallPool = sync.Pool{New: func() any { return &blockingCall{future: newFuture()} }}

// release lets a later call reuse b and its response's body. It is optional.
func (b *blockingCall) release() {
	if !b.isBulk {
		blockingCallPool.Put(b)
	}
}

// perform sends r until it has a final answer. An answer other than a success is an error.
func (c *Client) perform(ctx context.Context, r *request) (*blockingCall, error) {
	b := blockingCallPool.Get().(*blockingCall) //nolint:errcheck // The pool holds one type.
	b.initialize(ctx, c, r)
	b.receiver = &b.future
	b.startAttempt(c.selectTarget(b.group, nil, false))
	select {
	case <-b.done:
	case <-ctx.Done():
		return nil, wrapFailure(r.Method, ctx.Err())
	}
	if b.err != nil {
		return nil, b.err
	}
	if b.response.StatusCode >= http.StatusMultipleChoices {
		return nil, decodeProblem(b.response.StatusCode, b.response.IsReplayed, b.response.Body)
	}
	return b, nil
}
