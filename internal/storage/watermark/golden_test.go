package watermark

import (
	"encoding/binary"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/golden"
)

// A mark that the other binary misreads would turn each restart of an upgrade into a reboot.
func TestFormatsAreFrozen(t *testing.T) {
	values := golden.ListFields[startRecord]("json")
	values["watermark.names"] = formatName(Start{ClusterID: "cluster", NodeName: "node"}) + " " + formatEpochsName(3)
	golden.AddAppended(values, "watermark.HighWaterMark", (*HighWaterMark).append)
	golden.AddSamples(values, "watermark.savedEpochs", func(saved *savedEpochs) []byte {
		encoded, _ := binary.Append(nil, byteOrder, saved) // A failure changes the value.
		return encoded
	})
	golden.Require(t, "watermark", values)
}
