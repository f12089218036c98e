package e2e

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backup"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/history"
)

// pointStatesByFixture has the result of a backup into each fixture's backup directory, which the first release lacks.
var pointStatesByFixture = map[string][]string{
	"format-1":          {"latest"},
	"release-2":         {"included", "latest"},
	"release-3":         {"included", "latest"},
	"release-4":         {"included", "latest"},
	"release-4-resized": {"included", "latest"},
	"release-5":         {"included", "latest"},
	"release-5-resized": {"included", "latest"},
}

func TestBackupsOfEarlierReleasesSurviveLaterBackupsAndRestoreWhole(t *testing.T) {
	t.Parallel()
	for name, expectedStates := range pointStatesByFixture {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			if err := errors.Join(extractArchive(filepath.Join(fixtureDirectory, name+fixtureSuffix), directory), createFixtureConfig(t, directory)); err != nil {
				t.Fatal(err)
			}
			backupDirectory := filepath.Join(directory, backupDirectoryName)
			var points backup.Listing
			var originalFeed map[string][]string
			runStep(t, "upgraded", clustertest.Options{Directory: directory}, func(t *testing.T, c *clustertest.Cluster) {
				takeBackup(c, backupDirectory)
				requirePointStates(t, c, backupDirectory, expectedStates...)
				points, originalFeed = listPoints(t, c, backupDirectory), listEventIDsByCustomer(t, c)
			})
			for i, point := range points {
				t.Run(point.ID, func(t *testing.T) {
					c := clustertest.StartWithoutBootstrap(t, clustertest.Options{GroupCounts: restoreTargets["more groups"]})
					c.RequireCommand("restore", "--from", backupDirectory, "--point", point.ID)
					historyName := historyFileName
					if i < len(points)-1 {
						historyName = backupHistoryFileName
					} else if feed := listEventIDsByCustomer(t, c); len(feed) == 0 || !maps.EqualFunc(feed, originalFeed, slices.Equal) {
						t.Errorf("the restored feed is %v, expected %v", feed, originalFeed)
					}
					requireRecordedHistory(t, c, filepath.Join(directory, historyName))
				})
			}
		})
	}
}

func listEventIDsByCustomer(t *testing.T, c *clustertest.Cluster) map[string][]string {
	store, ids := openGoClient(t, getAdminConfig(c)), map[string][]string{}
	for options := (client.ListOptions{}); ; {
		page, err := store.GetEvents(t.Context(), options)
		c.RequireNoError(err)
		if len(page.Data) == 0 {
			return ids
		}
		for _, event := range page.Data {
			ids[event.Order.CustomerID] = append(ids[event.Order.CustomerID], event.EventID)
		}
		options.Cursor = page.NextCursor
	}
}

// requireRecordedHistory replays the keys of a fixture's clients, and checks the cluster's rows and feed against their answers.
func requireRecordedHistory(t *testing.T, cluster *clustertest.Cluster, path string) {
	encoded, err := os.ReadFile(path)
	var recorded history.History
	cluster.RequireNoError(errors.Join(err, json.Unmarshal(encoded, &recorded)))
	c := &checkedCluster{Cluster: cluster, t: t}
	c.setRecorder(history.ResumeRecorder(getAdminConfig(cluster), recorded))
	if report := c.checkHistory(); report.Outcomes["checkout"] == 0 || report.Outcomes["refund"] == 0 {
		t.Errorf("the fixture has the outcomes %v, expected checkouts and refunds", report.Outcomes)
	}
}

// The second release wrote the backup, of a feed in which a refund preceded the order that it allowed under a purchase_limit of 1.
func TestRestoreOfVersion1KeepsRefundBeforeTheOrderThatItAllowed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireCommand("restore", "--from", "testdata/backups/refund_before_order")
	page, err := openGoClient(t, getAdminConfig(c)).GetEvents(t.Context(), client.ListOptions{})
	c.RequireNoError(err)
	var types []string
	for _, event := range page.Data {
		types = append(types, event.Type)
	}
	if expected := []string{"order.committed", "order.refunded", "order.committed"}; !slices.Equal(types, expected) {
		t.Errorf("the feed has %v, expected %v", types, expected)
	}
}

// The second release wrote the backup after its trust-disk had accepted the loss of a card charge, which it did not record.
func TestRestoreRefusesOrderWithoutCharge(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	requireCommandError(t, c, "checkoutdb salvage --from", "restore", "--from", "testdata/backups/lost_charge")
	requireDepositResult(t, c, "unchanged", "created_at")
}

func TestRestoreThatEarlierReleaseLeftUnfinishedIsNamed(t *testing.T) {
	t.Parallel()
	const path = "testdata/backups/refund_before_order"
	directory, err := backupfile.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	c := clustertest.Start(t, singleGroups)
	manifest, err := directory.SelectPoint("")
	c.RequireNoError(err)
	c.RequireCommand("stop-writes")
	for _, group := range listGroupNames(c) {
		sendMaintenance(t, c, group, schema.Maintenance{Action: schema.StartRestore, BackupID: manifest.LegacyID, Number: manifest.MaxTerm})
	}
	requireCommandError(t, c, "an earlier release began", "restore", "--from", path)
}
