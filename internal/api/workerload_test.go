package api

import (
	"slices"
	"testing"
	"time"
)

func TestNewConnectionsAvoidBusyWorkers(t *testing.T) {
	workers, start := []*worker{{}, {}, {}, {}}, time.Now()
	for index, connectionCount := range []int64{1, 1, 3, 0} {
		workers[index].assignedCount.Store(connectionCount)
		for sample := range 3 {
			busyTime := []time.Duration{loadSampleInterval / 2, loadSampleInterval / 3, 0, 0}[index] * time.Duration(sample)
			workers[index].sampleLoad(start.Add(time.Duration(sample)*loadSampleInterval), busyTime)
		}
	}
	var indexes []int
	for range 5 {
		selected := selectWorker(workers)
		selected.assignedCount.Add(1)
		indexes = append(indexes, slices.Index(workers, selected))
	}
	if expected := []int{3, 2, 3, 2, 1}; !slices.Equal(indexes, expected) {
		t.Errorf("the connections went to the workers %v, expected %v", indexes, expected)
	}
}
