package cursor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"
)

var (
	testList   = List{Name: []byte("cluster/list_events/"), GroupCount: 3, PositionCount: 3}
	testCursor = Cursor{GroupIndex: 2, Positions: [][]byte{{1, 2}, {}, {0xff}}}
)

func areEqual(a, b Cursor) bool {
	return a.GroupIndex == b.GroupIndex && slices.EqualFunc(a.Positions, b.Positions, bytes.Equal)
}

func TestOnlyTheIssuingListAcceptsAnIntactCursor(t *testing.T) {
	text := testList.Append(nil, testCursor)
	if actual, err := testList.Parse(text); err != nil || !areEqual(actual, testCursor) {
		t.Fatalf("expected %v, got %v and error %v", testCursor, actual, err)
	}
	otherList := testList
	otherList.Name = []byte("cluster/list_orders/")
	if _, err := otherList.Parse(text); err == nil {
		t.Error("another list accepted the cursor")
	}
	for i := range text {
		damaged := bytes.Clone(text)
		damaged[i] ^= 1
		for _, invalid := range [][]byte{damaged, text[:max(i, 1)]} {
			if _, err := testList.Parse(invalid); err == nil {
				t.Errorf("accepted %q, a damaged copy of %q", invalid, text)
			}
		}
	}
}

// FuzzParse also gives its input a valid checksum, which the fuzzer would not find.
func FuzzParse(f *testing.F) {
	f.Add([]byte{1, 2, 2, 1, 2, 0, 1, 0xff})
	f.Add(testList.Append(nil, testCursor))
	f.Fuzz(func(t *testing.T, input []byte) {
		checksummed := encoding.AppendEncode(nil, binary.BigEndian.AppendUint32(bytes.Clone(input), testList.computeChecksum(input)))
		for _, text := range [][]byte{input, checksummed} {
			parsed, err := testList.Parse(text)
			if err != nil {
				continue
			}
			reparsed, err := testList.Parse(testList.Append(nil, parsed))
			if err != nil || !areEqual(parsed, reparsed) || parsed.GroupIndex < 0 || parsed.GroupIndex >= testList.GroupCount {
				t.Fatalf("%q parsed as %v, and its encoding as %v with error %v", text, parsed, reparsed, err)
			}
		}
	})
}

func TestVersion1CursorStaysValid(t *testing.T) {
	list := List{ClusterID: []byte("cluster"), Name: []byte("/list_events//"), GroupCount: 2, PositionCount: 1}
	payload := []byte{1, 1, 2, 7, 9}
	checksum := crc32.Checksum(append([]byte("cluster/list_events//"), payload...), checksumTable)
	parsed, err := list.Parse(encoding.AppendEncode(nil, binary.BigEndian.AppendUint32(payload, checksum)))
	if expected := (Cursor{GroupIndex: 1, Positions: [][]byte{{7, 9}}}); err != nil || !areEqual(parsed, expected) {
		t.Errorf("got %v with the error %v, expected %v", parsed, err, expected)
	}
	list.ClusterID = []byte("restored")
	if _, err := list.Parse(encoding.AppendEncode(nil, binary.BigEndian.AppendUint32(payload, checksum))); !errors.Is(err, ErrOtherCluster) {
		t.Errorf("another cluster returned the error %v, expected ErrOtherCluster", err)
	}
}
