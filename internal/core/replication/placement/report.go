package placement

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
)

// Report is what a member's probes say about its load.
type Report struct {
	// isActive asks all members to measure their machines.
	isActive bool
	// utilization is the busy percentage of the member's cores, or 0 while it is not measured.
	utilization int
	// slowness is the percentage by which the same work keeps its machine busier than the fastest member's, or 0.
	slowness int
	// stealPercent is its cores' steal time as a percentage of their work, or 0 while it is not measured.
	stealPercent int
	// isOnTrial means that slowness is only presumed.
	isOnTrial  bool
	isExcluded bool
	// The highest spreadEpoch of any member is the set's. The groups are spread while it is odd, until the logs grow by
	// less than packByteRate per second.
	spreadEpoch, packByteRate uint64
}

// getSlowness also counts steal time beyond minStealPercent, which needs no peer with equal work.
func (r *Report) getSlowness(minStealPercent int) int {
	if stealSlowness := 100*(100+r.stealPercent)/(100+minStealPercent) - 100; stealSlowness > minSlowness {
		return max(r.slowness, stealSlowness)
	}
	return r.slowness
}

// AppendReport appends the encoding of this node's Report.
func (p *Planner) AppendReport(buffer []byte) []byte {
	r := &p.reports[p.self]
	for _, field := range [...]uint64{uint64(r.utilization), uint64(r.slowness), uint64(r.stealPercent), r.spreadEpoch, r.packByteRate} {
		buffer = codec.AppendUint(buffer, field)
	}
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, r.isActive), r.isOnTrial), r.isExcluded)
}

// ReadReport reads a value written by Planner.AppendReport.
func ReadReport(r *codec.Reader) Report {
	return Report{
		utilization: int(min(r.ReadUint(), 100)), slowness: int(min(r.ReadUint(), maxSlowness)), stealPercent: int(min(r.ReadUint(), maxSlowness)),
		spreadEpoch: r.ReadUint(), packByteRate: r.ReadUint(),
		isActive: r.ReadBool(), isOnTrial: r.ReadBool(), isExcluded: r.ReadBool(),
	}
}

// ReceiveReport takes the Report of another member.
func (p *Planner) ReceiveReport(member int, report Report) {
	p.reports[member] = report
	if own := &p.reports[p.self]; report.spreadEpoch > own.spreadEpoch {
		own.spreadEpoch, own.packByteRate = report.spreadEpoch, report.packByteRate
	}
}
