package transport

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.Values{}
	golden.AddSamples(values, "transport.frame", func(f *frame) []byte { return appendFrameHeader(nil, f) })
	values.Add("transport.generations", newGenerationTable(layout.Generations{0, 7, layout.NewGeneration(1, 2, 3)}).encoded)
	golden.Require(t, "transport", values)
	golden.RequireExtensible(t, "hello", golden.ListFields[hello]("json"))
}
