package clustertest

import (
	"os"
	"os/exec"
	"testing"
)

// FindTool returns the path of the first of names that is on PATH. Without one it skips the test, or fails it in CI.
func FindTool(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") != "" {
		t.Fatalf("CI is set, but %s is not on PATH", names[0])
	}
	t.Skipf("this test needs %s on PATH", names[0])
	return ""
}
