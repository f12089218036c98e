package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// binaryVariable names an environment variable with the path of a binary to test instead of a new build.
const binaryVariable = "CHECKOUTDB_TEST_BINARY"

var buildDirectory string

// Main runs a package's tests and removes the binary that they built. Call it from TestMain.
func Main(m *testing.M) {
	code := m.Run()
	_ = os.RemoveAll(buildDirectory)
	os.Exit(code)
}

var findModuleRoot = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(output))), err
})

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	// `go test` caches results by the files that the test process reads, and does not see those that `go build` reads.
	for _, directory := range []string{"client", "cmd", "internal"} {
		_ = filepath.WalkDir(filepath.Join(root, directory), func(string, fs.DirEntry, error) error { return nil })
	}
	if buildDirectory, err = os.MkdirTemp("", "checkoutdb-build-"); err != nil {
		return "", err
	}
	path := filepath.Join(buildDirectory, "checkoutdb")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/checkoutdb")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return path, nil
})

// GetModuleRoot returns the directory of go.mod.
func GetModuleRoot(t testing.TB) string {
	t.Helper()
	root, err := findModuleRoot()
	if err != nil {
		t.Fatalf("find the module root: %v", err)
	}
	return root
}

// BuildBinary returns the path of the checkoutdb binary, which is built once per test process.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatalf("build checkoutdb: %v", err)
	}
	return path
}

// RunCommand runs checkoutdb and returns its standard output. An error includes its standard error.
func RunCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	return RunProgram(t.Context(), "", BuildBinary(t), arguments...)
}

// RunProgram is RunCommand for any program and working directory.
func RunProgram(ctx context.Context, workingDirectory, program string, arguments ...string) (string, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Stderr = workingDirectory, &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s", filepath.Base(program), strings.Join(arguments, " "), err, &errorOutput)
	}
	return string(output), err
}
