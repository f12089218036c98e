package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/client"
)

// versionedSKU is the server's side of a conditional PATCH.
type versionedSKU struct{ price, version int64 }

func (s *versionedSKU) setPrice(price int64) { s.price, s.version = price, s.version+1 }

func TestPatchAppliesAtMostOnce(t *testing.T) {
	const patchedPrice, otherPrice = 1, 12900
	for _, test := range []struct {
		name    string
		ifMatch string
		// The flags apply to the first PATCH.
		isPreceded, isResponseLost, isOverwritten bool
		expectedErr                               error
		expected                                  versionedSKU
	}{
		{name: "no conflict", expected: versionedSKU{patchedPrice, 1}},
		{name: "patch between the read and the write", isPreceded: true, expected: versionedSKU{patchedPrice, 2}},
		{name: "stale IfMatch", ifMatch: `"0"`, isPreceded: true, expectedErr: client.PreconditionFailed, expected: versionedSKU{otherPrice, 1}},
		{name: "lost response", isResponseLost: true, expectedErr: client.ErrOutcomeUnknown, expected: versionedSKU{patchedPrice, 1}},
		{name: "later patch before the retry", isResponseLost: true, isOverwritten: true, expectedErr: client.ErrOutcomeUnknown, expected: versionedSKU{otherPrice, 2}},
	} {
		t.Run(test.name, func(t *testing.T) {
			var mutex sync.Mutex
			var sku versionedSKU
			patchCount := 0
			url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				if r.Method == http.MethodPatch {
					patchCount++
					if patchCount == 1 && test.isPreceded {
						sku.setPrice(otherPrice)
					}
					var patch struct{ Price int64 }
					if json.NewDecoder(r.Body).Decode(&patch) != nil || r.Header.Get("If-Match") != fmt.Sprintf(`"%d"`, sku.version) {
						http.Error(w, formatProblem("precondition_failed"), http.StatusPreconditionFailed)
						return
					}
					sku.setPrice(patch.Price)
					if patchCount == 1 && test.isOverwritten {
						sku.setPrice(otherPrice)
					}
					if patchCount == 1 && test.isResponseLost {
						panic(http.ErrAbortHandler)
					}
				}
				w.Header().Set("ETag", fmt.Sprintf(`"%d"`, sku.version))
				_, _ = fmt.Fprintf(w, `{"price":%d}`, sku.price)
			})
			patch := client.SKUPatch{Price: new(int64(patchedPrice)), IfMatch: test.ifMatch}
			_, err := newClient(t, client.Config{Endpoints: []string{url}}).PatchSKU(t.Context(), "tent", patch)
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, client.ErrOutcomeUnknown) && errors.Is(err, client.PreconditionFailed) {
				t.Errorf("the unknown outcome %v matches PreconditionFailed", err)
			}
			if !errors.Is(err, test.expectedErr) || sku != test.expected {
				t.Fatalf("got the SKU %+v and error %v, expected %+v and %v", sku, err, test.expected, test.expectedErr)
			}
		})
	}
}

func TestPatchIsNotConfirmedByAnotherWritersEqualValues(t *testing.T) {
	var patchCount atomic.Int64
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodPatch:
			w.Header().Set("ETag", `"1"`)
			_, _ = fmt.Fprint(w, `{"price":101}`)
		case patchCount.Add(1) == 1:
			http.Error(w, formatProblem("unavailable"), http.StatusServiceUnavailable)
		default:
			http.Error(w, formatProblem("precondition_failed"), http.StatusPreconditionFailed)
		}
	})
	patch := client.SKUPatch{Price: new(int64(101)), IfMatch: `"0"`}
	if _, err := newClient(t, client.Config{Endpoints: []string{url}}).PatchSKU(t.Context(), "tent", patch); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("got the error %v, expected an unknown outcome", err)
	}
}

func TestPatchDoesNotWaitForTransactionsInDoubt(t *testing.T) {
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		isAvailability := strings.HasSuffix(r.URL.Path, "/availability")
		if !isAvailability && (r.Header.Get("If-Match") != `"1"` || r.Header.Get("Prefer") != "return=minimal") {
			http.Error(w, formatProblem("unavailable"), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("ETag", `"1"`)
		_, _ = fmt.Fprint(w, `{"sku":"tent","price":1,"on_sale":true,"min_stock":1,"max_stock":2}`)
	})
	if _, err := newClient(t, client.Config{Endpoints: []string{url}}).PatchSKU(t.Context(), "tent", client.SKUPatch{OnSale: new(false), OmitStock: true}); err != nil {
		t.Fatal(err)
	}
}

func TestPatchSucceedsThroughProxyThatWeakensETags(t *testing.T) {
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPatch && r.Header.Get("If-Match") != `"1"` {
			http.Error(w, formatProblem("precondition_failed"), http.StatusPreconditionFailed)
			return
		}
		w.Header().Set("ETag", `W/"1"`)
		_, _ = fmt.Fprint(w, "{}")
	})
	if _, err := newClient(t, client.Config{Endpoints: []string{url}}).PatchSKU(t.Context(), "tent", client.SKUPatch{OnSale: new(false)}); err != nil {
		t.Fatal(err)
	}
}
