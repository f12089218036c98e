package offheap

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A prefault sleeps for sleepFactor times as long as it has worked, from minSleep to maxSleep at a time.
	sleepFactor        = 2
	minSleep, maxSleep = 4 * time.Millisecond, 20 * time.Millisecond
	// maxHeapSpan is the most of the heap's start that PrefaultHeap populates.
	maxHeapSpan = 256 << 20
	// maxHeaderSize exceeds what the linker puts before the code.
	maxHeaderSize = 64 << 10
)

// heapAnchor is one of the first objects of the heap, which grows upward.
var heapAnchor = reflect.New(reflect.TypeFor[int]()).Pointer()

// Gate is called before each page of a prefault. It may wait, and returns false to end the prefault.
type Gate func() bool

// addressRange is memory that no slice may cover.
type addressRange struct{ start, end uintptr }

func getRange(memory []byte) addressRange {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(memory)))
	return addressRange{start, start + uintptr(len(memory))}
}

// advisePages gives each whole huge page each advice in turn, with a part of a core, while mayContinue allows it.
// No advice may change the contents. The kernel may lack or refuse any, which costs only speed.
func (r addressRange) advisePages(mayContinue Gate, advices ...uintptr) {
	var workTime time.Duration
	for page := (r.start + HugePageSize - 1) &^ (HugePageSize - 1); page+HugePageSize <= r.end && mayContinue(); page += HugePageSize {
		startedAt := time.Now()
		for _, advice := range advices {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, HugePageSize, advice)
		}
		if workTime += time.Since(startedAt); sleepFactor*workTime >= minSleep {
			time.Sleep(min(sleepFactor*workTime, maxSleep))
			workTime = 0
		}
	}
}

// Prefault is PopulateHugePages for memory that is not needed yet. It also replaces the small pages that are in use.
func Prefault(mayContinue Gate, memory []byte) {
	getRange(memory).advisePages(mayContinue, unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_COLLAPSE)
	runtime.KeepAlive(memory)
}

// CycleHeap allocates size bytes of resident garbage.
func CycleHeap(size int) {
	garbage := make([]byte, size)
	for offset := 0; offset < size; offset += unix.Getpagesize() {
		garbage[offset] = 1
	}
}

// PrefaultHeap extends the Go heap by size bytes of garbage, and moves it to huge pages up to there.
func PrefaultHeap(mayContinue Gate, size int) {
	garbage := make([]byte, size)
	pages := getRange(garbage)
	if heapStart := heapAnchor &^ (HugePageSize - 1); heapStart < pages.start && pages.end-heapStart <= maxHeapSpan {
		pages.start = heapStart
	}
	// Without the last advice, the kernel would refill the pages that the runtime releases.
	pages.advisePages(mayContinue, unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_COLLAPSE, unix.MADV_NOHUGEPAGE)
	runtime.KeepAlive(garbage)
}

// CollapseProgram moves the executable's code and constants to huge pages, which all its processes share.
// A loop that wakes for a small batch otherwise spends much of its time on TLB misses for them.
func CollapseProgram(mayContinue Gate) {
	maps, _ := os.ReadFile("/proc/self/maps") // Without it, the pages stay small.
	var firstInode uint64
	var previous addressRange
	for line := range strings.Lines(string(maps)) {
		var r addressRange
		var permissions, offset, device string
		var inode uint64
		_, err := fmt.Sscanf(line, "%x-%x %s %s %s %d", &r.start, &r.end, &permissions, &offset, &device, &inode)
		if firstInode == 0 {
			firstInode = inode
		}
		if err != nil || inode != firstInode || inode == 0 || strings.Contains(permissions, "w") {
			return
		}
		// An external linker maps the headers apart, which would leave the runtime's code in small pages.
		if headerSize := r.start - previous.start; permissions == "r-xp" && previous.end == r.start && headerSize <= maxHeaderSize {
			_, _, _ = unix.Syscall(unix.SYS_MPROTECT, previous.start, headerSize, unix.PROT_READ|unix.PROT_EXEC)
			r.start = previous.start
		}
		r.advisePages(mayContinue, unix.MADV_COLLAPSE)
		previous = r
	}
}

// PopulateValue makes the pages of a new heap object resident. Go code usually reads an object before it writes it, for a nil check.
// That maps the shared zero page, whose replacement then interrupts every running thread of the process.
func PopulateValue[T any](value *T) {
	address := uintptr(unsafe.Pointer(value))
	offset := address % uintptr(unix.Getpagesize())
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address-offset, offset+unsafe.Sizeof(*value), unix.MADV_POPULATE_WRITE) // An error costs only speed.
	runtime.KeepAlive(value)
}
