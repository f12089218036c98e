// Package bench is an open-loop load generator that checks every answer.
package bench

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"heathmoor.example/checkoutdb/client"
)

// Dataset describes the SKUs and accounts under a prefix. Runs that share a prefix must agree on it.
type Dataset struct {
	Prefix       string `group:"Data" json:"prefix" help:"Prefix of the SKUs and accounts. Default: a new random one."`
	SKUs         int    `group:"Data" json:"skus" name:"skus" default:"120000" help:"Number of SKUs."`
	Accounts     int    `group:"Data" json:"accounts" default:"1000000" help:"Number of funded accounts. 1% more are created without funds."`
	SelloutSKUs  int    `group:"Data" json:"sellout_skus" placeholder:"N" name:"sellout-skus" help:"This many of the most popular SKUs have limited stock."`
	SelloutStock int64  `group:"Data" json:"sellout_stock" default:"1000" help:"Initial stock of each of those SKUs."`
	Sale         bool   `group:"Data" json:"sale" help:"Create SKUs that only a timed sale offers. It lasts a year from the load."`
}

// Options configures a run. The tags define the command's flags and the defaults, which are the standard workload.
type Options struct {
	Rate        float64       `group:"Load" json:"rate" default:"15000" help:"New checkouts per second, over all shards."`
	Duration    time.Duration `group:"Load" json:"duration_ns" default:"10s" help:"Length of the measurement."`
	Warmup      time.Duration `group:"Load" json:"warmup_ns" help:"Load before the measurement, checked but not timed."`
	RampUp      bool          `group:"Load" json:"ramp_up" help:"Raise the rate linearly from zero during the warm-up, so that connections open gradually."`
	Batch       int           `group:"Load" json:"batch" placeholder:"N" help:"Batch up to this many checkouts per leader. Default: one per request."`
	BatchDelay  time.Duration `group:"Load" json:"batch_delay_ns" default:"1ms" help:"Longest wait for a batch to fill."`
	HTTP1       bool          `group:"Load" json:"http1" name:"http1" help:"Use HTTP/1.1 instead of HTTP/2."`
	RandomNodes bool          `group:"Load" json:"random_nodes" help:"Send each request to a random node instead of its leader."`
	Timeout     time.Duration `group:"Load" json:"timeout_ns" default:"30s" help:"Time after which a request is no longer retried."`
	Connections int           `group:"Load" json:"connections" default:"12000" help:"Most connections to all nodes together."`
	MaxInFlight int           `group:"Load" json:"max_in_flight" default:"500000" help:"Most unanswered checkouts, and separately reads and refunds. Further ones are not sent, and count as errors."`

	Dataset  `embed:""`
	SkipLoad bool `group:"Data" json:"skip_load" help:"Reuse the rows that an earlier run loaded under --prefix, with the same Data flags."`

	Skew            float64       `group:"Traffic" json:"skew" default:"1" help:"Zipf exponent of SKU popularity; 0 is uniform."`
	HotSKUShare     float64       `group:"Traffic" json:"hot_sku_share" name:"hot-sku-share" default:"0.2" help:"Share of carts that contain the hot SKU."`
	HotSetPeriod    time.Duration `group:"Traffic" json:"hot_set_period_ns" help:"Move the popular SKUs to other rows this often. Default: never."`
	HotAccounts     int           `group:"Traffic" json:"hot_accounts" default:"4" help:"Number of hot accounts."`
	HotAccountShare float64       `group:"Traffic" json:"hot_account_share" placeholder:"SHARE" help:"Share of checkouts by the hot accounts."`
	Unfunded        float64       `group:"Traffic" json:"unfunded" placeholder:"SHARE" help:"Share of checkouts by accounts without funds."`
	Cards           float64       `group:"Traffic" json:"cards" placeholder:"SHARE" help:"Share of checkouts by first-time shoppers, who have no account and pay by card."`
	CartLines       int           `group:"Traffic" json:"cart_lines" placeholder:"N" help:"Lines per cart, 1 to 100. Default: 1, 2 or 3 (70%, 20%, 10%)."`
	Duplicates      float64       `group:"Traffic" json:"duplicates" default:"0.01" help:"Share of checkouts also sent to a second node at once."`
	Replays         float64       `group:"Traffic" json:"replays" placeholder:"N" help:"Retries of earlier, answered checkouts, per new checkout."`
	Refunds         float64       `group:"Traffic" json:"refunds" placeholder:"SHARE" help:"Share of orders that are refunded, half of them with restock."`
	PartialRefunds  float64       `group:"Traffic" json:"partial_refunds" placeholder:"SHARE" help:"Share of the refunds that return half the money first, and then the remainder. The latency covers both requests."`
	Holds           float64       `group:"Traffic" json:"holds" placeholder:"SHARE" help:"Share of carts that are held first. The latency covers the hold and its checkout."`
	AbandonedHolds  float64       `group:"Traffic" json:"abandoned_holds" placeholder:"SHARE" help:"Share of the holds that get no checkout, and expire."`
	HoldTTL         time.Duration `group:"Traffic" json:"hold_ttl_ns" name:"hold-ttl" default:"10m" help:"Lifetime of a hold, in whole seconds."`
	ExpireTogether  bool          `group:"Traffic" json:"expire_together" help:"Shorten later holds, so that all expire in the second after --hold-ttl from the start."`
	Reads           float64       `group:"Traffic" json:"reads" default:"0.1" help:"Reads per checkout."`
	ReadKinds       []string      `group:"Traffic" json:"read_kinds" default:"sku,account,order,charge,outcome" help:"Any of sku, hot-sku, availability, account, order, charge, outcome, orders, charges."`

	Shard    Shard     `group:"Several machines" json:"shard" placeholder:"I/N" help:"Load and send part I of N, counted from 0. The audit is left to bench-merge."`
	Affinity bool      `group:"Several machines" json:"affinity" help:"Draw this shard's customers from its share of the slots, as behind a load balancer that routes by customer."`
	StartAt  time.Time `group:"Several machines" json:"start_at,omitzero" placeholder:"TIME" help:"Start the load at this RFC 3339 time."`

	MaxP99       time.Duration `group:"Report" json:"max_p99_ns" name:"max-p99" default:"50ms" help:"Highest p99 at which the rate counts as held."`
	Interval     time.Duration `group:"Report" json:"interval_ns" default:"1s" help:"Resolution of the timeline."`
	NodeTimeline bool          `group:"Report" json:"node_timeline" help:"Also record a timeline for each node, of the checkouts first sent to it."`
	TraceFile    string        `group:"Report" json:"-" placeholder:"FILE" help:"Write the client's side of a trace, for trace-report."`
	SkipAudit    bool          `group:"Report" json:"skip_audit" help:"Do not audit after the run."`

	// TuneRuntime adjusts the whole process's scheduler and garbage collector to the rate while the load runs.
	TuneRuntime bool `kong:"-" json:"-"`
	// ReservedCheckouts is the number of unanswered checkouts whose memory is touched before the start. On a virtual machine,
	// a first touch can take longer than the generator has for a checkout.
	ReservedCheckouts int `kong:"-" json:"-"`
	// Progress, if set, receives a line per second.
	Progress io.Writer `kong:"-" json:"-"`
	// OnStart, if set, is called on its own goroutine at time zero of the timeline, after the data is loaded.
	OnStart func(startedAt time.Time) `kong:"-" json:"-"`
	// OnReply, if set, is called concurrently for every checkout request. It must not block or keep the pointers.
	OnReply func(request *client.CheckoutRequest, reply *client.Reply, scheduledAt time.Time, latency time.Duration) `kong:"-" json:"-"`
	// Stop, if set to true during the run, ends the schedule. The requests in flight still finish.
	Stop *atomic.Bool `kong:"-" json:"-"`
	// SkipResolution leaves unanswered keys unknown instead of cancelling them, so the audit checks only bounds.
	SkipResolution bool `kong:"-" json:"-"`
}

// NewOptions returns the standard workload.
func NewOptions() Options {
	var options Options
	if err := kong.ApplyDefaults(&options); err != nil {
		panic(err)
	}
	return options
}

// Shard is one generator's part of a run. The zero value is the whole run.
type Shard struct{ Index, Count int }

// UnmarshalText parses I/N.
func (s *Shard) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &s.Index, &s.Count)
	if err != nil || s.Index < 0 || s.Index >= s.Count {
		return fmt.Errorf("shard %q is not I/N with 0 <= I < N", text)
	}
	return nil
}

// MarshalText is the inverse of UnmarshalText.
func (s Shard) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d/%d", s.Index, s.getCount()), nil
}

func (s Shard) getCount() int { return max(s.Count, 1) }

var (
	prefixPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{0,64}$`)
	readKinds     = []string{"sku", "hot-sku", "availability", "account", "order", "charge", "outcome", "orders", "charges"}
)

func (o *Options) check() error {
	var problems []error
	checkRange := func(flag string, value, minimum, maximum float64) {
		if !(value >= minimum && value <= maximum) {
			problems = append(problems, fmt.Errorf("--%s is %.10g, expected %.10g to %.10g", flag, value, minimum, maximum))
		}
	}
	checkDuration := func(flag string, value, minimum time.Duration) {
		if value < minimum {
			problems = append(problems, fmt.Errorf("--%s is %v, expected at least %v", flag, value, minimum))
		}
	}
	checkRange("rate", o.Rate, 1, 1e8)
	checkRange("batch", float64(o.Batch), 0, 1000)
	checkRange("connections", float64(o.Connections), 4, 1e6)
	checkRange("max-in-flight", float64(o.MaxInFlight), 1, 1e8)
	checkRange("skus", float64(o.SKUs), 2, 1e8)
	checkRange("accounts", float64(o.Accounts), 1, 2e9)
	checkRange("sellout-skus", float64(o.SelloutSKUs), 0, float64(o.SKUs))
	checkRange("sellout-stock", float64(o.SelloutStock), 0, initialStock)
	checkRange("skew", o.Skew, 0, 10)
	checkRange("hot-sku-share", o.HotSKUShare, 0, 1)
	checkRange("hot-accounts", float64(o.HotAccounts), 1, 2e9)
	checkRange("hot-account-share", o.HotAccountShare, 0, 1)
	checkRange("unfunded", o.Unfunded, 0, 1)
	checkRange("cards", o.Cards, 0, 1)
	checkRange("cart-lines", float64(o.CartLines), 0, 100)
	checkRange("duplicates", o.Duplicates, 0, 1)
	checkRange("replays", o.Replays, 0, 1000)
	checkRange("refunds", o.Refunds, 0, 1)
	checkRange("partial-refunds", o.PartialRefunds, 0, 1)
	checkRange("holds", o.Holds, 0, 1)
	checkRange("abandoned-holds", o.AbandonedHolds, 0, 1)
	checkRange("reads", o.Reads, 0, 1000)
	checkDuration("duration", o.Duration, 0)
	checkDuration("warmup", o.Warmup, 0)
	checkDuration("timeout", o.Timeout, time.Millisecond)
	checkDuration("hot-set-period", o.HotSetPeriod, 0)
	checkDuration("interval", o.Interval, 10*time.Millisecond)
	if len(o.ReadKinds) == 0 || slices.ContainsFunc(o.ReadKinds, func(kind string) bool { return !slices.Contains(readKinds, kind) }) {
		problems = append(problems, fmt.Errorf("--read-kinds is %q, expected some of %s", o.ReadKinds, strings.Join(readKinds, ", ")))
	}
	if o.HoldTTL < time.Second || o.HoldTTL > 24*time.Hour || o.HoldTTL%time.Second != 0 {
		problems = append(problems, fmt.Errorf("--hold-ttl is %v, expected whole seconds from 1s to 24h", o.HoldTTL))
	}
	switch {
	case !prefixPattern.MatchString(o.Prefix):
		problems = append(problems, fmt.Errorf("--prefix is %q, expected at most 64 letters, digits, hyphens or underscores", o.Prefix))
	case o.Prefix == "" && (o.SkipLoad || o.Shard.Count > 1):
		problems = append(problems, errors.New("--skip-load and --shard need --prefix"))
	case o.Shard.Count > 1 && o.StartAt.IsZero() && o.Duration > 0:
		problems = append(problems, errors.New("--shard needs --start-at, so that all parts are loaded and start together"))
	}
	return errors.Join(problems...)
}
