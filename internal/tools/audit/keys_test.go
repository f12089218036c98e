package audit

import (
	"hash/maphash"
	"testing"

	"heathmoor.example/checkoutdb/client"
)

func TestKeyIsRememberedBeyondOneFilter(t *testing.T) {
	k, order, other := (&auditor{seed: maphash.MakeSeed()}).newKeyChecker(), new(client.Order), new(client.Order)
	order.IdempotencyKey, other.IdempotencyKey = "repeated", "other"
	if k.addKey(order) {
		t.Error("the first key is a candidate")
	}
	for range maxFilteredKeyCount {
		k.addKey(other)
	}
	if !k.addKey(order) {
		t.Errorf("the key is no candidate after %d other orders", maxFilteredKeyCount)
	}
}
