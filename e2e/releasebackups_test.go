package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/history"
)

// backupFixtures have a backup that their release wrote. Version 1 has no position that a later point could be compared with.
var backupFixtures = map[string][]string{
	"release-2": {"divergent", "divergent"},
	"release-3": {"included", "latest"},
}

func TestBackupsOfEarlierReleasesSurviveLaterBackupsAndRestoreWhole(t *testing.T) {
	t.Parallel()
	for name, expectedStates := range backupFixtures {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			if err := errors.Join(extractArchive(filepath.Join(fixtureDirectory, name+fixtureSuffix), directory), createFixtureConfig(t, directory)); err != nil {
				t.Fatal(err)
			}
			backupDirectory := filepath.Join(directory, backupDirectoryName)
			var pointIDs [2]string
			runStep(t, "upgraded", clustertest.Options{Directory: directory}, func(t *testing.T, c *clustertest.Cluster) {
				pointIDs[0] = listPoints(t, c, backupDirectory)[0].ID
				pointIDs[1] = takeBackup(c, backupDirectory).ID
				requirePointStates(t, c, backupDirectory, expectedStates...)
			})
			for i, historyName := range []string{backupHistoryFileName, historyFileName} {
				t.Run(historyName, func(t *testing.T) {
					c := clustertest.StartWithoutBootstrap(t, clustertest.Options{GroupCounts: restoreTargets["more groups"]})
					c.RequireCommand("restore", "--from", backupDirectory, "--point", pointIDs[i])
					requireRecordedHistory(t, c, filepath.Join(directory, historyName))
				})
			}
		})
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
