package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// feedWatch is a schema.WatchEvents that waits for an event. Each node has at most one per group, for all its consumers.
// Its token is the term and orders.Table.EventCount, which only this leader's process gives a meaning.
type feedWatch struct {
	caller     rpc.Caller
	eventCount uint64
	expiresAt  time.Time
}

// startFeedWatch takes a request whose leadership is confirmed. Another leader's token means that any slot can have events.
func (l *leader) startFeedWatch(caller rpc.Caller, token []byte) {
	reader := codec.NewReader(token)
	switch term, eventCount := reader.ReadUint(), reader.ReadUint(); {
	case l.leader != l:
		l.responder.RespondCode(caller, schema.NotLeader)
	case reader.Err() != nil || term != l.term:
		l.respondWithFeedChange(caller, 0)
	case slices.ContainsFunc(l.feedWatches, func(w feedWatch) bool { return w.caller.IsSame(caller) }):
		caller.Discard()
	default:
		caller.Suspend()
		l.feedWatches = append(l.feedWatches, feedWatch{caller, eventCount, l.now.Add(schema.MaxWatchDuration)})
	}
}

// serveFeedWatches has the result of Flush.
func (l *leader) serveFeedWatches(now time.Time) (wakeAt time.Time) {
	l.feedWatches = slices.DeleteFunc(l.feedWatches, func(w feedWatch) bool {
		isDue := w.eventCount != l.table.EventCount || !now.Before(w.expiresAt)
		if isDue {
			l.respondWithFeedChange(w.caller, w.eventCount+1)
		}
		return isDue
	})
	if len(l.feedWatches) == 0 {
		return time.Time{}
	}
	return l.feedWatches[0].expiresAt
}

func (l *leader) respondWithFeedChange(caller rpc.Caller, minEventCount uint64) {
	change := schema.FeedChange{Token: codec.AppendUint(codec.AppendUint(nil, l.term), l.table.EventCount)}
	for bucket, eventCount := range &l.table.BucketEventCounts {
		if eventCount >= minEventCount {
			change.AddBucket(bucket)
		}
	}
	l.responder.Respond(caller, schema.Response{Body: change.Append(nil)})
}
