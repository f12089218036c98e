package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMarkBelongsToOneBoot(t *testing.T) {
	n := &node{Options: Options{RunDirectory: t.TempDir()}}
	getDirectory := func(bootID string) string {
		path := filepath.Join(t.TempDir(), "boot_id")
		if err := os.WriteFile(path, []byte(bootID+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		directory, err := n.getMarkDirectory(path)
		if err != nil {
			t.Fatal(err)
		}
		return directory
	}
	if first, restarted, rebooted := getDirectory("a"), getDirectory("a"), getDirectory("b"); first != restarted || first == rebooted {
		t.Errorf("the mark is in %s, then in %s after a restart, and in %s after a reboot", first, restarted, rebooted)
	}
}
