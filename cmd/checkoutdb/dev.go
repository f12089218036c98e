package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const (
	progressInterval = 10 * time.Second
	demoTimeout      = time.Minute

	demoSKUs = `{"skus": [{"sku": "TENT-2P", "price": 12900, "stock": 100}, {"sku": "STOVE-1", "price": 4500, "stock": 250},
		{"sku": "LANTERN-LE", "price": 2900, "stock": 1, "purchase_limit": 1}]}`
	demoAccounts = `{"accounts": [{"customer_id": "alice", "balance": 100000}]}`
	demoCheckout = `{"lines": [{"sku": "TENT-2P", "quantity": 1, "unit_price": 12900}]}`
)

var shellSafePattern = regexp.MustCompile(`^[A-Za-z0-9_./-]+$`)

type devCommand struct {
	Dir               string        `placeholder:"DIR" help:"Keep the cluster in this directory, and restart from it if it exists. The default is a temporary directory that is removed on exit."`
	Demo              bool          `help:"Load a small catalog and an account, and print a curl command that buys an item."`
	NoBootstrap       bool          `help:"Leave a new cluster waiting for bootstrap or restore."`
	BasePort          int           `default:"7100" help:"First loopback port. Each node uses two."`
	OrderNodes        int           `default:"5" help:"Nodes of the order database, a multiple of 5."`
	PaymentNodes      int           `default:"5" help:"Nodes of the payment database, a multiple of 5."`
	GatewayNodes      int           `default:"0" help:"Nodes that serve the API and store nothing."`
	SpareOrderNodes   int           `default:"0" help:"Spares that can replace dead order nodes."`
	SparePaymentNodes int           `default:"0" help:"Spares that can replace dead payment nodes."`
	OrderGroups       int           `placeholder:"N" help:"Total number of order groups. The default depends on the node and core counts."`
	InventoryGroups   int           `placeholder:"N" help:"Total number of inventory groups."`
	PaymentGroups     int           `placeholder:"N" help:"Total number of payment groups."`
	ZoneRTT           time.Duration `name:"zone-rtt" default:"0ms" help:"Simulated round-trip time between zones."`
}

func (c *devCommand) Validate() error {
	if c.OrderNodes <= 0 || c.PaymentNodes <= 0 {
		return fmt.Errorf("--order-nodes is %d and --payment-nodes is %d; each must be a positive multiple of 5", c.OrderNodes, c.PaymentNodes)
	}
	return validateZoneRoundTrip(c.ZoneRTT)
}

func (c *devCommand) Run(ctx context.Context) (err error) {
	// A closed terminal or output pipe must not skip the cleanup.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stop()
	signal.Ignore(syscall.SIGPIPE)
	local, err := devcluster.Start(devcluster.Options{
		Directory:             c.Dir,
		BasePort:              c.BasePort,
		OrderNodeCount:        c.OrderNodes,
		PaymentNodeCount:      c.PaymentNodes,
		GatewayNodeCount:      c.GatewayNodes,
		SpareOrderNodeCount:   c.SpareOrderNodes,
		SparePaymentNodeCount: c.SparePaymentNodes,
		GroupCounts:           c.selectGroupCounts(runtime.GOMAXPROCS(0)),
		ZoneRoundTrip:         c.ZoneRTT,
		OnUnexpectedExit:      func(err error) { fmt.Fprintln(os.Stderr, err) },
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	fmt.Printf("Started %d nodes in %s.\n", len(local.GetConfig().Nodes), local.Directory)
	if local.IsRestarted {
		fmt.Println("The directory holds an existing cluster, so its nodes, groups and ports apply instead of the flags.")
	}
	if c.NoBootstrap {
		fmt.Printf("A new cluster answers 503 until bootstrap or restore runs with --config %s.\n", quoteForShell(local.GetConfigDirectory()))
	} else {
		err = local.Bootstrap(ctx, printWaitCause)
	}
	if err == nil {
		err = waitWithProgress(ctx, local)
	}
	if err == nil && c.Demo {
		err = loadDemoData(ctx, local.GetOperator())
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	if err == nil {
		c.printInstructions(local.GetConfig())
	}
	<-ctx.Done()
	fmt.Println("Stopping the nodes.")
	return nil
}

// waitWithProgress has no timeout: a large cluster starts slowly, and a damaged one may be waiting for recover-quorum.
func waitWithProgress(ctx context.Context, local *devcluster.Cluster) error {
	for {
		intervalCtx, cancel := context.WithTimeout(ctx, progressInterval)
		err := local.WaitUntilReady(intervalCtx)
		cancel()
		switch {
		case local.CheckNoUnexpectedExit() != nil:
			return errors.New("a node exited before the cluster was ready")
		case err == nil || ctx.Err() != nil:
			return err
		}
		firstLine, _, _ := strings.Cut(err.Error(), "\n")
		fmt.Println("Not ready yet:", strings.TrimPrefix(firstLine, context.DeadlineExceeded.Error()+": "))
	}
}

// loadDemoData is idempotent, because bulk creation never changes an existing row.
func loadDemoData(ctx context.Context, client *operator.Client) error {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	return operator.WaitUntil(ctx, func() error {
		node := client.Config.Nodes[0]
		return errors.Join(
			client.Call(ctx, node, http.MethodPost, "/v1/skus", json.RawMessage(demoSKUs), nil),
			client.Call(ctx, node, http.MethodPost, "/v1/accounts", json.RawMessage(demoAccounts), nil))
	})
}

func (c *devCommand) printInstructions(config *config.Config) {
	apiURL := config.GetAPIURL(config.Nodes[0])
	fmt.Printf("\nThe cluster is ready. Ctrl-C stops it.\n\n  API          %[1]s\n  Status page  %[1]s/status/\n  Tokens       %s\n  Logs         %s\n",
		apiURL, filepath.Join(config.Directory, "{admin,storefront,metrics,events}.token"), filepath.Join(filepath.Dir(config.Directory), "logs"))
	fmt.Printf("\nInspect it or run a benchmark:\n\n  %[1]s status --config %[2]s\n  %[1]s bench --config %[2]s\n\n", quoteForShell(getProgramName()), quoteForShell(config.Directory))
	if c.Demo {
		fmt.Printf("Buy a tent. Repeating the command returns the same order and charges nothing more:\n\n"+
			"  curl -i %s/v1/customers/alice/checkouts -H \"Authorization: Bearer $(cat %s)\" -H 'Idempotency-Key: cart-1' -H 'Content-Type: application/json' -d '%s'\n\n",
			apiURL, quoteForShell(filepath.Join(config.Directory, "storefront.token")), demoCheckout)
	}
}

// getProgramName returns a name that starts this program from any directory. The binary of `go run` exists while it runs.
func getProgramName() string {
	if path, err := os.Executable(); err == nil && strings.ContainsRune(os.Args[0], filepath.Separator) {
		return path
	}
	return os.Args[0]
}

func quoteForShell(text string) string {
	if shellSafePattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
