package participant

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values, recorder := golden.Values{}, new(golden.Recorder)
	p := &Participant{group: &layout.Group{ID: 11}, outbox: recorder.NewOutbox()}
	p.sendReply(message.Address{}, 12, 13, commit.Applied, []byte{14})
	recorder.AddPayload(values, "StreamReply")
	golden.AddSamples(values, "message.StreamReply/Opening", func(opening *commit.Opening) []byte {
		opening.ServiceTime = reconcile.ServiceTime{}
		return opening.Append(nil)
	})
	golden.AddAppended(values, "message.StreamReply/Opening with a service time", (*commit.Opening).Append)
	golden.AddAppended(values, "message.StreamReply/Positions", (*reconcile.Positions).Append)
	for _, verdict := range []commit.Verdict{commit.Yes, commit.No, commit.Queued} {
		golden.AddSamples(values, fmt.Sprint("message.StreamReply/Vote ", uint8(verdict)), func(vote *commit.Vote) []byte {
			vote.Verdict, vote.Period = verdict, schema.Interval{}
			return vote.Append(nil)
		})
	}
	golden.AddAppended(values, "message.StreamReply/Vote with a period", (*commit.Vote).Append)
	values.Add("commit.purchaseLimits", commit.AppendIntervalLimit(commit.AppendPurchaseLimit(nil, []byte("a"), 11), []byte("b"), 12, *golden.ListSamples[schema.Interval]()[0]))
	golden.Require(t, "participant", values)
}
