package replication

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

const testCampaignID = 1 << 60

// encodeBody omits the payload's type and group, which the Host reads before it calls decodeRaftMessage.
func encodeBody(m *pb.Message) []byte { return encodeRaftMessage(0, m, testCampaignID)[2:] }

func FuzzDecodeRaftMessage(f *testing.F) {
	example := &pb.Message{
		Type: pb.MsgApp.Enum(), Term: new(uint64(3)), LogTerm: new(uint64(2)), Index: new(uint64(300)), Commit: new(uint64(299)),
		Context: []byte("c"), Entries: []*pb.Entry{newEntry(2, 301, nil), newEntry(3, 302, []byte("data"))},
	}
	for encoded := encodeBody(example); len(encoded) > 0; encoded = encoded[:len(encoded)-1] {
		f.Add(encoded)
	}
	for messageType := range pb.MsgForgetLeader + 1 {
		f.Add(encodeBody(&pb.Message{Type: messageType.Enum(), Term: new(uint64(1)), Reject: new(true), RejectHint: new(uint64(7))}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		m, _ := decodeRaftMessage(&reader, 1, 2)
		if m == nil {
			return
		}
		if raft.IsLocalMsg(m.GetType()) || m.GetType() == pb.MsgProp || m.GetType() == pb.MsgSnap {
			t.Fatalf("%x decodes to a %v, which no peer may send", data, m.GetType())
		}
		for i, entry := range m.Entries {
			if entry.GetIndex() != m.GetIndex()+1+uint64(i) {
				t.Fatalf("entry %d after index %d has the index %d", i, m.GetIndex(), entry.GetIndex())
			}
		}
		reader = codec.NewReader(encodeBody(m))
		again, campaignID := decodeRaftMessage(&reader, 1, 2)
		if again == nil || hasCampaignID(m) != (campaignID == testCampaignID) || again.String() != m.String() || !bytes.Equal(encodeBody(again), encodeBody(m)) {
			t.Fatalf("%x decodes to %v, whose encoding decodes to %v", data, m, again)
		}
	})
}
