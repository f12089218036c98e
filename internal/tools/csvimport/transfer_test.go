package csvimport

import (
	"context"
	"fmt"
	"iter"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// slowLinkStore is an empty cluster behind a link that sends one request after the other, and has the client's RetryTimeout.
type slowLinkStore struct {
	fakeStore
	rowDuration time.Duration

	mutex                  sync.Mutex
	idleAt                 time.Time
	rowCount, requestCount int
}

func (s *slowLinkStore) CreateSKUs(_ context.Context, skus []client.NewSKU) (client.CreateCounts, error) {
	s.mutex.Lock()
	duration := max(time.Until(s.idleAt), 0) + time.Duration(len(skus))*s.rowDuration
	s.idleAt, s.rowCount, s.requestCount = time.Now().Add(duration), s.rowCount+len(skus), s.requestCount+1
	s.mutex.Unlock()
	if time.Sleep(duration); duration > 30*time.Second {
		return client.CreateCounts{}, os.ErrDeadlineExceeded
	}
	return client.CreateCounts{Created: len(skus)}, nil
}

func TestRequestSizeFollowsThroughput(t *testing.T) {
	const rowCount = 120_000
	text := []byte("sku,price,stock\n")
	for i := range rowCount {
		text = fmt.Appendf(text, "S%d,1,1\n", i)
	}
	file, err := Read(strings.NewReader(string(text)), Options{Kind: SKUs})
	if err != nil {
		t.Fatal(err)
	}
	// A row of 130 bytes takes 0.5 ms at 2 Mbit/s.
	for rowDuration, maxRequestCount := range map[time.Duration]int{time.Microsecond: 40, 500 * time.Microsecond: 200, 5 * time.Millisecond: 480} {
		synctest.Test(t, func(t *testing.T) {
			store := &slowLinkStore{rowDuration: rowDuration}
			if _, err := file.Import(t.Context(), store, false, func(int, int) {}); err != nil || store.rowCount != rowCount || store.requestCount > maxRequestCount {
				t.Errorf("at %v per row, %d requests sent %d rows with the error %v; expected at most %d requests, and %d rows",
					rowDuration, store.requestCount, store.rowCount, err, maxRequestCount, rowCount)
			}
		})
	}
}

// resizingStore invalidates the cursor of its first scans.
type resizingStore struct {
	fakeStore
	cutoverCount int
}

func (s *resizingStore) ListSKUs(ctx context.Context, options client.ListOptions) iter.Seq2[client.SKU, error] {
	if s.cutoverCount == 0 {
		return s.fakeStore.ListSKUs(ctx, options)
	}
	s.cutoverCount--
	return func(yield func(client.SKU, error) bool) {
		yield(client.SKU{}, &client.APIError{Code: client.CursorInvalidated})
	}
}

func TestScanStartsAgainAfterCutover(t *testing.T) {
	file, err := Read(strings.NewReader("sku,price,stock\nTENT,1,1\n"), Options{Kind: SKUs})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		store := &resizingStore{cutoverCount: 3}
		if result, err := file.Import(t.Context(), store, true, func(int, int) {}); err != nil || result.Created != 1 || store.cutoverCount != 0 {
			t.Errorf("the result is %+v with the error %v and %d cutovers left, expected 1 row to create", result, err, store.cutoverCount)
		}
	})
}
