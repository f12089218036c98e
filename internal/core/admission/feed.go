package admission

const (
	// feedBytesPerWork makes a page of schema.MaxPageBytes, or a full one of events of 64 bytes, count as its limit does.
	feedBytesPerWork = 4
	// minFeedPageWork covers the events of other partitions, which a page skips and its size does not show.
	minFeedPageWork Work = 1 << 10
)

// feedMeter measures how full the latest pages of the event feed were. A consumer that has caught up gets a few events,
// whatever its limit. A page's own size is known too late for its pause, since the read takes a round trip.
type feedMeter struct {
	// requestedWork sums what the pages' limits allowed, and unusedWork the part that their responses lacked.
	// Both decay with the time constant hiddenWorkSampleCount.
	requestedWork, unusedWork Work
}

func (m *feedMeter) addPage(requestedWork Work, responseSize int) {
	usedWork := max(Work(responseSize/feedBytesPerWork), minFeedPageWork)
	m.requestedWork += requestedWork - m.requestedWork/hiddenWorkSampleCount
	m.unusedWork += max(requestedWork-usedWork, 0) - m.unusedWork/hiddenWorkSampleCount
}

// estimateWork returns the expected work of a page, which is at most requestedWork.
func (m *feedMeter) estimateWork(requestedWork Work) Work {
	unusedWork := Work(float64(requestedWork) * float64(m.unusedWork) / float64(max(m.requestedWork, 1)))
	return max(requestedWork-unusedWork, min(requestedWork, minFeedPageWork))
}
