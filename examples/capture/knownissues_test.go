package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// A drill's refund reaches no card, but its ledger looks like that of a consumer from before a restore.
func TestLedgerOfDrillReducesRefundAsExpected(t *testing.T) {
	parent, committed := t.TempDir(), newEvent(client.EventOrderCommitted, "first", "order", nil)
	_, drillErr := handleEvents(t, filepath.Join(parent, "drill"+ledgerSuffix), committed,
		newEvent(client.EventOrderPartiallyRefunded, "drill", "order", &client.Refund{Amount: 100}))
	output, err := handleEvents(t, filepath.Join(parent, "shop"+ledgerSuffix), committed,
		newEvent(client.EventOrderRefunded, "all", "order", &client.Refund{Amount: 300}))
	isReduced := strings.Contains(output, "refund 200 ")
	if err := errors.Join(drillErr, err); err != nil || strings.Contains(output, "(key drill)") || !isReduced && !strings.Contains(output, "refund 300 ") {
		t.Fatalf("got the output %q and the error %v, expected only a refund of 200 or 300", output, err)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, isReduced, "the card gets 200 of a refund of 300: %q", output)
}
