// Package client is the Go client of checkoutdb.
//
// A write ends in one of four ways: success, a *DeclineError (stored and final), an *APIError (refused, nothing
// stored) or ErrOutcomeUnknown. The client retries on other nodes with the same idempotency key until it has
// one of the first three, the context ends, or Config.RetryTimeout passes.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

// The server's limits on the size of a request.
const (
	MaxBatchSize = 1000
	MaxBulkRows  = 10_000
	MaxPageSize  = 10_000
	maxBodyBytes = 64 << 10
)

// Config configures a Client. Only Endpoints and Token are required.
type Config struct {
	// Endpoints are base URLs of any nodes, such as "https://order-1.example:7200".
	Endpoints []string
	Token     string
	// ClusterID, if set, is the cluster_id in cluster.toml. An endpoint of another cluster then refuses every call.
	ClusterID string
	// TLS verifies https endpoints; nil uses the system's roots.
	TLS *tls.Config
	// AttemptTimeout limits one attempt of a checkout, another keyed write or a point read. Default 500 ms.
	// It doubles after every fourth attempt, up to 8 times its value, so that a slow link still makes progress.
	// A read that has timed out at a node gets at least twice its value there.
	AttemptTimeout time.Duration
	// BulkAttemptTimeout limits one attempt of a list page, a bulk creation or PatchSKU. Default 10 s.
	BulkAttemptTimeout time.Duration
	// RetryTimeout is the time from a call's start after which an attempt that fails is not retried. Default 30 s.
	RetryTimeout time.Duration
	// BatchSize, if above 1, combines up to that many concurrent checkouts into one request to their leader.
	BatchSize int
	// BatchDelay is how long a batch that is not full waits for more checkouts. Default 1 ms.
	BatchDelay time.Duration
	// MaxConnections limits the connections to all nodes together, and so the requests in progress over HTTP/1.1.
	// Below four per node, a node's first connections can exceed it. Default 4,096.
	MaxConnections int
	// DisableRouting sends each request to a random one of Endpoints, not to the leader of the group that has its row.
	DisableRouting bool
	// DisableHTTP2 uses HTTP/1.1 even with a server that offers HTTP/2, at several times the CPU cost (journal/decisions/client/go-client.md).
	DisableHTTP2 bool
}

// Client is safe for concurrent use. Create one per process and cluster.
type Client struct {
	config    Config
	pool      *httpclient.Pool
	endpoints []*node
	// routes is nil until a node has reported them.
	routes                  atomic.Pointer[routeTable]
	isClosed, isMonitorIdle atomic.Bool
	monitorWakeups          chan struct{}
	// unrouted has no members. It has the calls that go to any endpoint.
	unrouted   replicaGroup
	closeScans closeScans

	// mutex guards the fields below. The slices only grow.
	mutex            sync.Mutex
	nodes            []*node
	nodesByURL       map[string]*node
	groups           []*replicaGroup
	groupsByIdentity map[groupIdentity]*replicaGroup
}

// New returns a Client. It connects on demand.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, 500*time.Millisecond)
	config.BulkAttemptTimeout = cmp.Or(config.BulkAttemptTimeout, 10*time.Second)
	config.RetryTimeout = min(cmp.Or(config.RetryTimeout, 30*time.Second), math.MaxInt64/2) // A deadline must not overflow.
	config.BatchDelay = cmp.Or(config.BatchDelay, time.Millisecond)
	config.MaxConnections = cmp.Or(config.MaxConnections, 4096)
	c := &Client{
		config: config, monitorWakeups: make(chan struct{}, 1),
		nodesByURL: map[string]*node{}, groupsByIdentity: map[groupIdentity]*replicaGroup{},
	}
	c.groups = []*replicaGroup{&c.unrouted}
	c.pool = &httpclient.Pool{
		Authorization: strings.TrimSpace("Bearer " + config.Token), TLS: refuseRetiredKeys(config.TLS), DisableHTTP2: config.DisableHTTP2,
		DialTimeout: max(2*config.AttemptTimeout, time.Second), MaxConnections: config.MaxConnections,
	}
	for _, endpoint := range config.Endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("endpoint %q is not of the form http://HOST:PORT or https://HOST:PORT", endpoint)
		}
		port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
		n := c.getNode(parsed.Scheme, net.JoinHostPort(parsed.Hostname(), port), healthy)
		n.isEndpoint, c.endpoints = true, append(c.endpoints, n)
		n.trackName()
	}
	go c.runMonitor()
	return c, nil
}

func (config *Config) validate() error {
	switch {
	case len(config.Endpoints) == 0:
		return errors.New("Config.Endpoints is empty")
	case !isPrintableASCII(config.Token):
		return errors.New("Config.Token contains a character that is not printable ASCII, such as a trailing newline")
	case !isPrintableASCII(config.ClusterID):
		return errors.New("Config.ClusterID contains a character that is not printable ASCII")
	case config.BatchSize < 0 || config.BatchSize > MaxBatchSize:
		return fmt.Errorf("Config.BatchSize is %d, expected 0 to %d", config.BatchSize, MaxBatchSize)
	case config.MaxConnections < 0:
		return fmt.Errorf("Config.MaxConnections is %d, expected at least 0", config.MaxConnections)
	case min(config.AttemptTimeout, config.BulkAttemptTimeout, config.RetryTimeout, config.BatchDelay) < 0:
		return errors.New("a timeout or BatchDelay in Config is negative")
	}
	return nil
}

// Connect loads the routes, and connects to the endpoints and leaders, so that the first calls do not wait for that.
// It is optional. A node that cannot be reached is no error.
func (c *Client) Connect(ctx context.Context) error {
	if !c.config.DisableRouting {
		if _, err := c.GetRouting(ctx); err != nil {
			return err
		}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.probeTargets(ctx)
	}()
	select {
	case <-done:
	case <-ctx.Done(): // The probes in progress end with their own timeout.
	}
	return ctx.Err()
}

func (c *Client) probeTargets(ctx context.Context) {
	const maxConcurrentDials = 32
	targets := map[*node]bool{}
	for _, group := range c.listGroups() {
		targets[group.leader.Load()] = true
	}
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentDials)
	for _, n := range c.listNodes() {
		if ctx.Err() == nil && (targets[n] || slices.Contains(c.endpoints, n)) {
			probes.Go(func() error {
				n.probe(healthPath)
				return nil
			})
		}
	}
	_ = probes.Wait() // A probe returns no error.
}

// Close releases connections and background goroutines. Calls in progress end after their current attempt.
func (c *Client) Close() {
	c.isClosed.Store(true)
	c.wakeMonitor()
}

func (c *Client) isBatching() bool { return c.config.BatchSize > 1 }

func (c *Client) getBatchLimit() int {
	if c.isBatching() {
		return c.config.BatchSize
	}
	return MaxBatchSize
}

// getNode creates the node if it is new. The caller holds the mutex.
func (c *Client) getNode(scheme, address string, initialHealth health) *node {
	baseURL := scheme + "://" + address
	if c.nodesByURL[baseURL] == nil {
		n := &node{client: c, url: baseURL, scheme: scheme, address: address}
		n.host, n.bulkHost = c.pool.NewHost(scheme, address), c.pool.NewHost(scheme, address)
		n.host.EnablePings(healthPath)
		n.setHealth(initialHealth)
		c.nodes, c.nodesByURL[baseURL] = append(c.nodes, n), n
	}
	return c.nodesByURL[baseURL]
}

func (c *Client) findNode(baseURL string) *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodesByURL[baseURL]
}

func (c *Client) listNodes() []*node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes
}

func (c *Client) listGroups() []*replicaGroup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.groups
}
