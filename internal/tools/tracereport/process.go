// Package tracereport joins the traces of a cluster's processes, and shows where the time of checkouts goes.
package tracereport

import (
	"fmt"
	"sort"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// process is a Trace with its events by series.
type process struct {
	*trace.Trace
	series map[seriesKey]series
	// members has the nodes that have acknowledged entries, for each group that the process has led.
	members map[layout.GroupID][]uint16
}

// seriesKey selects events whose times and numbers both ascend.
type seriesKey struct {
	kind  trace.Kind
	group layout.GroupID
	peer  uint16
}

// step is an event with its process. Its Time counts from the first trace's start, in its process's clock.
type step struct {
	trace.Event
	process *process
}

type series []*step

func (p *process) getSeries(kind trace.Kind, group layout.GroupID, peer uint16) series {
	return p.series[seriesKey{kind, group, peer}]
}

// get returns nil outside the series.
func (s series) get(index int) *step {
	if index < 0 || index >= len(s) {
		return nil
	}
	return s[index]
}

// findCovering returns the first step with at least number. The series' first step may not be the first that covered it.
func (s series) findCovering(number uint64) *step {
	index := sort.Search(len(s), func(i int) bool { return s[i].Number >= number })
	if found := s.get(index); found != nil && (index > 0 || found.Number == number) {
		return found
	}
	return nil
}

func (s series) findFirstFrom(start time.Duration) *step {
	return s.get(sort.Search(len(s), func(i int) bool { return s[i].Time >= start }))
}

// cluster has all traces of one recording.
type cluster struct {
	origin     time.Time
	nodes      []*process
	nodesByID  map[layout.NodeID]*process
	groupKinds []string
	// checkouts has each sampled checkout's steps, in the order of their recording within each process.
	checkouts map[trace.CheckoutID]series
	// batchSteps has the steps at participants, whose processes the coordinators do not name.
	batchSteps map[batchKey]*step
	hasClient  bool
}

type batchKey struct {
	seriesKey
	number uint64
}

func newCluster(traces []*trace.Trace) (*cluster, error) {
	c := &cluster{
		origin: traces[0].Start, nodesByID: map[layout.NodeID]*process{},
		checkouts: map[trace.CheckoutID]series{}, batchSteps: map[batchKey]*step{},
	}
	for _, t := range traces {
		events, err := t.DecodeEvents()
		if err != nil {
			return nil, err
		}
		p := &process{Trace: t, series: map[seriesKey]series{}, members: map[layout.GroupID][]uint16{}}
		switch {
		case t.Node == nil:
			c.hasClient = true
		case c.nodesByID[*t.Node] != nil:
			return nil, fmt.Errorf("node %s has two traces", t.Name)
		default:
			c.nodes, c.nodesByID[*t.Node], c.groupKinds = append(c.nodes, p), p, t.GroupKinds
		}
		for _, event := range events {
			event.Time += t.Start.Sub(c.origin)
			c.addStep(&step{event, p})
		}
	}
	return c, nil
}

func (c *cluster) addStep(s *step) {
	switch key := (seriesKey{s.Kind, s.Group, s.Peer}); {
	case s.CheckoutID != 0:
		c.checkouts[s.CheckoutID] = append(c.checkouts[s.CheckoutID], s)
	case s.Kind == trace.BatchReceived || s.Kind == trace.BatchAnswered:
		c.batchSteps[batchKey{key, s.Number}] = s
	default:
		if s.Kind == trace.EntryAcknowledged && s.process.series[key] == nil {
			s.process.members[s.Group] = append(s.process.members[s.Group], s.Peer)
		}
		s.process.series[key] = append(s.process.series[key], s)
	}
}

func (c *cluster) getGroupKind(group layout.GroupID) string {
	if int(group) < len(c.groupKinds) {
		return c.groupKinds[group]
	}
	return "unknown"
}
