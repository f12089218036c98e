// Package steppedclock gives tests the readings of a machine whose wall clock was set, without setting it.
package steppedclock

import (
	"fmt"
	"time"
	"unsafe"
)

// StepWallClock returns t, a result of time.Now or of its Add, with step added only to its wall clock reading.
func StepWallClock(t time.Time, step time.Duration) time.Time {
	// The time package has no constructor for such a value. ext is its monotonic reading.
	type representation struct {
		wall uint64
		ext  int64
	}
	stepped := t.Add(step)
	(*representation)(unsafe.Pointer(&stepped)).ext -= int64(step)
	if stepped.Sub(t) != 0 || stepped.UnixNano()-t.UnixNano() != int64(step) {
		panic(fmt.Sprintf("t %v has no monotonic reading, or the representation of time.Time has changed", t))
	}
	return stepped
}
