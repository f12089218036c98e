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
