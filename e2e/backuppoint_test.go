package e2e

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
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

// The delay of the command's EndPause exceeds the timeout of a write.
func TestDistantBackupFailsNoWrite(t *testing.T) {
	t.Parallel()
	if failure := writeDuringDistantBackup(t, func(*schema.Maintenance) bool { return false }); failure != "" {
		t.Fatalf("a deposit during the backup got %s", failure)
	}
}

// writeDuringDistantBackup returns the status code and body of the first deposit that fails, or "" after a successful backup.
func writeDuringDistantBackup(t *testing.T, isRequestLost func(*schema.Maintenance) bool) string {
	c := clustertest.Start(t, clustertest.Options{})
	createShop(t, c, 10, 1000)
	ctx, cancel := context.WithCancel(t.Context())
	var command sync.WaitGroup
	defer command.Wait()
	defer cancel()
	cluster := openFilteredCluster(t, c, func(_ string, action *schema.Maintenance) (bool, bool) {
		if action.Action == schema.EndPause {
			select {
			case <-time.After(gateway.DefaultTimeout + time.Second):
			case <-ctx.Done():
			}
		}
		return isRequestLost(action), false
	})
	var backupErr error
	command.Go(func() {
		defer cancel()
		_, backupErr = cluster.Backup(ctx, t.TempDir(), new(backup.Progress))
	})
	for i := 0; ctx.Err() == nil; i++ {
		response, body := sendAPIRequest(t, http.MethodPost, c.ListAPIURLs()[0]+"/v1/customers/alice/deposits", c.Tokens.Admin[0], fmt.Sprint(i), `{"amount":1}`)
		if response.StatusCode >= http.StatusMultipleChoices {
			return fmt.Sprintf("%d %s", response.StatusCode, body)
		}
		time.Sleep(50 * time.Millisecond)
	}
	command.Wait()
	c.RequireNoError(backupErr)
	return ""
}

// No node runs the pause, so the command takes over, and the pause's timeout grows to cover its delayed EndPause.
func TestDistantBackupWithFailedDelegationFailsWritesAsExpected(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var firstPauseID, lastPauseID uint64
	failure := writeDuringDistantBackup(t, func(action *schema.Maintenance) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if action.Action != schema.StartPause || action.BackupID == lastPauseID {
			return false
		}
		firstPauseID, lastPauseID = cmp.Or(firstPauseID, action.BackupID), action.BackupID
		return lastPauseID != firstPauseID // The first request of each later attempt is the delegation.
	})
	if failure != "" && !strings.HasPrefix(failure, "503 ") {
		t.Fatalf("a deposit during the backup got %s, expected 503", failure)
	}
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("the backup finishes, and each deposit commits or gets 503"), failure != "", "a deposit during the backup got %s", failure)
}
