package reshard

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.Values{}
	l := &leader{Resharder: &Resharder{Options: Options{Group: &layout.Group{ID: 11}}}}
	l.step.Number = 12
	values.Add("message.Reshard", l.newPayload(pageRequest))
	golden.AddAppended(values, "message.Reshard/pageQuery", (*pageQuery).append)
	golden.AddAppended(values, "message.Reshard/page", (*page).append)
	golden.AddSamples(values, "reshard.changeCursor", (*changeCursor).encode)
	l.phase, l.startedTargets = Frozen, []layout.GroupID{13, 14}
	values.Add("reshard.replicatedState with startedTargets", l.AppendState(nil))
	golden.Require(t, "reshard", values)
}
