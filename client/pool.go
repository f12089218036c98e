package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// A dial costs several requests' CPU. Without these limits a burst causes dials, which delay responses
// and so cause more dials (journal/load-generator.md).
const (
	maxConcurrentDials = 8
	// In a large cluster, all clients' dials would overload a node that has just stalled. A silent one gets one dial
	// per silentDialInterval.
	silentDialInterval = 200 * time.Millisecond
	evictionInterval   = 10 * time.Millisecond
)

var errNoConnection = errors.New("timeout while waiting for a connection")

// connectionPool is one node's connections. It is not fasthttp's, which has neither cancellation
// nor a limit shared between hosts.
type connectionPool struct {
	mutex sync.Mutex
	idle  []*connection
	// waiters take, in order, whichever connection is first released or dialed.
	waiters []chan dialResult
	// openCount includes dialCount.
	openCount, dialCount   int
	lastEviction, lastDial time.Time
}

type dialResult struct {
	conn *connection
	err  error
}

func (n *node) acquireConnection(ctx context.Context, deadline time.Time) (*connection, error) {
	p := &n.pool
	p.mutex.Lock()
	if conn := p.popIdle(); conn != nil {
		p.mutex.Unlock()
		return conn, nil
	}
	waiter := make(chan dialResult, 1)
	p.waiters = append(p.waiters, waiter)
	n.startDial()
	p.mutex.Unlock()

	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	err := errNoConnection
	select {
	case result := <-waiter:
		return result.conn, result.err
	case <-timer.C:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	p.mutex.Lock()
	index := slices.Index(p.waiters, waiter)
	if index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
	}
	p.mutex.Unlock()
	if index < 0 {
		if result := <-waiter; result.conn != nil {
			n.releaseConnection(result.conn)
		}
	}
	return nil, err
}

func (p *connectionPool) popIdle() *connection {
	last := len(p.idle) - 1
	if last < 0 {
		return nil
	}
	conn := p.idle[last]
	p.idle[last], p.idle = nil, p.idle[:last]
	return conn
}

// startDial opens a connection if a waiter needs one and the limits allow it. The caller holds the pool's mutex.
func (n *node) startDial() {
	p, c := &n.pool, n.client
	if p.dialCount >= min(len(p.waiters), maxConcurrentDials) {
		return
	}
	if c.isScaledOut() && p.openCount > 0 && time.Since(p.lastDial) < silentDialInterval && n.isSilent() {
		return
	}
	p.lastDial = time.Now()
	mustEvict := c.connectionCount.Load() >= int64(c.config.MaxConnections)
	if mustEvict {
		if p.openCount > 0 && time.Since(p.lastEviction) < evictionInterval {
			return
		}
		p.lastEviction = time.Now()
	}
	p.openCount++
	p.dialCount++
	c.connectionCount.Add(1)
	go func() {
		if mustEvict {
			c.evictIdleConnections()
		}
		conn, err := n.dial(c.lifetime, time.Now().Add(2*c.config.AttemptTimeout))
		n.finishDial(conn, err)
	}()
}

func (n *node) finishDial(conn *connection, err error) {
	if err == nil {
		n.releaseConnection(conn)
	}
	p := &n.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialCount--
	if err != nil {
		p.openCount--
		n.client.connectionCount.Add(-1)
		for _, waiter := range p.waiters {
			waiter <- dialResult{err: err}
		}
		p.waiters = nil
	}
	n.startDial()
}

// evictIdleConnections closes idle connections of any node until the total is within the limit.
func (c *Client) evictIdleConnections() {
	for _, n := range c.listNodes() {
		for hasIdle := true; hasIdle && c.connectionCount.Load() > int64(c.config.MaxConnections); {
			hasIdle = n.closeIdleConnection()
		}
	}
}

func (n *node) releaseConnection(conn *connection) {
	p := &n.pool
	p.mutex.Lock()
	if len(p.waiters) > 0 {
		waiter := p.waiters[0]
		p.waiters = p.waiters[1:]
		p.mutex.Unlock()
		waiter <- dialResult{conn: conn}
		return
	}
	p.idle = append(p.idle, conn)
	p.mutex.Unlock()
	if n.client.lifetime.Err() != nil {
		n.closeIdleConnections()
	}
}

func (n *node) closeConnection(conn *connection) {
	conn.closeSocket()
	n.client.connectionCount.Add(-1)
	n.pool.mutex.Lock()
	defer n.pool.mutex.Unlock()
	n.pool.openCount--
	n.startDial()
}

// closeIdleConnection returns false if there was none.
func (n *node) closeIdleConnection() bool {
	n.pool.mutex.Lock()
	conn := n.pool.popIdle()
	n.pool.mutex.Unlock()
	if conn != nil {
		n.closeConnection(conn)
	}
	return conn != nil
}

func (n *node) closeIdleConnections() {
	for hasIdle := true; hasIdle; {
		hasIdle = n.closeIdleConnection()
	}
}
