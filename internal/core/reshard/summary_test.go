package reshard

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestPredictedSummaryFollowsLoggedCommands(t *testing.T) {
	const source, target = 0, 1
	initial := layout.New([]layout.Group{{EndSlot: layout.SlotCount}, {ID: target, EndSlot: layout.SlotCount, State: layout.ImportingGroup, Step: 1}}, 0)
	encodeAction := func(a action, id uint64) []byte { return codec.AppendUint([]byte{byte(a)}, id) }
	finished := initial.FinishStep(layout.Cutover{ID: 7}).AppendGroups([]byte{byte(adoptLayout)})
	cancelled := initial.CancelSteps("requested").AppendGroups([]byte{byte(adoptLayout)})
	for name, test := range map[string]struct {
		group      layout.GroupID
		commands   [][]byte
		cutoverID  uint64
		hasAllRows bool
	}{
		"retired source":       {source, [][]byte{encodeAction(freeze, 7), finished}, 7, true},
		"aborted freeze":       {source, [][]byte{encodeAction(freeze, 7), encodeAction(abortCutover, 7), finished}, 0, true},
		"second freeze":        {source, [][]byte{encodeAction(freeze, 6), encodeAction(freeze, 7)}, 6, true},
		"abort after a commit": {source, [][]byte{encodeAction(freeze, 7), encodeAction(commitCutover, 7), encodeAction(abortCutover, 7)}, 7, true},
		"cancelled step":       {source, [][]byte{encodeAction(freeze, 7), cancelled}, 0, true},
		"activated target":     {target, [][]byte{finished}, 0, true},
		"cancelled target":     {target, [][]byte{cancelled}, 0, false},
		"invalid layout":       {target, [][]byte{finished[:5]}, 0, true},
	} {
		r := New(Options{Layout: initial, Group: &initial.Groups[test.group]})
		r.publishSummary()
		summary := r.GetSummary()
		for _, encoded := range test.commands {
			summary = summary.PredictApply(encoded)
		}
		if summary.CutoverID != test.cutoverID || summary.HasAllRows != test.hasAllRows {
			t.Errorf("%s: CutoverID is %d and HasAllRows %t, expected %d and %t", name, summary.CutoverID, summary.HasAllRows, test.cutoverID, test.hasAllRows)
		}
	}
}
