package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func TestConsumerOfThirdReleaseCapturesPartialRefundAsExpected(t *testing.T) {
	t.Parallel()
	consumer := buildRevision(t, "47213b0", "./examples/capture")
	c := clustertest.Start(t, clustertest.Options{})
	store, cart := createShop(t, c, 10, 0), newTentCheckout("cart", 3)
	cart.Payment = client.Payment{Authorization: "card", Amount: 300}
	order, err := store.Checkout(t.Context(), cart)
	c.RequireNoError(err)
	_, err = store.RefundPart(t.Context(), order.OrderID, "part", client.PartialRefund{Amount: 50})
	c.RequireNoError(err)
	command := exec.CommandContext(t.Context(), consumer, "-endpoints", c.ListAPIURLs()[0], "-cursor-file", filepath.Join(t.TempDir(), "cursor"), "-exit-when-idle")
	command.Env = append(os.Environ(), "CHECKOUTDB_TOKEN="+c.Tokens.Admin[0])
	output, err := command.Output()
	c.RequireNoError(err)
	knownissue.ExpectFailure(t, knownissue.Deterministic, strings.Count(string(output), "capture 300") > 1, "the consumer printed %q", output)
}
