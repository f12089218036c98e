package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/history"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// createFillerRows creates accounts and SKUs that fill several blocks and precede the probe rows. The results are sorted.
func (c *checkedCluster) createFillerRows(count int) (customers, skus []string) {
	var newAccounts []client.NewAccount
	var newSKUs []client.NewSKU
	for i := range count {
		customers, skus = append(customers, c.AddPrefix(fmt.Sprintf("filler-customer-%04d", i))), append(skus, c.AddPrefix(fmt.Sprintf("filler-sku-%04d", i)))
		newAccounts = append(newAccounts, client.NewAccount{CustomerID: customers[i], Balance: 1e6})
		newSKUs = append(newSKUs, client.NewSKU{SKU: skus[i], Price: 7, Stock: 1e6})
	}
	c.RequireNoError(c.CreateRows(c.t.Context(), newAccounts, newSKUs))
	return customers, skus
}

func TestRowsThatNoReplicaHasStopOnlyTheirOwnRequests(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{})
	customers, skus := c.createFillerRows(1000)
	findFirstName := func(names []string, kind layout.Kind) string {
		l := c.GetConfig().Layout
		return names[slices.IndexFunc(names, func(name string) bool {
			return l.FindGroup(kind, layout.HashSlot([]byte(name))) == l.ListGroups(kind)[0].ID
		})]
	}
	lostCustomer, lostSKU := findFirstName(customers, layout.Payment), findFirstName(skus, layout.Inventory)
	c.waitUntilNothingIsInDoubt()
	c.restartNodes(c.ListNodes()...)
	c.RequireReady()
	c.waitForLogTruncation()
	orderNodes, paymentNodes := c.RequireNodes("database:order"), c.RequireNodes("database:payment")
	flipFirstBlocks := func(member int) {
		c.flipBit(c.findLargestTable(orderNodes[member], "inventory-0"), func(int) int { return 100 })
		c.flipBit(c.findLargestTable(paymentNodes[member], "payment-0"), func(int) int { return 100 })
	}
	c.RequireNoError(c.Kill(c.ListNodes()...))
	for member := range layout.ReplicaCount {
		flipFirstBlocks(member)
	}
	c.restartNodes(c.ListNodes()...)

	refused := []history.Request{
		{Operation: history.Checkout, Owner: lostCustomer, Key: "lost-account", Lines: c.probeLines},
		{Operation: history.Checkout, Owner: customers[len(customers)-1], Key: "lost-sku", Lines: []client.Line{{SKU: lostSKU, Quantity: 1, UnitPrice: 7}}},
	}
	ctx, stopRetries := context.WithCancel(t.Context())
	var retries sync.WaitGroup
	defer retries.Wait()
	defer stopRetries()
	for _, request := range refused {
		retries.Go(func() {
			if call := c.SendUntilAnswered(ctx, request); !call.IsUnknown() {
				t.Errorf("a request for a lost row was answered: %v", call)
			}
		})
	}
	c.waitForStatusText("restore a backup", c.ListNodes()...)
	for range 2 {
		c.RequireNoError(c.WaitForListeners(t.Context(), orderNodes[0]))
		body := fmt.Sprintf(`{"skus":[{"sku":%q,"price":1,"stock":1}]}`, lostSKU)
		if response, text := sendAPIRequest(t, http.MethodPost, c.getURL(orderNodes[0])+"/v1/skus", c.Tokens.Admin[0], "", body); response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("the creation of a lost SKU returned %d: %s", response.StatusCode, text)
		}
		c.requireCommitted(c.newProbeCheckouts())
		// The new leaders inherit the prepares of the retries.
		c.restartNodes(c.RequireLeader("payment-0"), c.RequireLeader("inventory-0"))
		c.requireCommitted(c.newProbeCheckouts())
	}
	stopRetries()
	retries.Wait()

	c.RequireNoError(c.Kill(orderNodes[0], paymentNodes[0]))
	flipFirstBlocks(0)
	c.restartNodes(orderNodes[0], paymentNodes[0])
	c.RequireReady()
	c.requireCommitted(refused)
	c.checkHistory()
}

// Each replica has its checkpoint at another index, and every later entry needs a row of each bad block.
func TestFiveReplicasThatAreBlockedOnDifferentRowsRepairEachOther(t *testing.T) {
	const skuCount, cartCount = 1000, 20
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{})
	customers, skus := c.createFillerRows(skuCount)
	nodes := c.RequireNodes("database:order")
	carts := make([]history.Request, cartCount)
	for i, name := range skus {
		cart := &carts[i%cartCount]
		cart.Operation, cart.Owner, cart.Lines = history.Checkout, customers[i%cartCount], append(cart.Lines, client.Line{SKU: name, Quantity: 1, UnitPrice: 7})
	}
	buyAllSKUs := func() {
		c.keyCount++
		for i := range carts {
			carts[i].Key = fmt.Sprint("key-", c.keyCount)
		}
		c.requireCommitted(carts)
	}
	readManifest := func(name string) string {
		content, _ := os.ReadFile(filepath.Join(c.getStoreDirectory(name, "inventory-0"), "MANIFEST-B")) // It is replaced meanwhile.
		return string(content)
	}
	// Each node contributes its store as of a round in which no other saved a checkpoint. Its log still continues that store.
	c.waitForCheckpoints()
	buyAllSKUs()
	saved, remaining, manifests := t.TempDir(), slices.Clone(nodes), mapConcurrently(nodes, readManifest)
	clustertest.WaitUntil(t, "each replica has saved a checkpoint of its own", func() error {
		buyAllSKUs()
		var changed []string
		for i, name := range nodes {
			if manifest := readManifest(name); manifest != manifests[i] {
				manifests[i], changed = manifest, append(changed, name)
			}
		}
		if len(changed) == 1 && slices.Contains(remaining, changed[0]) {
			name := changed[0]
			remaining = slices.DeleteFunc(remaining, func(other string) bool { return other == name })
			c.RequireNoError(errors.Join(c.Pause(name), os.CopyFS(filepath.Join(saved, name), os.DirFS(c.getStoreDirectory(name, "inventory-0"))), c.Resume(name)))
		}
		if len(remaining) > 0 {
			return fmt.Errorf("%v have not", remaining)
		}
		return nil
	})
	buyAllSKUs()
	c.RequireNoError(c.Kill(nodes...))
	for i, name := range nodes {
		directory := c.getStoreDirectory(name, "inventory-0")
		c.RequireNoError(errors.Join(os.RemoveAll(directory), os.Rename(filepath.Join(saved, name), directory)))
		for _, path := range c.listFiles(directory, ".sst") {
			c.flipBit(path, func(size int) int { return size * (i + 1) / 7 })
		}
	}
	c.restartNodes(nodes...)
	c.RequireReady()
	buyAllSKUs()
	// Each leader in turn answers with its own rows.
	for range 2 {
		c.RequireNoError(c.Kill(c.RequireLeader("inventory-0")))
		buyAllSKUs()
		c.RequireCommand("audit")
	}
	c.restartNodes(nodes...)
	c.RequireReady()
	c.checkHistory()
}

// Each replica has a bad block of its own among the first accounts, and all have one among the last.
func TestListCrossesBadBlocksBeforeOneThatNoReplicaHas(t *testing.T) {
	const accountCount, listedCount = 10000, 5500
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{})
	customers, _ := c.createFillerRows(accountCount)
	c.waitUntilNothingIsInDoubt()
	c.restartNodes(c.ListNodes()...)
	c.RequireReady()
	c.waitForLogTruncation()
	// A list starts with the accounts of the first group.
	limit := listedCount / len(c.GetConfig().Layout.ListGroups(layout.Payment))
	listAccounts := func() string {
		_, text := sendAPIRequest(t, http.MethodGet, fmt.Sprint(c.getURL(c.RequireNodes("database:order")[0]), "/v1/accounts?limit=", limit), c.Tokens.Admin[0], "", "")
		return text
	}
	expected, nodes := listAccounts(), c.RequireNodes("database:payment")
	if count := strings.Count(expected, "filler-customer-"); count < limit*9/10 {
		t.Fatalf("the list has %d of the %d accounts, expected about %d", count, len(customers), limit)
	}
	c.RequireNoError(c.Kill(nodes...))
	for member, name := range nodes {
		for _, twelfths := range []int{member + 1, 9} {
			c.flipBit(c.findLargestTable(name, "payment-0"), func(size int) int { return size * twelfths / 12 })
		}
	}
	c.restartNodes(nodes...)
	clustertest.WaitUntil(t, "each listed account is served", func() error {
		for i := 0; i < listedCount; i += 20 {
			url := c.getURL(c.RequireNodes("database:order")[0]) + "/v1/customers/" + customers[i] + "/account"
			if response, text := sendAPIRequest(t, http.MethodGet, url, c.Tokens.Admin[0], "", ""); response.StatusCode != http.StatusOK {
				return fmt.Errorf("the lookup of %s returned %d: %s", customers[i], response.StatusCode, text)
			}
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	c.RequireNoError(operator.WaitUntil(ctx, func() error {
		if actual := listAccounts(); actual != expected {
			return fmt.Errorf("the accounts are readable, but the list is %.300s", actual)
		}
		return nil
	}))
}
