package e2e

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/history"
	"heathmoor.example/checkoutdb/internal/tools/salvage"
)

// separateSets gives the order, the inventory and the payment group five nodes each, so that each can lose its disks alone.
var separateSets = clustertest.Options{OrderNodeCount: 10, GroupCounts: config.GroupCounts{OrderGroups: 1, InventoryGroups: 1, PaymentGroups: 1}}

var singleGroups = clustertest.Options{GroupCounts: separateSets.GroupCounts}

// dumpSet has the dumps of one moment, by the kind of each node's first group.
type dumpSet map[layout.Kind][]string

func requireCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := clustertest.RunCommand(t, arguments...)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return output
}

// killAndDump leaves the cluster stopped.
func killAndDump(t *testing.T, c *clustertest.Cluster, directory string) dumpSet {
	t.Helper()
	c.RequireNoError(c.Kill(c.ListNodes()...))
	dumps, clusterConfig := dumpSet{}, c.GetConfig()
	for _, node := range clusterConfig.Nodes {
		path, kind := filepath.Join(directory, node.Name), clusterConfig.Layout.ListHostedGroups(node.ID)[0].Kind
		requireCommand(t, "dump", "--data", c.GetDataDirectory(node.Name), "--out", path)
		dumps[kind] = append(dumps[kind], path)
	}
	return dumps
}

func restartAll(c *clustertest.Cluster) {
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, c.ListNodes()...))
	c.RequireReady()
}

// mixDumps returns the dumps of latest, except for the kinds that return to older.
func mixDumps(latest, older dumpSet, rolledBack ...layout.Kind) []string {
	mixed := maps.Clone(latest)
	for _, kind := range rolledBack {
		mixed[kind] = older[kind]
	}
	return slices.Concat(slices.Collect(maps.Values(mixed))...)
}

// salvaged is the result of the command salvage.
type salvaged struct {
	path        string
	Corrections []salvage.Correction `json:"corrections"`
}

// runSalvage takes the sources, and then any flags.
func runSalvage(t *testing.T, arguments ...string) *salvaged {
	t.Helper()
	result := &salvaged{path: filepath.Join(t.TempDir(), "salvaged")}
	output := requireCommand(t, append([]string{"salvage", "--json", "--out", result.path, "--from"}, arguments...)...)
	if err := json.Unmarshal([]byte(output), result); err != nil {
		t.Fatalf("decode the report: %v\n%s", err, output)
	}
	return result
}

// requireListed takes the idempotency key, the order ID, the SKU or the customer of a correction.
func (s *salvaged) requireListed(t *testing.T, kind salvage.Kind, subject string) {
	t.Helper()
	if !slices.ContainsFunc(s.Corrections, func(c salvage.Correction) bool {
		return c.Kind == kind && slices.Contains([]string{c.Key, c.OrderID, c.SKU, c.CustomerID}, subject)
	}) {
		t.Errorf("the report has no %s of %q: %+v", kind, subject, s.Corrections)
	}
}

func (s *salvaged) requireAnyListed(t *testing.T, kind salvage.Kind) {
	t.Helper()
	if !slices.ContainsFunc(s.Corrections, func(c salvage.Correction) bool { return c.Kind == kind }) {
		t.Errorf("the report has no %s: %+v", kind, s.Corrections)
	}
}

// restore runs check on a new cluster with the salvaged data, between two audits.
func (s *salvaged) restore(t *testing.T, check func(shop)) {
	runStep(t, "restored", singleGroups, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireCommand("restore", "--from", s.path)
		c.RequireCommand("audit")
		check(openShop(t, c))
		c.RequireCommand("audit")
	})
}

// shop has the SKU and the account of createShop.
type shop struct {
	*client.Client
	t *testing.T
	c *clustertest.Cluster
}

func openShop(t *testing.T, c *clustertest.Cluster) shop {
	return shop{openGoClient(t, getAdminConfig(c)), t, c}
}

// requireTotals also waits until the participants have all decisions.
func (s shop) requireTotals(stock, balance int64) *client.SKU {
	s.t.Helper()
	sku, skuErr := s.GetSKU(s.t.Context(), "tent")
	account, accountErr := s.GetAccount(s.t.Context(), "alice")
	s.c.RequireNoError(errors.Join(skuErr, accountErr))
	if sku.Stock != stock || account.Balance != balance {
		s.t.Errorf("the stock is %d and the balance %d, expected %d and %d", sku.Stock, account.Balance, stock, balance)
	}
	return sku
}

// buy pays by card if authorization is set.
func (s shop) buy(key string, quantity int64, authorization string) *client.Order {
	s.t.Helper()
	order, err := s.Checkout(s.t.Context(), newCardCheckout(key, quantity, authorization))
	s.c.RequireNoError(err)
	return order
}

func newCardCheckout(key string, quantity int64, authorization string) client.CheckoutRequest {
	checkout := newTentCheckout(key, quantity)
	if authorization != "" {
		checkout.Payment = client.Payment{Authorization: authorization, Amount: 100 * quantity}
	}
	return checkout
}

func (s shop) requireReceipt(receipt *client.Receipt, err error) *client.Receipt {
	s.t.Helper()
	s.c.RequireNoError(err)
	return receipt
}

func (s shop) refund(order *client.Order) *client.Receipt {
	s.t.Helper()
	return s.requireReceipt(s.RefundOrder(s.t.Context(), order.OrderID, "refund-"+order.IdempotencyKey, true))
}

// sendTransfers sends the same requests in each call. They add 59 units, and 950 to the balance, if the orders are of 4 and 5 units.
func (s shop) sendTransfers(balanceOrder, cardOrder *client.Order) []*client.Receipt {
	s.t.Helper()
	return []*client.Receipt{
		s.refund(balanceOrder), s.refund(cardOrder),
		s.requireReceipt(s.Deposit(s.t.Context(), "alice", "deposit", 700)),
		s.requireReceipt(s.Withdraw(s.t.Context(), "alice", "withdrawal", 150)),
		s.requireReceipt(s.AdjustStock(s.t.Context(), "tent", "adjustment", 50)),
	}
}

// lostWrites is a cluster's history, with dumps from before and after writes of every kind.
type lostWrites struct {
	older, latest           dumpSet
	backup                  string
	balanceOrder, cardOrder *client.Order
	sale, cardSale          *client.Order
	receipts                []*client.Receipt
	etags                   []string
}

func recordLostWrites(t *testing.T) *lostWrites {
	w, directory := &lostWrites{}, t.TempDir()
	runStep(t, "source", separateSets, func(t *testing.T, c *clustertest.Cluster) {
		createShop(t, c, 1000, 10_000)
		s := openShop(t, c)
		w.balanceOrder, w.cardOrder = s.buy("balance", 4, ""), s.buy("card", 5, "auth-1")
		w.etags = append(w.etags, s.requireTotals(991, 9600).ETag)
		w.older = killAndDump(t, c, filepath.Join(directory, "older"))
		restartAll(c)
		patched, err := patchTentUntilAnswered(t, c, s.Client, client.SKUPatch{PurchaseLimit: new(int64(500))})
		c.RequireNoError(err)
		w.etags, w.backup = append(w.etags, patched.ETag), filepath.Join(directory, "backup")
		takeBackup(c, w.backup)
		w.receipts = s.sendTransfers(w.balanceOrder, w.cardOrder)
		w.sale, w.cardSale = s.buy("sale", 3, ""), s.buy("card-sale", 2, "auth-2")
		s.requireTotals(1045, 10_250)
		w.latest = killAndDump(t, c, filepath.Join(directory, "latest"))
	})
	return w
}

// requireRetries repeats every write. Those in lostKeys must execute again, and the others must replay.
func (w *lostWrites) requireRetries(s shop, lostKeys ...string) {
	s.t.Helper()
	receipts := s.sendTransfers(w.balanceOrder, w.cardOrder)
	for i, key := range []string{"refund-balance", "refund-card", "deposit", "withdrawal", "adjustment"} {
		if isKept := !slices.Contains(lostKeys, key); receipts[i].IsReplayed != isKept || isKept && !receipts[i].CreatedAt.Equal(w.receipts[i].CreatedAt) {
			s.t.Errorf("the retry of %s got %+v, expected IsReplayed %t of %+v", key, receipts[i], isKept, w.receipts[i])
		}
	}
	var sales []*client.Order
	for _, original := range []*client.Order{w.sale, w.cardSale} {
		isKept := !slices.Contains(lostKeys, original.IdempotencyKey)
		order := s.buy(original.IdempotencyKey, original.Lines[0].Quantity, original.Payment.Authorization)
		if sales = append(sales, order); order.IsReplayed != isKept || (order.OrderID == original.OrderID) != isKept {
			s.t.Errorf("the retry of order %s got %s with IsReplayed %t, expected a replay: %t", original.OrderID, order.OrderID, order.IsReplayed, isKept)
		}
	}
	s.requireTotals(1045, 10_250)
	for _, authorization := range []string{"auth-1", "auth-2"} {
		if _, err := s.Checkout(s.t.Context(), newCardCheckout("reuse-"+authorization, 1, authorization)); !errors.Is(err, client.AuthorizationUsed) {
			s.t.Errorf("another checkout with %s got the error %v, expected %s", authorization, err, client.AuthorizationUsed)
		}
	}
	s.refund(sales[0])
	s.refund(sales[1])
	s.requireTotals(1050, 10_550)
}

func TestSalvageRepairsWritesThatSomeGroupsLost(t *testing.T) {
	t.Parallel()
	w := recordLostWrites(t)
	for _, test := range []struct {
		name                string
		rolledBack          []layout.Kind
		hasBackup, hasPatch bool
		stock, balance      int64
		lostKeys            []string
		listed              map[string]salvage.Kind
	}{
		{name: "nothing", hasPatch: true, stock: 1045, balance: 10_250},
		{
			name: "inventory", rolledBack: []layout.Kind{layout.Inventory}, stock: 1045, balance: 10_250,
			listed: map[string]salvage.Kind{"adjustment": salvage.TransferApplied, "tent": salvage.QuantityCorrected},
		},
		{
			name: "inventory with backup", rolledBack: []layout.Kind{layout.Inventory}, hasBackup: true, hasPatch: true, stock: 1045, balance: 10_250,
			listed: map[string]salvage.Kind{"tent": salvage.AttributesChosen},
		},
		{
			name: "payment", rolledBack: []layout.Kind{layout.Payment}, hasPatch: true, stock: 1045, balance: 10_250,
			listed: map[string]salvage.Kind{"deposit": salvage.TransferApplied, "card-sale": salvage.ChargeRecovered, "refund-card": salvage.RefundRecovered},
		},
		{
			name: "order", rolledBack: []layout.Kind{layout.Order}, hasPatch: true, stock: 1050, balance: 10_550, lostKeys: []string{"sale", "card-sale"},
			listed: map[string]salvage.Kind{"deposit": salvage.RecordRecovered, "refund-card": salvage.RecordRecovered, w.sale.OrderID: salvage.ChargeVoided},
		},
		{
			name: "order and payment", rolledBack: []layout.Kind{layout.Order, layout.Payment}, hasPatch: true, stock: 1050, balance: 10_000,
			lostKeys: []string{"sale", "card-sale", "deposit", "withdrawal"}, listed: map[string]salvage.Kind{"refund-balance": salvage.RecordRecovered},
		},
		{
			name: "order and inventory", rolledBack: []layout.Kind{layout.Order, layout.Inventory}, stock: 1000, balance: 10_550,
			lostKeys: []string{"sale", "card-sale", "adjustment"}, listed: map[string]salvage.Kind{"withdrawal": salvage.RecordRecovered},
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			sources := mixDumps(w.latest, w.older, test.rolledBack...)
			if test.hasBackup {
				sources = append(sources, w.backup)
			}
			result := runSalvage(t, sources...)
			for subject, kind := range test.listed {
				result.requireListed(t, kind, subject)
			}
			if len(test.rolledBack) == 0 && len(result.Corrections) > 0 {
				t.Errorf("the report has %+v, expected no correction", result.Corrections)
			}
			result.restore(t, func(s shop) {
				sku := s.requireTotals(test.stock, test.balance)
				if (sku.PurchaseLimit != nil) != test.hasPatch || slices.Contains(w.etags, sku.ETag) {
					s.t.Errorf("the SKU is %+v, expected the patch (%t) and an ETag other than %q", sku, test.hasPatch, w.etags)
				}
				w.requireRetries(s, test.lostKeys...)
			})
		})
	}
	t.Run("absent members", func(t *testing.T) {
		sources := slices.Concat(w.latest[layout.Order], w.latest[layout.Inventory], w.older[layout.Payment][2:])
		missing := filepath.Base(w.older[layout.Payment][0]) + "," + filepath.Base(w.older[layout.Payment][1])
		requireSalvageError(t, "--missing "+missing, sources...)
		// One latest disk outweighs any number of older ones.
		result := runSalvage(t, append(sources, w.latest[layout.Payment][0], "--missing", missing)...)
		result.restore(t, func(s shop) { w.requireRetries(s) })
	})
}

func requireSalvageError(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	output, err := clustertest.RunCommand(t, append([]string{"salvage", "--out", filepath.Join(t.TempDir(), "salvaged"), "--from"}, arguments...)...)
	if err == nil || !strings.Contains(output+err.Error(), expected) {
		t.Fatalf("salvage returned the error %v and the output %q, expected an error with %q", err, output, expected)
	}
}

// The order group's latest disks return after the cluster has served from a consistent copy.
func TestSalvageOfAbandonedHistory(t *testing.T) {
	t.Parallel()
	var abandoned, current dumpSet
	var lost *client.Order
	directory := t.TempDir()
	runStep(t, "source", separateSets, func(t *testing.T, c *clustertest.Cluster) {
		createShop(t, c, 1000, 10_000)
		s := openShop(t, c)
		s.requireTotals(1000, 10_000)
		c.RequireCommand("stop-writes")
		c.RequireNoError(errors.Join(c.Kill(c.ListNodes()...), c.SaveDisk(c.ListNodes()...)))
		restartAll := func(options devcluster.RestartOptions) {
			c.RequireNoError(c.Restart(options, c.ListNodes()...))
			c.RequireCommand("resume-writes")
		}
		restartAll(devcluster.RestartOptions{})
		lost = s.buy("lost", 3, "")
		s.requireReceipt(s.Deposit(t.Context(), "alice", "retried", 70))
		abandoned = killAndDump(t, c, filepath.Join(directory, "abandoned"))
		restartAll(restoredCopy)
		s.buy("on-copy", 1, "")
		s.requireReceipt(s.Deposit(t.Context(), "alice", "retried", 70))
		s.requireReceipt(s.Deposit(t.Context(), "alice", "only-on-copy", 5))
		s.requireTotals(999, 9975)
		current = killAndDump(t, c, filepath.Join(directory, "current"))
	})
	sources := append(mixDumps(current, nil), abandoned[layout.Order]...)
	requireSalvageError(t, salvage.ErrTwoHistories.Error(), sources...)
	for _, order := range abandoned[layout.Order] {
		sources = append(sources, "--prefer", order)
	}
	result := runSalvage(t, sources...)
	result.requireListed(t, salvage.RecordVoided, "on-copy")
	result.requireListed(t, salvage.RecordVoided, "retried")
	result.requireListed(t, salvage.RecordRecovered, "only-on-copy")
	result.restore(t, func(s shop) {
		s.requireTotals(997, 9775)
		s.refund(lost)
		s.requireTotals(1000, 10_075)
	})
}

// The inventory group returns to disks from before a restore, and the other groups to two moments after it.
func TestSalvageOfRollbacksAroundRestore(t *testing.T) {
	t.Parallel()
	var empty, middle, latest dumpSet
	var restored, shared *client.Order
	directory := t.TempDir()
	backupPath := filepath.Join(directory, "backup")
	runStep(t, "source", singleGroups, func(t *testing.T, c *clustertest.Cluster) {
		createShop(t, c, 990, 10_000)
		s := openShop(t, c)
		s.requireReceipt(s.AdjustStock(t.Context(), "tent", "restored", 10))
		restored = s.buy("restored-sale", 2, "")
		takeBackup(c, backupPath)
	})
	runStep(t, "target", separateSets, func(t *testing.T, c *clustertest.Cluster) {
		empty = killAndDump(t, c, filepath.Join(directory, "empty"))
		restartAll(c)
		c.RequireCommand("restore", "--from", backupPath)
		s := openShop(t, c)
		shared = s.buy("shared", 5, "")
		s.requireTotals(993, 9300)
		middle = killAndDump(t, c, filepath.Join(directory, "middle"))
		restartAll(c)
		s.buy("lost", 1, "")
		s.requireTotals(992, 9200)
		latest = killAndDump(t, c, filepath.Join(directory, "latest"))
	})
	sources := slices.Concat(empty[layout.Inventory], middle[layout.Order], latest[layout.Payment])
	runSalvage(t, sources...).requireAnyListed(t, salvage.MissingRestore)
	runSalvage(t, append(sources, backupPath)...).restore(t, func(s shop) {
		s.requireTotals(993, 9300)
		s.refund(restored)
		s.refund(shared)
		s.requireTotals(1000, 10_000)
	})
}

// The operator's path: the order database runs on older disks, elects leaders and refuses to serve. One latest disk remains.
func TestSalvageAfterReportedRollback(t *testing.T) {
	t.Parallel()
	var latest, refusing dumpSet
	var sale *client.Order
	directory := t.TempDir()
	backupPath := filepath.Join(directory, "backup")
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		createShop(t, c, 1000, 10_000)
		s, nodes := openShop(t, c), c.RequireNodes("database:order")
		s.requireTotals(1000, 10_000)
		c.RequireNoError(errors.Join(c.Kill(nodes...), c.SaveDisk(nodes...), c.Restart(devcluster.RestartOptions{}, nodes...)))
		_, err := patchTentUntilAnswered(t, c, s.Client, client.SKUPatch{PurchaseLimit: new(int64(500))})
		c.RequireNoError(err)
		takeBackup(c, backupPath)
		sale = s.buy("sale", 3, "")
		s.requireReceipt(s.Deposit(t.Context(), "alice", "deposit", 70))
		s.requireTotals(997, 9770)
		latest = killAndDump(t, c, filepath.Join(directory, "latest"))
		c.RequireNoError(errors.Join(c.Restart(devcluster.RestartOptions{}, c.RequireNodes("database:payment")...), c.Restart(restoredCopy, nodes...)))
		waitForRollbackReport(t, c, "order")
		refusing = killAndDump(t, c, filepath.Join(directory, "refusing"))
	})
	for name, source := range map[string]string{"backup": backupPath, "latest disk": latest[layout.Order][2]} {
		t.Run(name, func(t *testing.T) {
			runSalvage(t, append(mixDumps(refusing, nil), source)...).restore(t, func(s shop) {
				isReplayed := s.requireReceipt(s.Deposit(s.t.Context(), "alice", "deposit", 70)).IsReplayed
				order := s.buy("sale", 3, "")
				if sku := s.requireTotals(997, 9770); !isReplayed || sku.PurchaseLimit == nil || (order.OrderID == sale.OrderID) != (source != backupPath) {
					s.t.Errorf("the deposit has IsReplayed %t, the SKU is %+v, and the retry of order %s got %s", isReplayed, sku, sale.OrderID, order.OrderID)
				}
			})
		})
	}
}

// The older disks are copies of running nodes, each from another moment, with transactions in every stage.
func TestSalvageOfDisksCopiedUnderLoad(t *testing.T) {
	t.Parallel()
	var latest dumpSet
	older, directory := dumpSet{}, t.TempDir()
	isRecorded := t.Run("source", func(t *testing.T) {
		c := startCheckedCluster(t, clustertest.Options{})
		c.startWorkload()
		c.waitForProgress()
		c.workload.KeepRows() // Only the payment database has an account's initial balance.
		c.RequireNoError(c.SaveDisk(c.ListNodes()...))
		c.waitForProgress()
		c.workload.Stop()
		latest = killAndDump(t, c.Cluster, filepath.Join(directory, "latest"))
		for kind, paths := range latest {
			for _, path := range paths {
				older[kind] = append(older[kind], path+"-older")
				requireCommand(t, "dump", "--data", filepath.Join(c.Directory, "saved", filepath.Base(path)), "--out", path+"-older")
			}
		}
		recorded := c.GetHistory()
		recorded.Calls = slices.DeleteFunc(slices.Clone(recorded.Calls), func(call *history.Call) bool { return !call.Request.Operation.IsWrite() })
		encoded, err := json.Marshal(recorded)
		c.RequireNoError(errors.Join(err, os.WriteFile(filepath.Join(directory, historyFileName), encoded, 0o600)))
	})
	if !isRecorded {
		return
	}
	t.Run("older payment database", func(t *testing.T) { // No acknowledged write is lost.
		result := runSalvage(t, mixDumps(latest, older, layout.Payment)...)
		result.requireAnyListed(t, salvage.ChargeRecovered)
		requireSalvagedHistory(t, result, directory)
	})
	t.Run("older order database", func(t *testing.T) {
		result := runSalvage(t, mixDumps(latest, older, layout.Order)...)
		result.requireAnyListed(t, salvage.ChargeVoided)
		result.restore(t, func(shop) {})
	})
}
