package statuspage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// The poll interval grows with the cluster, which bounds the serving node's work at 200 requests per second.
	minPollInterval     = time.Second
	pollIntervalPerNode = 5 * time.Millisecond
	// pollTimeout includes the node's readiness probe.
	pollTimeout = 2 * time.Second
	// maxRefreshWait is how long GetOverview waits for the polls that it started.
	maxRefreshWait = 300 * time.Millisecond
	maxPollCount   = 64
	maxReportSize  = 1 << 20
	// A report expires after this many poll intervals.
	maxReportAgeIntervals = 10
)

// Options configures a Collector.
type Options struct {
	Config      *config.Config
	Node        layout.NodeID
	AdminTokens []string
	// ListGenerations returns the highest known generation of each node, which Config may lack. It may be nil.
	ListGenerations func() []uint32
	// GetReport returns the local node's report.
	GetReport func() *Report
	// ReadStock returns the bounds of those SKUs that it can read. It may block.
	ReadStock func(skus []string) map[string]Stock
	// Previous is the Collector of the last configuration, or nil. Its reports are kept, since rates need two of them.
	Previous *Collector
}

// Collector caches all nodes' reports. Only GetOverview starts polls, so it is idle while no page is open, and its
// work does not depend on the number of viewers.
type Collector struct {
	options      Options
	pollInterval time.Duration
	getClient    func() (*http.Client, error)
	// Nodes whose last poll failed have their own semaphore, so that their timeouts do not delay the others.
	reachableSemaphore, unreachableSemaphore chan struct{}
	*cache
}

type cache struct {
	mutex sync.Mutex
	nodes []nodeState
	stock map[string]Stock
	// stockSKUs are the SKUs of the last stock refresh.
	stockSKUs      []string
	stockRefresh   refresh
	stockUpdatedAt time.Time
}

// refresh limits a background task to one run at a time and one start per interval.
type refresh struct {
	isRunning bool
	startedAt time.Time
}

func (r *refresh) tryStart(now time.Time, interval time.Duration) bool {
	if r.isRunning || now.Sub(r.startedAt) < interval {
		return false
	}
	r.isRunning, r.startedAt = true, now
	return true
}

type nodeState struct {
	refresh
	// reports are consecutive ones of one process, oldest first. There are none if err is set.
	reports   []*Report
	updatedAt time.Time
	err       error
	rates     rateHistory
}

// addReport keeps the fewest reports that span rateWindow.
func (n *nodeState) addReport(report *Report) {
	n.rates.addReport(report, n.err != nil)
	n.err = nil
	if latest := n.getLatest(); latest != nil && report.UptimeMilliseconds < latest.UptimeMilliseconds {
		n.reports = nil
	}
	n.reports = append(n.reports, report)
	for len(n.reports) > 2 && report.UptimeMilliseconds-n.reports[1].UptimeMilliseconds >= rateWindow.Milliseconds() {
		n.reports = slices.Delete(n.reports, 0, 1)
	}
}

// addFailure takes the time since the previous poll ended.
func (n *nodeState) addFailure(err error, duration time.Duration) {
	n.rates.addFailure(duration)
	n.reports, n.err = nil, err
}

// getLatest returns nil if there is no report.
func (n *nodeState) getLatest() *Report {
	if len(n.reports) == 0 {
		return nil
	}
	return n.reports[len(n.reports)-1]
}

// NewCollector returns an idle Collector.
func NewCollector(options Options) *Collector {
	nodeCount := len(options.Config.Nodes)
	reports := new(cache)
	if options.Previous != nil {
		reports = options.Previous.cache
	}
	reports.mutex.Lock()
	reports.nodes = append(reports.nodes, make([]nodeState, max(nodeCount-len(reports.nodes), 0))...) // A node keeps its index.
	reports.mutex.Unlock()
	options.Previous = nil // Otherwise each reload would retain all earlier ones.
	return &Collector{
		options: options, cache: reports,
		pollInterval:       max(minPollInterval, time.Duration(nodeCount)*pollIntervalPerNode),
		reachableSemaphore: make(chan struct{}, maxPollCount), unreachableSemaphore: make(chan struct{}, maxPollCount),
		getClient: sync.OnceValues(func() (*http.Client, error) {
			tlsConfig, err := options.Config.LoadAPIClientTLSForGenerations(options.ListGenerations)
			transport := &http.Transport{TLSClientConfig: tlsConfig, MaxConnsPerHost: 1, IdleConnTimeout: 20 * time.Second, TLSHandshakeTimeout: pollTimeout}
			return &http.Client{Transport: transport}, err
		}),
	}
}

// GetOverview refreshes what is due, waits briefly, and summarizes the cache.
func (c *Collector) GetOverview() *Overview {
	waitForRefresh(c.startPolls(time.Now()))
	c.mutex.Lock()
	overview := summarize(c.options.Config, c.options.Node, c.nodes[:len(c.options.Config.Nodes)])
	c.mutex.Unlock()
	waitForRefresh(c.startStockRefresh(overview.HotSKUs, time.Now()))
	c.attachStock(overview.HotSKUs, time.Now())
	return overview
}

func waitForRefresh(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(maxRefreshWait):
	}
}

// startPolls returns a channel that closes when the reachable nodes have answered.
func (c *Collector) startPolls(now time.Time) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var polls sync.WaitGroup
	for i := range c.options.Config.Nodes {
		node := &c.nodes[i]
		if now.Sub(node.updatedAt) > maxReportAgeIntervals*c.pollInterval {
			node.reports, node.rates = nil, rateHistory{}
		}
		switch {
		case c.options.Config.Nodes[i].IsRetired:
		case !node.tryStart(now, c.pollInterval):
		case node.err != nil:
			go c.pollNode(i, c.unreachableSemaphore)
		default:
			polls.Go(func() { c.pollNode(i, c.reachableSemaphore) })
		}
	}
	done := make(chan struct{})
	go func() { polls.Wait(); close(done) }()
	return done
}

func (c *Collector) pollNode(index int, semaphore chan struct{}) {
	var report *Report
	var err error
	if index == int(c.options.Node) {
		report = c.options.GetReport()
	} else {
		semaphore <- struct{}{}
		report, err = c.fetchReport(c.options.Config.Nodes[index])
		<-semaphore
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node := &c.nodes[index]
	if err != nil {
		node.addFailure(err, time.Since(node.updatedAt))
	} else {
		node.addReport(report)
	}
	node.updatedAt, node.isRunning = time.Now(), false
}

var errUnauthorized = errors.New("the node refused the admin token")

// fetchReport tries each token, because the node may not have loaded the new one of a rotation yet.
func (c *Collector) fetchReport(node config.Node) (*Report, error) {
	ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
	defer cancel()
	for _, token := range c.options.AdminTokens {
		if report, err := c.requestReport(ctx, node, token); !errors.Is(err, errUnauthorized) {
			return report, err
		}
	}
	return nil, errUnauthorized
}

func (c *Collector) requestReport(ctx context.Context, node config.Node, token string) (*Report, error) {
	client, err := c.getClient()
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.options.Config.GetAPIURL(node)+"/v1/stats", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("no response within %v", pollTimeout)
	} else if urlErr, isURLError := errors.AsType[*url.Error](err); isURLError {
		return nil, urlErr.Err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusOK:
		var report Report
		if err := json.UnmarshalRead(io.LimitReader(response.Body, maxReportSize), &report); err != nil {
			return nil, err
		}
		return &report, nil
	case http.StatusUnauthorized:
		return nil, errUnauthorized
	}
	return nil, fmt.Errorf("GET /v1/stats returned status %d", response.StatusCode)
}

// startStockRefresh reads in the background, since a read blocks while an inventory group has no quorum. It returns a
// channel that closes when nothing is left to wait for.
func (c *Collector) startStockRefresh(hotSKUs []HotSKU, now time.Time) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var skus []string
	interval := minPollInterval
	for _, hot := range hotSKUs {
		skus = append(skus, hot.SKU)
		if !slices.Contains(c.stockSKUs, hot.SKU) {
			interval = 0
		}
	}
	done := make(chan struct{})
	if len(skus) == 0 || !c.stockRefresh.tryStart(now, interval) {
		close(done)
		return done
	}
	c.stockSKUs = skus
	go func() {
		defer close(done)
		stock := c.options.ReadStock(skus)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.stock, c.stockUpdatedAt, c.stockRefresh.isRunning = stock, time.Now(), false
	}()
	return done
}

func (c *Collector) attachStock(hotSKUs []HotSKU, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.stockUpdatedAt) > maxReportAgeIntervals*c.pollInterval {
		return
	}
	for i := range hotSKUs {
		if stock, isKnown := c.stock[hotSKUs[i].SKU]; isKnown {
			hotSKUs[i].Stock = &stock
		}
	}
}
