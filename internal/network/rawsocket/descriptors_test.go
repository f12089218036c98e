package rawsocket

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestGrowDescriptorTableCoversLimit(t *testing.T) {
	GrowDescriptorTable()
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	tableSize, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s+(\d+)`).FindSubmatch(status)[1]))
	if limit := GetDescriptorLimit(); err != nil || limit == 0 || tableSize < limit {
		t.Fatalf("expected a table for %d descriptors, got %d with error %v", limit, tableSize, err)
	}
}
