package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

func requireProgram(t *testing.T, workingDirectory, program string, arguments ...string) string {
	t.Helper()
	output, err := clustertest.RunProgram(t.Context(), workingDirectory, program, arguments...)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return output
}

func reserveDevPorts(t *testing.T) string { return strconv.Itoa(clustertest.ReservePorts(t, 20)) }

// runDevAndBench runs the main job with an installed binary, outside the checkout.
func runDevAndBench(t *testing.T, binary string) {
	t.Helper()
	directory := t.TempDir()
	dev := clustertest.StartProgram(t, directory, binary, "dev", "--base-port", reserveDevPorts(t))
	configDirectory := regexp.MustCompile(`bench --config (\S+)`).FindStringSubmatch(dev.WaitForOutput("bench --config"))[1]
	requireProgram(t, directory, binary, "bench", "--config", configDirectory, "--rate", "200", "--duration", "1s", "--skus", "100", "--accounts", "1000")
	if exitCode := dev.Stop(os.Interrupt); exitCode != 0 {
		t.Errorf("dev exited with code %d after SIGINT", exitCode)
	}
	if _, err := os.Stat(filepath.Dir(configDirectory)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("dev did not remove its temporary directory: %v", err)
	}
}

func TestReleaseArchiveRunsDevAndBench(t *testing.T) {
	t.Parallel()
	clustertest.ReserveCapacity(t)
	directory := t.TempDir()
	script := filepath.Join(clustertest.GetModuleRoot(t), "scripts", "release.sh")
	archive := requireProgram(t, directory, "bash", script, "v0.0.0-test", "dist", runtime.GOOS+"/"+runtime.GOARCH)
	requireProgram(t, filepath.Join(directory, "dist"), "sha256sum", "--check", "checkoutdb-v0.0.0-test.sha256")
	requireProgram(t, directory, "tar", "-xzf", strings.TrimSpace(archive), "--strip-components=1")
	for _, path := range []string{"LICENSE", "deploy/checkoutdb.service", "docs/operating/runbook.md"} {
		if _, err := os.Stat(filepath.Join(directory, path)); err != nil {
			t.Error(err)
		}
	}
	binary := filepath.Join(directory, "checkoutdb")
	if output := requireProgram(t, directory, binary, "--version"); output != "checkoutdb v0.0.0-test\n" {
		t.Errorf("--version prints %q", output)
	}
	runDevAndBench(t, binary)
}

// This test builds the last commit, not the working tree.
func TestBuildFromGitURLRunsDevAndBench(t *testing.T) {
	t.Parallel()
	root, directory := clustertest.GetModuleRoot(t), t.TempDir()
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		t.Skip("the module is not a git checkout")
	}
	clustertest.ReserveCapacity(t)
	source, binary := filepath.Join(directory, "source"), filepath.Join(directory, "checkoutdb")
	requireProgram(t, directory, "git", "clone", "--quiet", "--depth=1", "file://"+root, source)
	requireProgram(t, source, "go", "build", "-o", binary, "./cmd/checkoutdb")
	if err := os.RemoveAll(source); err != nil {
		t.Fatal(err)
	}
	runDevAndBench(t, binary)
}

func TestDevDemoSurvivesSupervisorKill(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil || runtime.GOOS != "linux" {
		t.Skip("the test needs curl and Linux")
	}
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	clustertest.ReserveCapacity(t)
	arguments := []string{"dev", "--demo", "--dir", "shop's data", "--base-port", reserveDevPorts(t)}
	runPrintedCheckout := func(dev *clustertest.Program) (header, body string) {
		command := regexp.MustCompile(`curl .*`).FindString(dev.WaitForOutput("curl "))
		header, body, _ = strings.Cut(requireProgram(t, "", "sh", "-c", command), "\r\n\r\n")
		if !strings.HasPrefix(header, "HTTP/1.1 201") {
			t.Fatalf("the printed command returned:\n%s\n%s", header, body)
		}
		return header, body
	}
	dev := clustertest.StartProgram(t, directory, binary, arguments...)
	_, firstBody := runPrintedCheckout(dev)
	if _, err := clustertest.RunProgram(t.Context(), directory, binary, arguments...); err == nil || !strings.Contains(err.Error(), "in use by another dev") {
		t.Errorf("a second dev in the same directory returned %v", err)
	}

	dev.Stop(syscall.SIGKILL)
	admin, err := operator.NewClient(filepath.Join(directory, "shop's data", "config"))
	if err != nil {
		t.Fatal(err)
	}
	clustertest.WaitUntil(t, "the nodes end with dev", func() error {
		for _, node := range admin.CollectStatus(t.Context()).Nodes {
			if !strings.Contains(node.Error, "refused") {
				return fmt.Errorf("node %s still listens", node.Name)
			}
		}
		return nil
	})
	dev = clustertest.StartProgram(t, directory, binary, arguments...)
	header, body := runPrintedCheckout(dev)
	if body != firstBody || !strings.Contains(header, "Idempotent-Replayed: true") {
		t.Errorf("after the restart, the response is:\n%s\n%s\nexpected a replay of %s", header, body, firstBody)
	}

	dev.Stop(syscall.SIGTERM)
	if err := os.RemoveAll(filepath.Join(directory, "shop's data", "data")); err != nil {
		t.Fatal(err)
	}
	if _, err := clustertest.RunProgram(t.Context(), directory, binary, arguments...); err == nil || !strings.Contains(err.Error(), "already bootstrapped, but has no data") {
		t.Errorf("after the removal of the data directory, dev returned %v; expected a refusal", err)
	}
}
