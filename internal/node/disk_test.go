package node

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/state"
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

func TestStoresKeepDescriptorsForClients(t *testing.T) {
	const descriptorLimit, fileCount = 128, 40
	n := &node{Options: Options{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, config: new(config.Config)}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	lowLimit := syscall.Rlimit{Cur: descriptorLimit, Max: limit.Max}
	if err := errors.Join(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &lowLimit), n.openDirectory(1), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
		t.Fatal(err)
	}
	defer n.directory.Close()
	groupStore, err := n.directory.OpenStore("order-0", func() {})
	if err != nil {
		t.Fatal(err)
	}
	value := make([]byte, 512<<10) // Such files are not merged.
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for index := uint64(1); index <= fileCount; index++ {
		groupStore.Put(state.Events, binary.BigEndian.AppendUint64(nil, index), value)
		for groupStore.SaveCheckpoint(state.Checkpoint{Index: index}); groupStore.IsSaving(); groupStore.Poll() {
			time.Sleep(time.Millisecond)
		}
	}
	links, _ := filepath.Glob("/proc/self/fd/*") // The pattern is valid.
	openCount := 0
	for _, link := range links {
		if path, _ := os.Readlink(link); strings.Contains(path, n.DataDirectory) && strings.HasSuffix(path, ".sst") {
			openCount++
		}
	}
	if openCount == 0 || openCount > descriptorLimit/4 {
		t.Errorf("%d of %d sstables are open, expected 1 to %d", openCount, fileCount, descriptorLimit/4)
	}
}
