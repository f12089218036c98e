package node

import (
	"os"
	"path/filepath"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
)

func TestMarkBelongsToOneBoot(t *testing.T) {
	n := &node{Options: Options{RunDirectory: t.TempDir()}, config: new(config.Config)}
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

func TestNodesWithOneRunDirectoryKeepTheirProofs(t *testing.T) {
	runDirectory, dataDirectory := t.TempDir(), t.TempDir()
	for _, isRestart := range []bool{false, true} {
		for _, id := range []struct{ clusterID, name string }{{"a", "o1"}, {"a", "p1"}, {"b", "o1"}} {
			n := &node{Options: Options{RunDirectory: runDirectory, Name: id.name}, config: &config.Config{ClusterID: id.clusterID}}
			markDirectory, err := n.getMarkDirectory(bootIDPath)
			if err == nil {
				err = os.MkdirAll(markDirectory, 0o700)
			}
			if err != nil {
				t.Fatal(err)
			}
			if isVerified := appendToDisk(t, filepath.Join(dataDirectory, id.clusterID+id.name), markDirectory); isVerified != isRestart {
				t.Errorf("node %v has IsVerified %t, expected %t", id, isVerified, isRestart)
			}
		}
	}
}
