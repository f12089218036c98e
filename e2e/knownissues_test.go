package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// outageDuration is how long requests must get no outcome to count as an outage.
const outageDuration = 15 * time.Second

var singleGroupCounts = config.GroupCounts{OrderGroups: 1, InventoryGroups: 1, PaymentGroups: 1}

// runWithControl runs an expected failure, and its control, which omits the trigger and must pass.
func runWithControl(t *testing.T, test func(t *testing.T, isControl bool)) {
	t.Parallel()
	for name, isControl := range map[string]bool{"control": true, "trigger": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, isControl)
		})
	}
}

// hasOutage reports whether check keeps failing for outageDuration.
func hasOutage(t *testing.T, check func() error) bool {
	ctx, cancel := context.WithTimeout(t.Context(), outageDuration)
	defer cancel()
	return operator.WaitUntil(ctx, check) != nil
}

// checkAnswer returns an error for 503, and fails the test for any other status code but expected.
func checkAnswer(t *testing.T, response http.Response, body string, expected int) error {
	t.Helper()
	if response.StatusCode == http.StatusServiceUnavailable {
		return errors.New(body)
	}
	if response.StatusCode != expected {
		t.Fatalf("got %d %s, expected %d or 503", response.StatusCode, body, expected)
	}
	return nil
}

// newCheckoutCheck returns a function that sends one attempt to buy a tent to a node, always with the same key.
func newCheckoutCheck(t *testing.T, c *clustertest.Cluster, nodeName, customer string) func() error {
	node, err := c.GetConfig().FindNode(nodeName)
	c.RequireNoError(err)
	return func() error {
		response, body := sendAPIRequest(t, http.MethodPost, c.GetConfig().GetAPIURL(node)+"/v1/customers/"+customer+"/checkouts",
			c.Tokens.Storefront[0], "cart", `{"lines":[{"sku":"tent","quantity":1,"unit_price":100}]}`)
		return checkAnswer(t, response, body, http.StatusCreated)
	}
}

// Both databases have a quorum, but the only route between their leaders passes three other nodes of each.
// The control leaves a route through two.
func TestRouteThroughThreeRelaysStopsCheckoutsAsExpected(t *testing.T) {
	runWithControl(t, func(t *testing.T, isControl bool) {
		c := clustertest.Start(t, clustertest.Options{GroupCounts: singleGroupCounts})
		createShop(t, c, 10, 1000)
		listMembersByRank := func(groupName string) (names []string) {
			group, err := c.GetConfig().FindGroup(groupName)
			c.RequireNoError(err)
			for _, member := range group.ListRankedMembers() {
				names = append(names, c.GetConfig().Nodes[member].Name)
			}
			clustertest.WaitUntil(t, groupName+" has its preferred leader", func() error {
				if leader := c.RequireLeader(groupName); leader != names[0] {
					return fmt.Errorf("the leader is %s, expected %s", leader, names[0])
				}
				return nil
			})
			return names
		}
		order, payment := listMembersByRank("order-0"), listMembersByRank("payment-0")
		cliques := [][]string{{order[4], payment[4]}}
		for _, members := range [][]string{order, payment} {
			cliques = append(cliques, members[:3], members[2:4], members[3:])
			if isControl {
				cliques = append(cliques, []string{members[0], members[1], members[3]})
			}
		}
		for _, name := range c.ListNodes() {
			reachable := slices.DeleteFunc(slices.Clone(cliques), func(clique []string) bool { return !slices.Contains(clique, name) })
			c.RequireNoError(c.Partition(t.Context(), []string{name}, c.ListOtherNodes(slices.Concat(reachable...)...)))
		}
		checkCheckout := newCheckoutCheck(t, c, order[0], "alice")
		if !isControl {
			isStopped := hasOutage(t, checkCheckout)
			c.RequireLeader("order-0")
			c.RequireLeader("inventory-0")
			c.RequireLeader("payment-0")
			// A stalled process loses its leadership, which can shorten the route.
			knownissue.ExpectFailure(t, knownissue.DependsOnTiming("the checkout gets 503 or commits, and commits with all links"),
				isStopped, "the checkout got 503, although every group has a leader")
			c.RequireNoError(c.HealNetwork(t.Context()))
		}
		clustertest.WaitUntil(t, "the checkout commits", checkCheckout)
	})
}

// With 300 ms between zones, a client retries a cart that its balance cannot pay, with a timeout of 250 ms. Meanwhile, over
// half of the shortfall is repeatedly deposited and withdrawn. The control omits the transfers.
func TestShortRetriesGetNoDeclineDuringCreditsAsExpected(t *testing.T) {
	runWithControl(t, func(t *testing.T, isControl bool) {
		c := clustertest.Start(t, clustertest.Options{ZoneRoundTrip: 300 * time.Millisecond})
		createShop(t, c, 10, 1000)
		post := func(ctx context.Context, collection, key, body string) (statusCode int, err error) {
			return sendKeyedPost(ctx, c.ListAPIURLs()[0]+"/v1/customers/alice/"+collection, c.Tokens.Admin[0], key, body)
		}
		newShortAttempt := func(key string, tax int, expected ...int) func() error {
			return func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
				defer cancel()
				statusCode, err := post(ctx, "checkouts", key, fmt.Sprintf(`{"lines":[{"sku":"tent","quantity":1,"unit_price":100}],"tax":%d}`, tax))
				switch {
				case err != nil || slices.Contains(expected, statusCode):
					return err
				case statusCode != http.StatusServiceUnavailable && statusCode != http.StatusTooManyRequests:
					t.Fatalf("the checkout %s got %d, expected one of %v", key, statusCode, expected)
				}
				return fmt.Errorf("the status code is %d", statusCode)
			}
		}
		clustertest.WaitUntil(t, "the payable cart commits", newShortAttempt("payable", 0, http.StatusCreated))
		if isControl {
			clustertest.WaitUntil(t, "the unpayable cart is declined", newShortAttempt("unpayable", 1e6, http.StatusPaymentRequired))
			return
		}
		ctx, stopTransfers := context.WithCancel(t.Context())
		var transfers sync.WaitGroup
		defer transfers.Wait()
		defer stopTransfers()
		transfers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				transfers.Go(func() {
					_, _ = post(ctx, []string{"deposits", "withdrawals"}[i%2], fmt.Sprint("transfer-", i), `{"amount":524288}`) // The transfers are only load.
				})
				time.Sleep(100 * time.Millisecond)
			}
		})
		// A withdrawal that overtakes its deposit is declined, and two deposits then pay for the cart.
		attempt := newShortAttempt("unpayable", 1e6, http.StatusPaymentRequired, http.StatusCreated)
		knownissue.ExpectFailure(t, knownissue.DependsOnTiming("the cart gets a possible outcome once the transfers have ended"),
			hasOutage(t, attempt), "the unpayable cart got no outcome")
		stopTransfers()
		clustertest.WaitUntil(t, "the unpayable cart has an outcome", attempt)
	})
}

func sendKeyedPost(ctx context.Context, url, token, key, body string) (statusCode int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {key}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}
