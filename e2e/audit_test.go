package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/audit"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

type jsonRow = map[string]any

// plantedMismatch replaces the row of a collection whose field has a value, in lists and in point reads.
type plantedMismatch struct {
	collection, field, value string
	replace                  func(jsonRow) []jsonRow
}

func (p plantedMismatch) startProxy(t *testing.T, nodeURL string) string {
	rewriteRow := func(row jsonRow) []jsonRow {
		if row[p.field] == p.value {
			return p.replace(row)
		}
		return []jsonRow{row}
	}
	forward := func(r *http.Request) (statusCode int, document jsonRow, err error) {
		request, err := http.NewRequestWithContext(r.Context(), http.MethodGet, nodeURL+r.URL.RequestURI(), nil)
		if err != nil {
			return 0, nil, err
		}
		request.Header.Set("Authorization", r.Header.Get("Authorization"))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, nil, err
		}
		defer func() { _ = response.Body.Close() }()
		decoder := json.NewDecoder(response.Body)
		decoder.UseNumber()
		err = decoder.Decode(&document)
		return response.StatusCode, document, err
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			target, _ := url.Parse(nodeURL) // forward fails for an invalid one.
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			return
		}
		statusCode, document, err := forward(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		if strings.HasPrefix(r.URL.Path, "/v1/"+p.collection) {
			if listed, isList := document["data"].([]any); isList {
				rows := []jsonRow{}
				for _, row := range listed {
					rows = append(rows, rewriteRow(row.(jsonRow))...)
				}
				document["data"] = rows
			} else if rows := rewriteRow(document); len(rows) == 0 {
				statusCode, document = http.StatusNotFound, jsonRow{"code": "not_found"}
			}
		}
		w.WriteHeader(statusCode)
		_ = json.NewEncoder(w).Encode(document)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestAuditCatchesPlantedMismatches(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, ctx := createShop(t, c, 12, 1000), t.Context()
	var orderIDs []string
	for i := range 3 {
		order, err := store.Checkout(ctx, newTentCheckout(fmt.Sprint(i), 1))
		c.RequireNoError(err)
		orderIDs = append(orderIDs, order.OrderID)
	}
	for i, restock := range []bool{true, false} {
		_, err := store.RefundOrder(ctx, orderIDs[i], fmt.Sprint("refund-", i), restock)
		c.RequireNoError(err)
	}
	_, err := store.Deposit(ctx, "alice", "deposit", 50)
	c.RequireNoError(err)
	for _, authorization := range []string{"auth_1", "auth_2"} {
		checkout := newTentCheckout(authorization, 1)
		checkout.Payment = client.Payment{Authorization: authorization, Amount: 100}
		order, err := store.Checkout(ctx, checkout)
		c.RequireNoError(err)
		orderIDs = append(orderIDs, order.OrderID)
	}
	_, err = store.AdjustStock(ctx, "tent", "adjustment", -2)
	c.RequireNoError(err)
	if output := c.RequireCommand("audit"); !strings.Contains(output, "clean: 5 orders (2 refunded), 5 charges") {
		t.Fatalf("unexpected output: %s", output)
	}

	remove := func(jsonRow) []jsonRow { return nil }
	repeat := func(row jsonRow) []jsonRow { return []jsonRow{row, row} }
	set := func(field string, value any) func(jsonRow) []jsonRow {
		return func(row jsonRow) []jsonRow { row[field] = value; return []jsonRow{row} }
	}
	refunded, committed, paidByCard := orderIDs[0], orderIDs[2], orderIDs[3]
	for _, test := range []struct {
		name, expectedKind string
		plantedMismatch
	}{
		{"lost charge", audit.MissingCharge, plantedMismatch{"charges", "order_id", committed, remove}},
		{"lost order", audit.MissingOrder, plantedMismatch{"orders", "order_id", refunded, remove}},
		{"double charge", audit.DuplicateRow, plantedMismatch{"charges", "order_id", committed, repeat}},
		{"two orders of one key", audit.DuplicateRow, plantedMismatch{"orders", "order_id", committed, set("idempotency_key", "0")}},
		{"amount", audit.ChargeDiffers, plantedMismatch{"charges", "order_id", committed, set("amount", 99)}},
		{"customer", audit.ChargeDiffers, plantedMismatch{"charges", "order_id", committed, set("customer_id", "bob")}},
		{"only the order refunded", audit.ChargeDiffers, plantedMismatch{"charges", "order_id", refunded, set("status", "committed")}},
		{"only the charge refunded", audit.ChargeDiffers, plantedMismatch{"orders", "order_id", refunded, set("status", "committed")}},
		{"order total", audit.InvalidRow, plantedMismatch{"orders", "order_id", committed, set("tax", 1)}},
		{"authorization", audit.ChargeDiffers, plantedMismatch{"charges", "order_id", paidByCard, set("authorization", "auth_3")}},
		{"reused authorization", audit.ReusedAuthorization, plantedMismatch{"charges", "order_id", paidByCard, set("authorization", "auth_2")}},
		{"authorized amount", audit.InvalidRow, plantedMismatch{"orders", "order_id", paidByCard, set("payment", jsonRow{"authorization": "auth_1", "amount": 99})}},
		{"stock too high", audit.StockImbalance, plantedMismatch{"skus", "sku", "tent", set("stock", 7)}},
		{"stock too low", audit.StockImbalance, plantedMismatch{"skus", "sku", "tent", set("stock", 5)}},
		{"negative stock", audit.InvalidRow, plantedMismatch{"skus", "sku", "tent", set("stock", -1)}},
		{"balance too high", audit.MoneyImbalance, plantedMismatch{"accounts", "customer_id", "alice", set("balance", 951)}},
		{"negative balance", audit.InvalidRow, plantedMismatch{"accounts", "customer_id", "alice", set("balance", -1)}},
		{"lost account", audit.MoneyImbalance, plantedMismatch{"accounts", "customer_id", "alice", remove}},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := getAdminConfig(c)
			config.Endpoints, config.DisableRouting = []string{test.startProxy(t, config.Endpoints[0])}, true
			report, err := audit.Run(ctx, openGoClient(t, config), audit.Options{})
			if err != nil || !slices.ContainsFunc(report.Mismatches, func(m audit.Mismatch) bool { return m.Kind == test.expectedKind }) {
				t.Fatalf("got %+v, %v; expected the mismatch %s", report, err, test.expectedKind)
			}
		})
	}

	t.Run("reused authorization of a lost charge", func(t *testing.T) {
		config := getAdminConfig(c)
		endpoint := plantedMismatch{"charges", "order_id", paidByCard, remove}.startProxy(t, config.Endpoints[0])
		endpoint = plantedMismatch{"orders", "order_id", paidByCard, set("payment", jsonRow{"authorization": "auth_2", "amount": 100})}.startProxy(t, endpoint)
		config.Endpoints, config.DisableRouting = []string{endpoint}, true
		report, err := audit.Run(ctx, openGoClient(t, config), audit.Options{})
		if err != nil || !slices.ContainsFunc(report.Mismatches, func(m audit.Mismatch) bool { return m.Kind == audit.ReusedAuthorization }) {
			t.Fatalf("got %+v, %v; expected the mismatch %s", report, err, audit.ReusedAuthorization)
		}
	})

	node := c.GetConfig().Nodes[0]
	proxyURL := plantedMismatch{"skus", "sku", "tent", set("stock", -1)}.startProxy(t, c.GetConfig().GetAPIURL(node))
	directory := copyCommandConfig(t, c, node.APIAddress, strings.TrimPrefix(proxyURL, "http://"))
	if output, err := clustertest.RunCommand(t, "audit", "--shard=0/1", "--targets", node.Name, "--config", directory); err == nil || !strings.Contains(output, audit.InvalidRow) {
		t.Errorf("a shard with a negative stock returned the error %v and the output %s, expected an error and the mismatch", err, output)
	}
}

func TestAuditIsCleanUnderMixedLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	options := bench.NewOptions()
	options.Rate, options.Duration, options.SKUs, options.Accounts, options.Batch = 300, 4*time.Second, 50, 200, 20
	options.Refunds, options.Replays, options.Duplicates, options.Unfunded, options.Reads = 0.3, 0.1, 0.1, 0.1, 0.3
	options.SelloutSKUs, options.SelloutStock, options.HotAccountShare, options.Cards, options.NodeTimeline = 2, 20, 0.2, 0.3, true
	options.ReadKinds = []string{"sku", "hot-sku", "availability", "account", "order", "charge", "outcome", "orders", "charges"}
	started, finished := make(chan struct{}), make(chan struct{})
	options.OnStart = func(time.Time) { close(started) }
	var result *bench.Result
	var benchErr error
	go func() {
		defer close(finished)
		result, benchErr = bench.Run(t.Context(), getAdminConfig(c), options)
	}()
	store := openGoClient(t, getAdminConfig(c))
	select {
	case <-started:
	case <-finished:
	}
	for isRunning := true; isRunning; {
		report, err := audit.Run(t.Context(), store, audit.Options{})
		if err != nil || !report.IsClean() {
			t.Errorf("got %+v, %v; expected a clean audit", report, err)
		}
		select {
		case <-finished:
			isRunning = false
		default:
		}
	}
	c.RequireNoError(benchErr)
	c.RequireNoError(result.Check())
	if result.Committed == 0 || len(result.Declined) != 2 || min(result.Refunds, result.Replays, result.Duplicates, result.Reads) == 0 || len(result.NodeTimelines) == 0 {
		t.Fatalf("a kind of traffic is missing:\n%s", result.FormatText())
	}
}

func TestBenchShardsMergeAndAudit(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	dataset := []string{"bench", "--json", "--prefix=shared", "--skus=101", "--accounts=301"}
	paths := []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
	for index := range paths {
		c.RequireCommand(slices.Concat(dataset, []string{"--duration=0s", fmt.Sprintf("--shard=%d/2", index)})...)
	}
	startAt := "--start-at=" + time.Now().Add(5*time.Second).Format(time.RFC3339Nano)
	var shards sync.WaitGroup
	for index, path := range paths {
		shards.Go(func() {
			output, err := c.RunCommand(slices.Concat(dataset, []string{"--skip-load", "--rate=200", "--duration=1s", startAt, fmt.Sprintf("--shard=%d/2", index)})...)
			if err == nil {
				err = os.WriteFile(path, []byte(output), 0o600)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	shards.Wait()
	var merged bench.Result
	c.RequireNoError(json.Unmarshal([]byte(c.RequireCommand("bench-merge", "--json", paths[0], paths[1])), &merged))
	if merged.Committed != 200 || merged.Audit.OrderCount != 200 || merged.Audit.SKUCount != 101 {
		t.Fatalf("unexpected result:\n%s", merged.FormatText())
	}

	_, err := openGoClient(t, getAdminConfig(c)).Deposit(t.Context(), "shared.c0", "not-from-bench", 1)
	c.RequireNoError(err)
	if output, err := c.RunCommand("bench-merge", paths[0], paths[1]); err == nil || !strings.Contains(output, "shared.c0") {
		t.Fatalf("money that bench did not supply gave error %v and output:\n%s", err, output)
	}
	merged.Expected.OrderChecksum++
	c.RequireNoError(merged.RunAudit(t.Context(), getAdminConfig(c)))
	if !strings.Contains(merged.Audit.FormatText(), "not those that were acknowledged") {
		t.Fatalf("a replaced order was not reported:\n%s", merged.Audit.FormatText())
	}
}

// Shards that scan at different times have sums that differ, although no row is wrong.
func TestAuditMergeSeparatesWritesFromMismatches(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GroupCounts: checkedGroupCounts})
	store, ctx := createShop(t, c, 1000, 0), t.Context()
	lines := newTentCheckout("", 1).Lines
	// mergeShards calls write after the first shard, and before the second.
	mergeShards := func(write func(), firstShardFlags ...string) (output string, err error) {
		first, err := clustertest.RunCommand(t, slices.Concat([]string{"audit", "--shard=0/2"}, firstShardFlags)...)
		c.RequireNoError(err)
		write()
		paths := []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
		for i, report := range []string{first, c.RequireCommand("audit", "--shard=1/2")} {
			c.RequireNoError(os.WriteFile(paths[i], []byte(report), 0o600))
		}
		return clustertest.RunCommand(t, "audit-merge", paths[0], paths[1])
	}
	configFlag := "--config=" + c.GetConfigDirectory()
	orderIDs, holdIDs := map[string]string{}, map[string]string{}
	for _, test := range []struct {
		name  string
		write func(customerID string) error
	}{
		{"checkouts", func(customerID string) error {
			order, err := store.Checkout(ctx, client.CheckoutRequest{
				CustomerID: customerID, IdempotencyKey: "checkout", Lines: lines, Payment: client.Payment{Authorization: "auth_1", Amount: 100},
			})
			if err == nil {
				orderIDs[customerID] = order.OrderID
			}
			return err
		}},
		{"holds, which involve no payment", func(customerID string) error {
			hold, err := store.CreateHold(ctx, client.HoldRequest{CustomerID: customerID, IdempotencyKey: "hold", Lines: lines, TTL: time.Hour})
			if err == nil {
				holdIDs[customerID] = hold.HoldID
			}
			return err
		}},
		{"holds that replace others, which change no stock", func(customerID string) error {
			// All units move to one customer, whom only one shard reads.
			if _, err := store.ReleaseHold(ctx, holdIDs[customerID]); err != nil {
				return err
			}
			_, err := store.CreateHold(ctx, client.HoldRequest{CustomerID: "other", IdempotencyKey: customerID, Lines: lines, TTL: time.Hour})
			return err
		}},
		{"refunds that change no stock", func(customerID string) error {
			_, err := store.RefundPart(ctx, orderIDs[customerID], "refund", client.PartialRefund{Amount: 1})
			return err
		}},
	} {
		output, err := mergeShards(func() {
			for i := range 50 {
				c.RequireNoError(test.write(fmt.Sprint("customer-", i)))
			}
		}, configFlag)
		if err == nil || !strings.Contains(output, audit.NotIdle) || strings.Contains(output, audit.StockImbalance) || strings.Contains(output, audit.ChargeDiffers) {
			t.Errorf("%s between the shards gave the error %v and the output %s; expected only not_idle", test.name, err, output)
		}
	}
	if output, err := mergeShards(func() {}, configFlag); err != nil {
		t.Errorf("an idle cluster gave the error %v and the output %s; expected a clean audit", err, output)
	}

	node := c.GetConfig().Nodes[0]
	removeHold := plantedMismatch{"holds", "status", "active", func(jsonRow) []jsonRow { return nil }}
	proxyURL := removeHold.startProxy(t, c.GetConfig().GetAPIURL(node))
	directory := copyCommandConfig(t, c, node.APIAddress, strings.TrimPrefix(proxyURL, "http://"))
	if output, err := mergeShards(func() {}, "--targets", node.Name, "--config", directory); err == nil || !strings.Contains(output, audit.StockImbalance) {
		t.Errorf("lost holds in an idle cluster gave the error %v and the output %s; expected %s", err, output, audit.StockImbalance)
	}
}
