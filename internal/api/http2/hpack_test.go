package http2

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/protocol/protocoltest"
)

func decodeFields(d *headerDecoder, block []byte) (fields []string, isValid bool) {
	reader := blockReader{rest: block}
	var decoded []field
	for d.startBlock(&reader); len(reader.rest) > 0; {
		decoded = append(decoded, field{})
		d.readField(&reader, &decoded[len(decoded)-1])
	}
	d.endBlock()
	for _, f := range decoded { // The fields must outlast the evictions of their block.
		fields = append(fields, string(f.name), string(f.value))
	}
	return fields, reader.err == nil
}

func TestDecoderFollowsTheLibrarysEncoder(t *testing.T) {
	var block bytes.Buffer
	random, encoder, decoder := rand.New(rand.NewPCG(1, 1)), hpack.NewEncoder(&block), headerDecoder{maxSize: defaultTableSize}
	decoder.textOffset = 1<<32 - 10_000
	for range 2000 {
		if random.IntN(50) == 0 {
			encoder.SetMaxDynamicTableSize(random.Uint32N(2 * defaultTableSize))
		}
		var expected []string
		for range 1 + random.IntN(1<<random.IntN(8)) {
			f := hpack.HeaderField{Name: fmt.Sprint("name-", random.IntN(8)), Value: strings.Repeat(string(rune(random.IntN(130))), random.IntN(1<<random.IntN(11)))}
			expected = append(expected, f.Name, f.Value)
			protocoltest.ExpectEqual(t, "error", nil, encoder.WriteField(f))
		}
		actual, isValid := decodeFields(&decoder, block.Next(block.Len()))
		protocoltest.ExpectEqual(t, "fields", fmt.Sprint(expected, true), fmt.Sprint(actual, isValid))
		protocoltest.ExpectEqual(t, "the table's memory is bounded", true, len(decoder.text) <= 2*defaultTableSize)
	}
}

func TestLibrarysDecoderFollowsTheEncoder(t *testing.T) {
	random, encoder, decoder := rand.New(rand.NewPCG(1, 1)), headerEncoder{maxSize: defaultTableSize}, hpack.NewDecoder(defaultTableSize, nil)
	for _, tableSize := range []int{defaultTableSize, 300, 50, 0} {
		encoder.limitTableSize(tableSize)
		decoder.SetAllowedMaxDynamicTableSize(uint32(tableSize))
		for range 1000 {
			response := protocol.Response{StatusCode: 200 + random.IntN(3), Body: make([]byte, random.IntN(200))}
			response.Fields = []protocol.Field{{Name: "ETag", Value: strings.Repeat("x", 1<<random.IntN(11))}}
			actual, err := decoder.DecodeFull(encoder.appendBlock(nil, &response))
			expected := []hpack.HeaderField{
				{Name: ":status", Value: fmt.Sprint(response.StatusCode)}, {Name: "etag", Value: response.Fields[0].Value}, {Name: "content-length", Value: fmt.Sprint(len(response.Body))},
			}
			protocoltest.ExpectEqual(t, "fields", fmt.Sprint(expected, nil), fmt.Sprint(actual, err))
		}
	}
}

func FuzzHuffmanAgreesWithTheLibrary(f *testing.F) {
	for _, text := range []string{"", "0", "/v1/customers/customer-123456/checkouts", "Bearer aZ_-09+/=", "{rare}\x00\xff"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, encoded := range [][]byte{input, hpack.AppendHuffmanString(nil, string(input))} {
			expected, err := hpack.HuffmanDecodeToString(encoded)
			actual, isValid := appendHuffmanDecoded([]byte("prefix"), encoded)
			protocoltest.ExpectEqual(t, fmt.Sprintf("%x", encoded), fmt.Sprint("prefix"+expected, err == nil), fmt.Sprint(string(actual), isValid))
		}
	})
}

func BenchmarkCheckoutHeaders(b *testing.B) {
	var block bytes.Buffer
	encoder, blocks := hpack.NewEncoder(&block), make([][]byte, 1000)
	for i := range blocks {
		for _, pair := range [][2]string{
			{":authority", "order-1.example:7200"}, {":method", "POST"}, {":path", fmt.Sprint("/v1/customers/customer-", rand.IntN(1e6), "/checkouts")}, {":scheme", "https"},
			{"authorization", "Bearer " + strings.Repeat("A", 43)}, {"idempotency-key", fmt.Sprintf("%x%x", rand.Uint64(), rand.Uint64())}, {"content-length", "71"},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
		blocks[i] = bytes.Clone(block.Next(block.Len()))
	}
	b.Run("own", func(b *testing.B) {
		s := Session{pool: NewPool(protocoltest.Limits), decoder: headerDecoder{maxSize: defaultTableSize}}
		for i := 0; b.Loop(); i++ {
			if err := s.decodeBlock(blocks[i%len(blocks)], &parsedHead{}); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("library", func(b *testing.B) {
		decoder := hpack.NewDecoder(defaultTableSize, func(hpack.HeaderField) {})
		for i := 0; b.Loop(); i++ {
			if _, err := decoder.Write(blocks[i%len(blocks)]); err != nil || decoder.Close() != nil {
				b.Fatal(err)
			}
		}
	})
}
