package node

import (
	"encoding/binary"
	"testing"

	"heathmoor.example/checkoutdb/internal/storage/nodefile"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.Values{}
	golden.AddSamples(values, "node.streamHeader", func(header *streamHeader) []byte {
		encoded, _ := binary.Append(nil, binary.LittleEndian, header) // A failure changes the value.
		return encoded
	})
	values.Add("nodefile.checksum", nodefile.AppendChecksum([]byte("content")))
	golden.Require(t, "node", values)
}
