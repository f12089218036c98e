package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/salvage"
)

// describeFiles returns the modification time of each file and directory, with a file's checksum.
func describeFiles(t *testing.T, directory string) map[string]string {
	t.Helper()
	descriptions := map[string]string{}
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		var content []byte
		if err == nil && !info.IsDir() {
			content, err = os.ReadFile(path)
		}
		if err == nil {
			descriptions[path] = fmt.Sprint(info.ModTime(), sha256.Sum256(content))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return descriptions
}

func extractFixture(t *testing.T, name string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	if err := extractArchive(filepath.Join(fixtureDirectory, name+fixtureSuffix), directory); err != nil {
		t.Fatal(err)
	}
	return directory
}

// dumpFixture requires that no disk changes.
func dumpFixture(t *testing.T, directory string) (dumps []string, output string) {
	t.Helper()
	before, outputDirectory := describeFiles(t, directory), t.TempDir()
	disks, _ := filepath.Glob(filepath.Join(directory, "data", "*")) // The pattern is valid.
	for _, disk := range disks {
		dumps = append(dumps, filepath.Join(outputDirectory, filepath.Base(disk)))
		output += requireCommand(t, "dump", "--data", disk, "--config", directory, "--out", dumps[len(dumps)-1])
	}
	if !maps.Equal(before, describeFiles(t, directory)) {
		t.Errorf("dump has changed a file in %s", directory)
	}
	return dumps, output
}

func requireSalvagedHistory(t *testing.T, result *salvaged, directory string) {
	runStep(t, "restored", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireCommand("restore", "--from", result.path)
		c.RequireCommand("audit")
		requireRecordedHistory(t, c, filepath.Join(directory, historyFileName))
	})
}

// requireUnverifiedTransfers returns sources with the flag without which salvage must refuse them.
func requireUnverifiedTransfers(t *testing.T, sources []string) []string {
	t.Helper()
	const flag = "--accept-unverified-transfers"
	requireSalvageError(t, flag, sources...)
	return append(slices.Clone(sources), flag)
}

// The fixtures' clusters were killed with undecided prepares and undelivered decisions.
func TestSalvageOfDisksOfEarlierReleases(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"format-1", "format-2", "release-2", "release-3", "release-4", "release-4-resized", "release-5", "release-5-resized"} {
		t.Run(name, func(t *testing.T) {
			directory := extractFixture(t, name)
			dumps, output := dumpFixture(t, directory)
			if strings.Contains(output, "damage") {
				t.Errorf("dump reports damage:\n%s", output)
			}
			if name < "release-3" { // Their participants stored no position of their transfers.
				dumps = requireUnverifiedTransfers(t, dumps)
			}
			result := runSalvage(t, dumps...)
			for _, c := range result.Corrections {
				if strings.HasSuffix(string(c.Kind), "_voided") || c.Kind == salvage.Compensation || c.Kind == salvage.UnidentifiedSupply {
					t.Errorf("the report has %+v, although no disk is lost", c)
				}
			}
			requireSalvagedHistory(t, result, directory)
		})
	}
}

// Each table is intact on some member, but no replica that has several is intact.
func TestSalvageOfDamagedDisks(t *testing.T) {
	t.Parallel()
	directory := extractFixture(t, "release-3")
	stores, _ := filepath.Glob(filepath.Join(directory, "data", "*", "state", "*")) // The patterns are valid.
	memberCounts := map[string]int{}
	for i, store := range stores {
		tables, _ := filepath.Glob(filepath.Join(store, "*.sst"))
		member := memberCounts[filepath.Base(store)]
		if memberCounts[filepath.Base(store)]++; len(tables) == 1 && member == 0 {
			continue
		}
		path := tables[member%len(tables)]
		content, err := os.ReadFile(path)
		if content[0] ^= 1; i%2 == 0 {
			err = errors.Join(err, os.WriteFile(path, content, 0o600))
		} else {
			err = errors.Join(err, os.Remove(path))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	dumps, output := dumpFixture(t, directory)
	for _, table := range []string{"records", "rows", "charges"} {
		if !strings.Contains(output, "some "+table+" are unreadable") {
			t.Errorf("dump reports no damaged %s:\n%s", table, output)
		}
	}
	result := runSalvage(t, dumps...)
	result.requireAnyListed(t, salvage.DamagedSource)
	requireSalvagedHistory(t, result, directory)
}

// The second release wrote the backup after its trust-disk had accepted the loss of the charge with auth-1, which it did not record.
func TestSalvageKeepsAuthorizationOfLostChargeUsed(t *testing.T) {
	t.Parallel()
	result := runSalvage(t, "testdata/backups/lost_charge")
	result.requireListed(t, salvage.ChargeRecovered, "ann")
	result.restore(t, func(s shop) {
		for order, err := range s.ListCustomerOrders(s.t.Context(), "ann", client.ListOptions{}) {
			s.c.RequireNoError(err)
			order.IdempotencyKey, order.Payment = "cart-2", client.Payment{Authorization: "auth-1", Amount: order.Total}
			if _, err := s.Checkout(s.t.Context(), order.CheckoutRequest); !errors.Is(err, client.AuthorizationUsed) {
				s.t.Errorf("another checkout with auth-1 got the error %v, expected %s", err, client.AuthorizationUsed)
			}
			return
		}
		s.t.Error("ann has no order")
	})
}

func TestDumpRefusesWrongInput(t *testing.T) {
	t.Parallel()
	c, fixture, output := clustertest.Start(t, singleGroups), extractFixture(t, "release-3"), filepath.Join(t.TempDir(), "dump")
	stopped := filepath.Join(fixture, "data", "order-1")
	for expected, arguments := range map[string][]string{
		"stop the node first":            {"--data", c.GetDataDirectory("order-1"), "--out", output},
		"is not a node's data directory": {"--data", t.TempDir(), "--out", output},
		"with --config":                  {"--data", stopped, "--out", output},
		"belongs to cluster":             {"--data", stopped, "--out", output, "--config", c.GetConfigDirectory()},
		"is inside the input":            {"--data", stopped, "--out", filepath.Join(stopped, "dump"), "--config", fixture},
		"is not empty":                   {"--data", stopped, "--out", filepath.Join(fixture, backupDirectoryName), "--config", fixture},
	} {
		if text, err := clustertest.RunCommand(t, append([]string{"dump"}, arguments...)...); err == nil || !strings.Contains(text+err.Error(), expected) {
			t.Errorf("dump %v returned the error %v, expected one with %q", arguments, err, expected)
		}
	}
	requireCommand(t, "dump", "--data", stopped, "--out", output, "--config", fixture)
	requireCommandError(t, c, "this is a dump", "restore", "--from", output)
	other, _ := dumpFixture(t, extractFixture(t, "release-2"))
	requireSalvageError(t, "is from cluster", output, other[0])
}

// The payment group of each fixture lost a deposit of 5 and two sales, and trust-disk accepted that. Only the third release
// recorded the loss. The second one's deposit precedes the first lost charge, so nothing shows whether the balance has it.
func TestSalvageRepairsLossesThatEarlierReleasesAccepted(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]struct {
		balance int64
		deposit salvage.Kind
	}{"release-2": {700, salvage.UnverifiedTransfer}, "release-3": {705, salvage.TransferApplied}} {
		t.Run(name, func(t *testing.T) {
			directory := openFixtureDirectory(t, filepath.Join(acceptedLossDirectory, name+fixtureSuffix))
			stored, _ := dumpFixture(t, directory)
			sources, output := map[string][]string{"disks": stored, "backup": {filepath.Join(directory, backupDirectoryName)}}, t.TempDir()
			t.Run("upgraded", func(t *testing.T) {
				c := clustertest.StartWithoutBootstrap(t, clustertest.Options{Directory: directory}) // With a recorded loss it never becomes ready.
				sources["upgraded backup"] = []string{filepath.Join(output, "backup")}
				takeBackup(c, sources["upgraded backup"][0])
				sources["upgraded disks"] = mixDumps(killAndDump(t, c, output), nil)
			})
			for sourceName, paths := range sources {
				t.Run(sourceName, func(t *testing.T) {
					result := runSalvage(t, requireUnverifiedTransfers(t, paths)...)
					result.requireListed(t, expected.deposit, "lost-deposit")
					result.restore(t, func(s shop) {
						s.requireTotals(6, expected.balance)
						if _, err := s.Checkout(s.t.Context(), newCardCheckout("reuse", 1, "auth-1")); !errors.Is(err, client.AuthorizationUsed) {
							s.t.Errorf("another checkout with auth-1 got the error %v, expected %s", err, client.AuthorizationUsed)
						}
						s.refund(s.buy("lost-sale", 1, ""))
						s.requireTotals(7, expected.balance+100)
					})
				})
			}
		})
	}
}
