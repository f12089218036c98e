package codec

import (
	"errors"
	"math"
	"testing"
)

func TestReaderDecodesValuesAndRefusesEveryTruncation(t *testing.T) {
	encoded := AppendBytes(AppendBool(AppendInt(AppendUint(AppendUint(nil, 127), math.MaxUint64), math.MinInt64), true), []byte("name"))
	for size := range len(encoded) + 1 {
		reader := NewReader(encoded[:size])
		actual := [...]any{reader.ReadUint(), reader.ReadUint(), reader.ReadInt(), reader.ReadBool(), string(reader.ReadBytes())}
		expected := [...]any{uint64(127), uint64(math.MaxUint64), int64(math.MinInt64), true, "name"}
		if size < len(encoded) && !errors.Is(reader.Err(), ErrMalformed) {
			t.Errorf("%d of %d bytes: expected ErrMalformed, got %v", size, len(encoded), reader.Err())
		}
		if size == len(encoded) && (reader.Err() != nil || actual != expected || reader.HasMore()) {
			t.Errorf("expected %v, got %v and error %v", expected, actual, reader.Err())
		}
	}
}

func TestReadUintOfEverySize(t *testing.T) {
	for shift := range 64 {
		for _, expected := range []uint64{1 << shift, 1<<shift - 1, 0xfedcba9876543211 >> shift} {
			for _, rest := range []string{"", "\xff\xff\xff\xff\xff\xff\xff\xff", "\x01\x02\x03\x04\x05\x06\x07"} {
				reader := NewReader(append(AppendUint(nil, expected), rest...))
				if actual := reader.ReadUint(); actual != expected || string(reader.PeekRest()) != rest {
					t.Fatalf("read %#x before %x, expected %#x before %x", actual, reader.PeekRest(), expected, rest)
				}
			}
		}
	}
}
