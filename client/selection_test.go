package client

import (
	"testing"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

func TestGroupKeepsToFewOfManyEndpoints(t *testing.T) {
	for endpointCount, expected := range map[int]int{maxCandidateCount: maxCandidateCount, 400: fallbackCount} {
		c, group, selected := &Client{}, &replicaGroup{followerOffset: 399}, map[*node]bool{}
		for range endpointCount {
			c.endpoints = append(c.endpoints, &node{})
		}
		for range 5000 {
			selected[c.selectFallback(group, nil)] = true
		}
		if len(selected) != expected {
			t.Errorf("a group fell back on %d of %d endpoints, expected %d", len(selected), endpointCount, expected)
		}
	}
}

func TestProbeOfLargeClusterAsksOnlyHostedGroups(t *testing.T) {
	for groupCount, expected := range map[int]string{maxProbedGroupCount: "/readyz", maxProbedGroupCount + 1: "/readyz?hosted=true"} {
		c, table := &Client{}, &routeTable{}
		table.groups[orderKind] = make([]*replicaGroup, groupCount)
		if c.routes.Store(table); c.getProbePath() != expected {
			t.Errorf("with %d order groups the probe is %s, expected %s", groupCount, c.getProbePath(), expected)
		}
	}
}

func TestNodeWithOverduePingIsLastChoice(t *testing.T) {
	c := &Client{}
	for range 10 {
		c.endpoints = append(c.endpoints, &node{host: new(httpclient.Host)})
	}
	for _, overdueCount := range []int{4, 9, 10} {
		for _, n := range c.endpoints[:overdueCount] {
			n.isPingOverdue.Store(true)
		}
		for range 1000 {
			if isOverdue := c.selectEndpoint(nil).isPingOverdue.Load(); isOverdue != (overdueCount == len(c.endpoints)) {
				t.Fatalf("with %d overdue pings, the selected node has isPingOverdue %t", overdueCount, isOverdue)
			}
		}
	}
}
