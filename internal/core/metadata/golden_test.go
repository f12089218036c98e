package metadata

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.Values{}
	golden.AddSamples(values, "message.NodeReports", (*reportMessage).encode)
	golden.AddSamples(values, "message.TopologyCopy", func(topology *layout.Topology) []byte {
		for i := range topology.Groups {
			topology.Groups[i].Kind, topology.Groups[i].State = layout.Payment, layout.RetiredGroup
		}
		return encodeCopy(topology)
	})
	golden.Require(t, "metadata", values)
}
