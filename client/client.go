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
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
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
	// TLS verifies https endpoints; nil uses the system's roots.
	TLS *tls.Config
	// AttemptTimeout limits one attempt of a checkout, another keyed write or a point read. Default 500 ms.
	// It doubles after every fourth attempt, up to 8 times its value, so that a slow link still makes progress.
	AttemptTimeout time.Duration
	// BulkAttemptTimeout limits one attempt of a list page, a bulk creation or PatchSKU. Default 10 s.
	BulkAttemptTimeout time.Duration
	// RetryTimeout is the time from a call's start after which an attempt that fails is not retried. Default 30 s.
	RetryTimeout time.Duration
	// BatchSize, if above 1, combines up to that many concurrent checkouts into one request to their leader.
	BatchSize int
	// BatchDelay is how long a batch that is not full waits for more checkouts. Default 1 ms.
	BatchDelay time.Duration
	// MaxConnections limits requests in progress, and approximately connections, to all nodes together. Default 4,096.
	MaxConnections int
}

// Client is safe for concurrent use. Create one per process and cluster.
type Client struct {
	config    Config
	createdAt time.Time
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	endpoints   []*node
	nodesMutex  sync.Mutex
	nodes       map[string]*node
	// permits has one element for each request in progress.
	permits         chan struct{}
	routes          atomic.Pointer[routeTable]
	_               cpu.CacheLinePad
	connectionCount atomic.Int64
	workers         workerPool
	skuReads        skuReads
	// unroutedBudget applies until there are routes.
	unroutedBudget retryBudget
}

// New returns a Client. It connects on demand.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, 500*time.Millisecond)
	config.BulkAttemptTimeout = cmp.Or(config.BulkAttemptTimeout, 10*time.Second)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, 30*time.Second)
	config.BatchDelay = cmp.Or(config.BatchDelay, time.Millisecond)
	config.MaxConnections = cmp.Or(config.MaxConnections, 4096)
	c := &Client{config: config, createdAt: time.Now(), nodes: map[string]*node{}, permits: make(chan struct{}, config.MaxConnections)}
	c.skuReads.byName = map[string]*skuQueue{}
	for _, endpoint := range config.Endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("endpoint %q is not of the form http://HOST:PORT or https://HOST:PORT", endpoint)
		}
		port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
		c.endpoints = append(c.endpoints, c.getNode(parsed.Scheme, net.JoinHostPort(parsed.Hostname(), port)))
	}
	c.lifetime, c.endLifetime = context.WithCancelCause(context.Background())
	if c.isBatching() {
		go c.maintainRoutes()
	}
	return c, nil
}

func (config *Config) validate() error {
	switch {
	case len(config.Endpoints) == 0:
		return errors.New("Config.Endpoints is empty")
	case !isPrintableASCII(config.Token):
		return errors.New("Config.Token contains a character that is not printable ASCII, such as a trailing newline")
	case config.BatchSize < 0 || config.BatchSize > MaxBatchSize:
		return fmt.Errorf("Config.BatchSize is %d, expected 0 to %d", config.BatchSize, MaxBatchSize)
	case config.MaxConnections < 0:
		return fmt.Errorf("Config.MaxConnections is %d, expected at least 0", config.MaxConnections)
	case min(config.AttemptTimeout, config.BulkAttemptTimeout, config.RetryTimeout, config.BatchDelay) < 0:
		return errors.New("a timeout or BatchDelay in Config is negative")
	}
	return nil
}

// Close releases connections and background goroutines. Calls in progress end after their current attempt.
func (c *Client) Close() {
	c.endLifetime(ErrClosed)
	c.workers.close()
	for _, n := range c.listNodes() {
		n.closeIdleConnections()
	}
}

func (c *Client) getAge() time.Duration { return time.Since(c.createdAt) }

func (c *Client) isBatching() bool { return c.config.BatchSize > 1 }

func (c *Client) getNode(scheme, address string) *node {
	c.nodesMutex.Lock()
	defer c.nodesMutex.Unlock()
	baseURL := scheme + "://" + address
	if c.nodes[baseURL] == nil {
		headers := " HTTP/1.1\r\nHost: " + address + "\r\nAuthorization: Bearer " + c.config.Token + "\r\n"
		c.nodes[baseURL] = &node{client: c, url: baseURL, scheme: scheme, address: address, headers: headers}
	}
	return c.nodes[baseURL]
}

func (c *Client) listNodes() []*node {
	c.nodesMutex.Lock()
	defer c.nodesMutex.Unlock()
	nodes := make([]*node, 0, len(c.nodes))
	for _, n := range c.nodes {
		nodes = append(nodes, n)
	}
	return nodes
}
