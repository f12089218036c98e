package node

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestIdleClockAveragesOnlyCoresOfAffinity(t *testing.T) {
	var affinity unix.CPUSet
	affinity.Set(0)
	affinity.Set(2)
	c := &idleClock{idleTicks: map[int]int64{}, stealTicks: map[int]int64{}}
	c.addReading([]byte("cpu  1 1 1 9 9 0\ncpu0 1 0 1 100 5 0 0 0\ncpu1 1 0 1 100 5 0 0 0\ncpu2 1 0 1 100 5 0 0 0\nintr 7 1"), affinity)
	start := c.total
	c.addReading([]byte("cpu  1 1 1 9 9 0\ncpu0 9 0 1 102 7 0 0 3\ncpu1 1 0 1 900 5 0 0 50\ncpu2 9 0 1 102 5 0 0 1\nintr 7 1"), affinity)
	if actual, expected := c.total-start, 30*time.Millisecond; actual != expected {
		t.Errorf("the idle time is %v, expected %v", actual, expected)
	}
	if expected := 20 * time.Millisecond; c.stealTotal != expected {
		t.Errorf("the steal time is %v, expected %v", c.stealTotal, expected)
	}
}
