package eventloop

import (
	"time"
	_ "unsafe" // for go:linkname
)

// yieldInterval is well below the 10 ms after which the runtime preempts a goroutine.
const yieldInterval = 3 * time.Millisecond

// goyield is runtime.Gosched without the global run queue, so it wakes no thread. The runtime keeps it linkable (go.dev/issue/67401).
//
//go:linkname goyield runtime.goyield
func goyield()

// yieldProcessor prevents a preemption, which costs a signal and can move the goroutine to another core (journal/decisions/performance/runtime.md).
func (t *thread) yieldProcessor() {
	if t.now.After(t.yieldAt) {
		goyield()
		t.now = time.Now()
		t.yieldAt = t.now.Add(yieldInterval)
	}
}
