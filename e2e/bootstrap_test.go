package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/bootstrap"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

type bootstrapCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startEmptyNodes(t *testing.T) *bootstrapCluster {
	t.Parallel()
	return &bootstrapCluster{clustertest.StartWithoutBootstrap(t, clustertest.Options{}), t}
}

func (c *bootstrapCluster) callNode(name, method, path string, body, result any) error {
	node, err := c.GetConfig().FindNode(name)
	c.RequireNoError(err)
	return c.GetOperator().Call(c.t.Context(), node, method, path, body, result)
}

func (c *bootstrapCluster) createAccount() error {
	return c.callNode("order-1", http.MethodPost, "/v1/accounts", map[string]any{"accounts": []any{map[string]any{"customer_id": "ann", "balance": 5}}}, nil)
}

func (c *bootstrapCluster) requireAccount() {
	c.t.Helper()
	c.RequireReady()
	c.RequireNoError(c.callNode("order-1", http.MethodGet, "/v1/customers/ann/account", nil, nil))
}

func (c *bootstrapCluster) requireStatusCode(expected int, err error) {
	c.t.Helper()
	if responseErr := (*operator.ResponseError)(nil); !errors.As(err, &responseErr) || responseErr.StatusCode != expected {
		c.t.Fatalf("the request returned %v, expected status %d", err, expected)
	}
}

// requireEmptyGroups first waits for the timeout of a checkout, in which nodes that create groups by themselves would do so.
func (c *bootstrapCluster) requireEmptyGroups(names ...string) {
	c.t.Helper()
	c.RequireNoError(c.WaitForListeners(c.t.Context(), names...))
	c.requireStatusCode(http.StatusServiceUnavailable, c.callNode("order-1", http.MethodPost, "/v1/customers/ann/checkouts/key/cancel", nil, nil))
	c.requireStatusCode(http.StatusServiceUnavailable, c.callNode(names[0], http.MethodGet, "/v1/routing", nil, nil))
	for _, name := range names {
		var status control.Status
		c.RequireNoError(c.callNode(name, http.MethodGet, "/v1/status", nil, &status))
		if slices.ContainsFunc(status.Groups, func(group control.GroupStatus) bool { return !group.IsEmpty }) {
			c.t.Fatalf("node %s has the groups %+v, expected only empty ones", name, status.Groups)
		}
	}
}

func (c *bootstrapCluster) requireRefusal(expected string) {
	c.t.Helper()
	if output, err := c.RunCommand("bootstrap"); err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Fatalf("bootstrap returned %v and %q, expected an error with %q", err, output, expected)
	}
}

func (c *bootstrapCluster) requireOutput(expected string) {
	c.t.Helper()
	if output := c.RequireCommand("bootstrap"); !strings.Contains(output, expected) {
		c.t.Fatalf("bootstrap printed %q, expected %q", output, expected)
	}
}

// swapDisks restarts nodes on the data directories that the previous call has removed, or on empty ones.
func (c *bootstrapCluster) swapDisks(names ...string) {
	c.t.Helper()
	c.swapDirectories(names...)
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, names...))
}

// swapDirectories is swapDisks without the restart.
func (c *bootstrapCluster) swapDirectories(names ...string) {
	c.t.Helper()
	c.RequireNoError(c.Kill(names...))
	for _, name := range names {
		current := c.GetDataDirectory(name)
		c.RequireNoError(errors.Join(os.MkdirAll(current+".other", 0o700),
			os.Rename(current, current+".swap"), os.Rename(current+".other", current), os.Rename(current+".swap", current+".other")))
	}
}

// interruptBootstrap leaves the state of a command that has recorded the disks, and has created the groups only on names.
func (c *bootstrapCluster) interruptBootstrap(names ...string) config.BootstrapRecord {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	if err := bootstrap.Run(ctx, c.GetOperator(), bootstrap.Options{OnCreation: cancel}); !errors.Is(err, context.Canceled) {
		c.t.Fatalf("Run returned %v, expected its cancellation", err)
	}
	record, err := c.GetConfig().LoadBootstrapRecord()
	c.RequireNoError(err)
	for _, name := range names {
		c.RequireNoError(c.callNode(name, http.MethodPost, "/v1/bootstrap", control.Bootstrap{DiskID: record.DiskIDs[name]}, nil))
	}
	return record
}

func TestEmptyDisksNeverFormSecondCluster(t *testing.T) {
	c := startEmptyNodes(t)
	names := c.ListNodes()
	c.requireEmptyGroups(names...)
	c.requireOutput("Created")
	c.RequireNoError(c.createAccount())
	c.RequireNoError(c.Kill("payment-5"))
	c.requireOutput("already bootstrapped")

	c.swapDisks(names...)
	c.requireRefusal("already bootstrapped on other disks")
	// An earlier release's directory and a node's export have no record.
	c.RequireNoError(os.Remove(c.GetConfig().GetBootstrapPath()))
	c.requireRefusal("bootstrap.toml is missing")
	c.requireEmptyGroups(names...)

	c.swapDisks(names...)
	c.requireOutput("already bootstrapped")
	c.requireAccount()
}

func TestBootstrapWithStaleDirectoryCreatesNothingBesideOneOriginalDisk(t *testing.T) {
	c := startEmptyNodes(t)
	c.requireOutput("Created")
	c.RequireNoError(c.GetConfig().SaveBootstrapRecord(config.BootstrapRecord{State: config.BootstrapNew}))
	emptyNames := slices.DeleteFunc(c.ListNodes(), func(name string) bool { return name == "payment-5" })
	c.swapDisks(emptyNames...)

	c.RequireNoError(c.Kill("payment-5"))
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	if err := bootstrap.Run(ctx, c.GetOperator(), bootstrap.Options{OnWait: cancel}); !strings.Contains(fmt.Sprint(err), "node payment-5 is unreachable") {
		t.Fatalf("Run returned %v, expected a wait for payment-5", err)
	}
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, "payment-5"))
	c.requireRefusal("already bootstrapped on other disks")
	c.requireEmptyGroups(emptyNames[:5]...)
}

// startWithStaleDirectory returns a cluster with an account, whose directory is a copy from before its bootstrap.
func startWithStaleDirectory(t *testing.T) *bootstrapCluster {
	c := startEmptyNodes(t)
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, c.ListNodes()...)) // Marks of empty logs are no evidence.
	restoreFiles := c.copyBootstrapFiles()
	c.requireOutput("Created")
	c.RequireNoError(c.createAccount())
	restoreFiles()
	return c
}

// copyBootstrapFiles returns a function that puts copies of the present files in their place, with their modification times.
func (c *bootstrapCluster) copyBootstrapFiles() (restoreFiles func()) {
	copyFiles := func(arguments ...string) {
		_, err := clustertest.RunProgram(c.t.Context(), "", "cp", append([]string{"-a", "--remove-destination"}, arguments...)...)
		c.RequireNoError(err)
	}
	directory := c.t.TempDir()
	copyFiles(c.GetConfig().GetBootstrapPath(), c.GetConfig().GetPermitPath(), directory)
	return func() { copyFiles(directory+"/.", c.GetConfigDirectory()) }
}

// requireDiskCode returns the code in the refusal of a bootstrap with arguments.
func (c *bootstrapCluster) requireDiskCode(arguments ...string) string {
	c.t.Helper()
	output, err := c.RunCommand(append([]string{"bootstrap"}, arguments...)...)
	match := regexp.MustCompile(`--confirm-disks ([0-9a-f]{12})\s*$`).FindStringSubmatch(fmt.Sprint(err))
	if match == nil {
		c.t.Fatalf("bootstrap returned %v and %q, expected a refusal with a code", err, output)
	}
	return match[1]
}

func TestBootstrapWithStaleDirectoryCreatesNothingBesideOneHighWaterMark(t *testing.T) {
	c := startWithStaleDirectory(t)
	names := c.ListNodes()
	c.swapDirectories(names...)
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, slices.DeleteFunc(c.ListNodes(), func(name string) bool { return name == "payment-5" })...))
	for range 2 { // The first start on the empty disk must keep the evidence.
		c.RequireNoError(c.Restart(devcluster.RestartOptions{}, "payment-5"))
	}
	c.requireRefusal("already bootstrapped on other disks")
	c.requireEmptyGroups(names...)

	c.swapDisks(names...)
	c.requireOutput("already bootstrapped")
	c.requireAccount()
}

// Every disk, every machine's memory and the content of every file then equal those of a first start.
func TestStaleDirectoryBootstrapsNoRebootedEmptyMachines(t *testing.T) {
	c := startWithStaleDirectory(t)
	c.swapDisks(c.ListNodes()...)
	c.requireDiskCode()
	c.requireEmptyGroups(c.ListNodes()...)

	c.swapDisks(c.ListNodes()...)
	c.requireAccount()
}

func TestConfirmationInCopiedDirectoryCoversOnlyItsDisks(t *testing.T) {
	c := startEmptyNodes(t)
	restoreFiles := c.copyBootstrapFiles()
	restoreFiles()
	code := c.requireDiskCode()
	c.RequireCommand("bootstrap", "--confirm-disks", code)
	c.RequireNoError(c.createAccount())

	restoreFiles()
	c.swapDisks(c.ListNodes()...)
	c.requireDiskCode("--confirm-disks", code)
	c.requireEmptyGroups(c.ListNodes()...)
}

func TestBootstrapFailsAtNodesOfAnotherCluster(t *testing.T) {
	c := startEmptyNodes(t)
	other, err := config.Create(t.TempDir(), config.Topology{Nodes: c.GetConfig().Nodes})
	c.RequireNoError(err)
	if _, err := clustertest.RunCommand(t, "bootstrap", "--config", other.Directory); !strings.Contains(fmt.Sprint(err), "has another admin token or cluster") {
		t.Fatalf("bootstrap returned %v, expected a refusal", err)
	}
	c.requireEmptyGroups(c.ListNodes()...)
}

func TestInterruptedBootstrapContinuesAfterRebootAndLossOfTwoDisks(t *testing.T) {
	c := startEmptyNodes(t)
	c.interruptBootstrap("order-1", "order-2", "payment-1", "payment-2", "payment-3")
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, c.ListNodes()...))
	c.swapDisks("order-1", "order-5")
	c.requireOutput("Created")
	c.RequireNoError(c.createAccount())
	c.requireAccount()
}

// The groups can serve before the command has recorded its end.
func TestInterruptedBootstrapRefusesOtherDisks(t *testing.T) {
	c := startEmptyNodes(t)
	names := c.ListNodes()
	record := c.interruptBootstrap(names...)
	c.RequireReady()
	c.RequireNoError(c.createAccount())

	c.RequireNoError(c.Kill(names...))
	for _, name := range names {
		c.RequireNoError(errors.Join(os.RemoveAll(filepath.Join(c.GetDataDirectory(name), "wal")), os.RemoveAll(filepath.Join(c.GetDataDirectory(name), "state"))))
	}
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, names...))
	c.RequireNoError(c.WaitForListeners(t.Context(), names...))
	c.requireRefusal("has started on other disks")
	c.requireStatusCode(http.StatusConflict, c.callNode("order-1", http.MethodPost, "/v1/bootstrap", control.Bootstrap{DiskID: record.DiskIDs["order-1"]}, nil))
	c.requireEmptyGroups(names...)
}

// copyEmptyDisks returns a function that reboots all nodes onto images of their present disks.
func (c *bootstrapCluster) copyEmptyDisks() (rebootOntoImages func()) {
	names := c.ListNodes()
	c.RequireNoError(c.Kill(names...))
	for _, name := range names {
		c.RequireNoError(os.CopyFS(c.GetDataDirectory(name)+".other", os.DirFS(c.GetDataDirectory(name))))
	}
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, names...))
	return func() { c.swapDisks(names...) }
}

func TestUnfinishedBootstrapRefusesImagesOfItsDisks(t *testing.T) {
	c := startEmptyNodes(t)
	c.interruptBootstrap()
	rebootOntoImages := c.copyEmptyDisks()
	c.RequireNoError(c.Kill("order-5")) // The command waits for it after it has created the others' groups.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- bootstrap.Run(ctx, c.GetOperator(), bootstrap.Options{}) }()
	clustertest.WaitUntil(t, "an order node has its groups", func() error {
		var status control.Status
		if err := c.callNode("order-1", http.MethodGet, "/v1/status", nil, &status); err != nil || status.Groups[0].IsEmpty {
			return errors.Join(err, errors.New("order-1 is empty"))
		}
		return nil
	})
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Fatalf("Run returned %v, expected its cancellation", err)
	}
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, "order-5"))

	rebootOntoImages()
	c.requireRefusal("images of their disks from before the bootstrap")
	c.swapDisks(c.ListNodes()...)
	c.requireOutput("Created")
	c.RequireNoError(c.createAccount())
}

func TestKeptCodeConfirmsNoImagesOfItsDisks(t *testing.T) {
	c := startEmptyNodes(t)
	restoreFiles := c.copyBootstrapFiles()
	restoreFiles()
	c.requireDiskCode() // Every disk now has its ID.
	rebootOntoImages := c.copyEmptyDisks()
	code := c.requireDiskCode()
	c.RequireCommand("bootstrap", "--confirm-disks", code)
	c.RequireNoError(c.createAccount())

	restoreFiles()
	rebootOntoImages()
	c.requireDiskCode("--confirm-disks", code)
}

func TestBootstrapForRestoreStoresNoRequestUntilRestoreEnds(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "backup")
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, source *clustertest.Cluster) {
		source.RequireNoError((&bootstrapCluster{source, t}).createAccount())
		source.RequireCommand("backup", "--out", directory)
	})
	c := &bootstrapCluster{clustertest.StartWithoutBootstrap(t, clustertest.Options{}), t}
	c.RequireNoError(bootstrap.Run(t.Context(), c.GetOperator(), bootstrap.Options{IsForRestore: true}))
	c.requireStatusCode(http.StatusServiceUnavailable, c.createAccount())
	c.requireStatusCode(http.StatusServiceUnavailable, c.callNode("order-1", http.MethodPost, "/v1/customers/ann/checkouts/key/cancel", nil, nil))
	c.RequireCommand("restore", "--from", directory)
	c.requireAccount()
}
