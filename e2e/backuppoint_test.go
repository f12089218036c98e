package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backup"
)

func findCustomerInGroup(l *layout.Layout, group string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("customer-", i); l.Groups[l.FindGroup(layout.Order, layout.HashSlot([]byte(name)))].Name == group {
			return name
		}
	}
}

// A client moves money between two customers while the second one's barrier is delayed. They have no participant in
// common, whose votes would carry the barrier.
func TestBackupHasNoWriteWithoutThoseAcknowledgedBeforeIt(t *testing.T) {
	t.Parallel()
	for name, maxDelay := range map[string]time.Duration{"short delay": 200 * time.Millisecond, "delay beyond the pause": time.Minute} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.Start(t, clustertest.Options{GroupCounts: config.GroupCounts{OrderGroups: 2, InventoryGroups: 1, PaymentGroups: 2}})
			store, ctx := openGoClient(t, getAdminConfig(c)), t.Context()
			payer, payee := findCustomerInGroup(c.GetConfig().Layout, "order-0"), findCustomerInGroup(c.GetConfig().Layout, "order-1")
			_, err := store.Deposit(ctx, payer, "funds", 1)
			c.RequireNoError(err)
			var once sync.Once
			var transferErr error
			transferred := make(chan struct{})
			transferMoney := func() {
				defer close(transferred)
				if _, transferErr = store.Withdraw(ctx, payer, "transfer", 1); transferErr == nil {
					_, transferErr = store.Deposit(ctx, payee, "transfer", 1)
				}
			}
			cluster := openFilteredCluster(t, c, func(group string, action *schema.Maintenance) (bool, bool) {
				if action.Action == schema.StartBackup && group == "order-1" {
					once.Do(func() {
						sendMaintenance(t, c, "order-0", *action)
						go transferMoney()
						select {
						case <-transferred:
						case <-time.After(maxDelay):
						}
					})
				}
				return false, false
			})
			summary, err := cluster.Backup(ctx, t.TempDir(), new(backup.Progress))
			c.RequireNoError(err)
			<-transferred
			c.RequireNoError(transferErr)
			if summary.AccountCount == 2 && summary.OutcomeCount != 3 {
				t.Errorf("the backup %+v has the deposit without the withdrawal before it", summary)
			}
		})
	}
}
