package commit

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func FuzzDecodePrepare(f *testing.F) {
	example := Prepare{300, 1 << 40, schema.AttemptID{Term: 2, Sequence: 9}, []Change{{Purchase, []byte("a"), 2, -1}, {Supply, []byte("b"), schema.MaxAmount, 0}}, nil, []byte("request"), 1000, true}
	for encoded := example.Append(nil); len(encoded) > 0; encoded = encoded[:len(encoded)-1] {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var prepare, again Prepare
		if prepare.Decode(data) != nil {
			return
		}
		if err := again.Decode(prepare.Append(nil)); err != nil || fmt.Sprint(again) != fmt.Sprint(prepare) {
			t.Fatalf("%x decodes to %+v, whose encoding decodes to %+v with the error %v", data, prepare, again, err)
		}
	})
}

func readReply(data []byte) (header Header, votes []Vote, err error) {
	reader := codec.NewReader(data)
	for header = ReadHeader(&reader); reader.HasMore(); {
		votes = append(votes, ReadVote(&reader))
	}
	return header, votes, reader.Err()
}

func encodeReply(header Header, votes ...Vote) []byte {
	payload := header.NewPayload(message.StreamReply, 0)
	for _, vote := range votes {
		payload = vote.Append(payload)
	}
	return payload[1:]
}

func FuzzReadHeaderAndVotes(f *testing.F) {
	encoded := encodeReply(Header{3, 2, 300}, Vote{1, Yes, schema.OK, AppendPurchaseLimit(nil, []byte("a"), -1), false, 0, nil, false, 9, schema.Interval{}}, Vote{2, No, schema.OutOfStock, []byte("a"), true, 7, nil, false, 9, schema.Interval{StartsAt: 1, EndsAt: 2}})
	for ; len(encoded) > 0; encoded = encoded[:len(encoded)-1] {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		header, votes, err := readReply(data)
		if err != nil {
			return
		}
		headerAgain, votesAgain, err := readReply(encodeReply(header, votes...))
		if err != nil || headerAgain != header || fmt.Sprint(votesAgain) != fmt.Sprint(votes) {
			t.Fatalf("%x decodes to %+v %+v, whose encoding decodes to %+v %+v with the error %v", data, header, votes, headerAgain, votesAgain, err)
		}
	})
}
