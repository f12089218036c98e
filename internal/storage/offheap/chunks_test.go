package offheap

import (
	"os"
	"strconv"
	"strings"
	"testing"
)

func waitForOperations() {
	done := make(chan struct{})
	runInOrder(func() { close(done) })
	<-done
}

func getResidentSize(t *testing.T) int {
	statistics, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		t.Fatal(err)
	}
	pageCount, _ := strconv.Atoi(strings.Fields(string(statistics))[1])
	return pageCount * os.Getpagesize()
}

func TestFreedChunksAreReturnedAndReusedWithoutHarmingOthers(t *testing.T) {
	const size = 4 * maxIdleChunkCount * ChunkSize
	var kept, freed ChunkedArray
	defer kept.Free()
	defer freed.Free()
	fillChunk := func(array *ChunkedArray, offset int, value uint32) {
		array.Grow(offset + ChunkSize)
		for i := 0; i < ChunkSize; i += 1024 {
			*array.GetUint32((offset + i) / 4) = value
		}
	}
	for offset := 0; offset < size; offset += ChunkSize {
		fillChunk(&freed, offset, 0)
		fillChunk(&kept, offset/8&^(ChunkSize-1), 1)
	}
	waitForOperations()
	residentSize, regionSize := getResidentSize(t), len(pool.region)
	freed.Free()
	waitForOperations()
	if returnedSize := residentSize - getResidentSize(t); returnedSize < size/2 {
		t.Errorf("Free returned %d of %d bytes to the kernel", returnedSize, size)
	}
	for offset := 0; offset < size; offset += ChunkSize {
		fillChunk(&freed, offset, 2)
	}
	if len(pool.region) != regionSize {
		t.Errorf("the pool grew from %d to %d bytes although it had free chunks", regionSize, len(pool.region))
	}
	for offset := 0; offset < size/8; offset += 1024 {
		if value := *kept.GetUint32(offset / 4); value != 1 {
			t.Fatalf("offset %d has %d, expected 1", offset, value)
		}
	}
}
