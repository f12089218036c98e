package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// slowCreator is a cluster that creates rows in the order of their arrival, and has the client's RetryTimeout.
type slowCreator struct {
	mutex  sync.Mutex
	idleAt time.Time
	names  map[string]bool
}

func (s *slowCreator) createRows(rowCount int) (client.CreateCounts, error) {
	const rowDuration, retryTimeout = time.Millisecond, 30 * time.Second
	s.mutex.Lock()
	duration := max(time.Until(s.idleAt), 0) + time.Duration(rowCount)*rowDuration
	s.idleAt = time.Now().Add(duration)
	s.mutex.Unlock()
	if time.Sleep(duration); duration > retryTimeout {
		return client.CreateCounts{}, client.ErrOutcomeUnknown
	}
	return client.CreateCounts{Created: rowCount}, nil
}

func (s *slowCreator) CreateSKUs(_ context.Context, skus []client.NewSKU) (client.CreateCounts, error) {
	return s.createRows(len(skus))
}

func (s *slowCreator) CreateAccounts(_ context.Context, accounts []client.NewAccount) (client.CreateCounts, error) {
	s.mutex.Lock()
	for _, account := range accounts {
		s.names[account.CustomerID] = true
	}
	s.mutex.Unlock()
	return s.createRows(len(accounts))
}

func TestShardsLoadEachRowOnceIntoSlowCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 3
		d, cluster := &Dataset{Prefix: "p", SKUs: 20_000, Accounts: 100_000}, &slowCreator{names: map[string]bool{}}
		var loadedCount atomic.Int64
		var shards sync.WaitGroup
		for index := range shardCount {
			shards.Go(func() {
				if err := d.load(t.Context(), cluster, Shard{Index: index, Count: shardCount}, &loadedCount); err != nil {
					t.Errorf("shard %d: %v", index, err)
				}
			})
		}
		shards.Wait()
		if count := int(loadedCount.Load()); count != d.SKUs+d.getAccountCount() || len(cluster.names) != d.getAccountCount() {
			t.Errorf("%d rows and %d distinct accounts were created, expected %d and %d", count, len(cluster.names), d.SKUs+d.getAccountCount(), d.getAccountCount())
		}
	})
}
