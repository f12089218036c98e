package e2e

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestFirstTimeShopperPaysByCardAndIsRefunded(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	admin, config, ctx := createShop(t, c, 10, 0), getAdminConfig(c), t.Context()
	config.Token = c.Tokens.Storefront[0]
	storefront, request := openGoClient(t, config), newTentCheckout("first", 1)
	request.CustomerID, request.Payment = "guest", client.Payment{Authorization: "auth_81", Amount: 100}
	order, err := storefront.Checkout(ctx, request)
	c.RequireNoError(err)
	request.IdempotencyKey = "second"
	if _, err := storefront.Checkout(ctx, request); !strings.Contains(fmt.Sprint(err), "authorization_used") {
		t.Errorf("a second key with the same authorization got the error %v, expected authorization_used", err)
	}
	_, err = admin.RefundOrder(ctx, order.OrderID, "refund", true)
	c.RequireNoError(err)
	refunded, err := storefront.GetOrder(ctx, order.OrderID)
	c.RequireNoError(err)
	charge, err := storefront.GetCharge(ctx, order.OrderID)
	c.RequireNoError(err)
	if !order.RefundedAt.IsZero() || refunded.RefundedAt.IsZero() || !charge.RefundedAt.Equal(refunded.RefundedAt) {
		t.Errorf("refunded_at was %v before the refund, and is %v in the order and %v in the charge", order.RefundedAt, refunded.RefundedAt, charge.RefundedAt)
	}
	if account, err := storefront.GetAccount(ctx, "guest"); !strings.Contains(fmt.Sprint(err), "not_found") {
		t.Errorf("the shopper has the account %+v with the error %v, expected not_found", account, err)
	}
	c.RequireCommand("audit")
}
