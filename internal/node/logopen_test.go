package node

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

func TestRepeatedOpenOnFullDiskLeaksNoDescriptor(t *testing.T) {
	r, err := newRouter(0, []*layout.Group{{}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	n, files := &node{router: r}, wal.NewMemoryFileSystem()
	files.SetWriteError(syscall.ENOSPC)
	var descriptorCounts []int
	for range 20 {
		if _, err := n.log.open(n, wal.Options{Files: files, Groups: []layout.GroupID{0}}); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("open returned %v, expected ENOSPC", err)
		}
		entries, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Fatal(err)
		}
		descriptorCounts = append(descriptorCounts, len(entries))
	}
	if descriptorCounts[19] > descriptorCounts[0] {
		t.Errorf("the descriptor counts are %v, expected no growth", descriptorCounts)
	}
	if err := r.scheduler.Stop(); err != nil {
		t.Error(err)
	}
}
