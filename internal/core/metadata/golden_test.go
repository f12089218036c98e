package metadata

import (
	"testing"
	"time"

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
		topology.ChangedAt, topology.RevokedTokens = time.Time{}, nil
		return encodeCopy(topology, true)
	})
	golden.AddSamples(values, "message.TopologyCopy uncorroborated", func(topology *layout.Topology) []byte {
		topology.Groups = nil
		return encodeCopy(topology, false)
	})
	values.Add("message.ZoneStability", stability{11, startTime}.encode(startTime.Add(time.Second)))
	golden.Require(t, "metadata", values)
}
