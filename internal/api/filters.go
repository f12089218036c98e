package api

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Each method of this file returns false after it has set a problem.

// bindTimeFilter sets e.request.Filter if the query has a bound.
func (e *exchange) bindTimeFilter() bool {
	if !e.query.Has("created_from") && !e.query.Has("created_before") {
		return true
	}
	filter := schema.NewListFilter()
	e.request.Filter = filter
	return e.bindTimeParameter("created_from", &filter.CreatedFrom) && e.bindTimeParameter("created_before", &filter.CreatedBefore)
}

func (e *exchange) bindTimeParameter(name string, milliseconds *int64) bool {
	if !e.query.Has(name) {
		return true
	}
	text := e.query.Get(name)
	parsed, err := decode.ParseTime(text)
	if err != nil {
		e.failInvalid(fmt.Sprintf("%s must be an RFC 3339 time such as 2027-02-01T09:00:00Z, with %%2B for a plus sign, got %s", name, decode.Quote([]byte(text))))
		return false
	}
	*milliseconds = parsed
	return true
}

// bindPartition sets e.request.Filter unless the partition is the whole feed.
func (e *exchange) bindPartition() (slots schema.SlotRange, isValid bool) {
	if !e.query.Has("partition") {
		return schema.GetPartition(0, 1), true
	}
	text := e.query.Get("partition")
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 16)
	count, countErr := strconv.ParseUint(countText, 10, 16)
	if indexErr != nil || countErr != nil || index >= count || count > schema.MaxPartitionCount {
		e.failInvalid(fmt.Sprintf("partition must be I/N with 0 <= I < N <= %d, got %s", schema.MaxPartitionCount, decode.Quote([]byte(text))))
		return slots, false
	}
	if slots = schema.GetPartition(int(index), int(count)); count > 1 {
		e.request.Filter = schema.NewListFilter()
		e.request.Filter.Slots = slots
	}
	return slots, true
}

func (e *exchange) parseWait() (wait time.Duration, isValid bool) {
	const maxWaitSeconds = 30
	text := e.query.Get("wait")
	seconds, err := strconv.ParseFloat(text, 64)
	if isInRange := seconds >= 0 && seconds <= maxWaitSeconds; e.query.Has("wait") && (err != nil || !isInRange) {
		e.failInvalid(fmt.Sprintf("wait must be a number of seconds from 0 to %d, got %s", maxWaitSeconds, decode.Quote([]byte(text))))
		return 0, false
	}
	return time.Duration(seconds * float64(time.Second)), true
}
