package recovery

// termGap is the least number of terms that a group skips when it continues without a given-up disk. Only that disk may
// know those terms, and the gap shows in the log where the histories part.
const termGap = 1 << 12

// HasTermGap reports whether the group may have given up writes between an earlier term and a later one.
func HasTermGap(earlierTerm, laterTerm uint64) bool { return earlierTerm+termGap/2 < laterTerm }

// skipTerms returns a multiple of termGap, so that members which decide at different times agree on it.
func skipTerms(term uint64) uint64 { return (term/termGap + 2) * termGap }

// CountCampaigns returns the number of terms after earlierTerm up to term, without those that a gap has skipped.
func CountCampaigns(earlierTerm, term uint64) uint64 {
	if HasTermGap(earlierTerm, term) {
		return term % termGap
	}
	return term - earlierTerm
}
