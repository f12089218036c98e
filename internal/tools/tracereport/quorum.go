package tracereport

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const quorumSize = layout.ReplicaCount/2 + 1

// listAcknowledgements returns each member's first one that covers index, the earliest first.
func (p *process) listAcknowledgements(group layout.GroupID, index uint64) (acknowledgements series) {
	for _, member := range p.members[group] {
		if found := p.getSeries(trace.EntryAcknowledged, group, member).findCovering(index); found != nil {
			acknowledgements = append(acknowledgements, found)
		}
	}
	slices.SortFunc(acknowledgements, func(a, b *step) int { return cmp.Compare(a.Time, b.Time) })
	return acknowledgements
}

// quorumSample has the latencies of the acknowledgements by their rank, and counts the last members.
type quorumSample struct {
	latencies  [layout.ReplicaCount][]time.Duration
	lastCounts map[string]int
}

func (c *cluster) sampleQuorums() map[string]*quorumSample {
	samples := map[string]*quorumSample{}
	for _, leader := range c.nodes {
		for group := range leader.members {
			kind := c.getGroupKind(group)
			for _, appended := range leader.getSeries(trace.EntryAppended, group, 0) {
				acknowledgements := leader.listAcknowledgements(group, appended.Number)
				if len(acknowledgements) < quorumSize || len(acknowledgements) > layout.ReplicaCount {
					continue
				}
				if samples[kind] == nil {
					samples[kind] = &quorumSample{lastCounts: map[string]int{}}
				}
				for rank, acknowledgement := range acknowledgements {
					samples[kind].latencies[rank] = append(samples[kind].latencies[rank], acknowledgement.Time-appended.Time)
				}
				if last := c.nodesByID[layout.NodeID(acknowledgements[len(acknowledgements)-1].Peer)]; last != nil {
					samples[kind].lastCounts[last.Name]++
				}
			}
		}
	}
	return samples
}

func (c *cluster) writeQuorums(table io.Writer) {
	fmt.Fprintln(table, "\nAcknowledgements of an append, p50/p99 in ms. The third commits it.\nGROUPS\tAPPENDS\t1ST\t2ND\t3RD\t4TH\t5TH\tMOST OFTEN LAST")
	samples := c.sampleQuorums()
	for _, kind := range slices.Sorted(maps.Keys(samples)) {
		sample := samples[kind]
		fmt.Fprintf(table, "%s\t%d", kind, len(sample.latencies[0]))
		for _, latencies := range sample.latencies {
			slices.Sort(latencies)
			fmt.Fprintf(table, "\t%.1f/%.1f", toMilliseconds(getPercentile(latencies, 50)), toMilliseconds(getPercentile(latencies, 99)))
		}
		fmt.Fprintf(table, "\t%s\n", formatShares(sample.lastCounts, 1))
	}
}
