package reshard

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Summary is the part of the replicated state that decides whether a replica may be deleted.
type Summary struct {
	Phase      Phase
	CutoverID  uint64
	HasAllRows bool
	group      layout.GroupID
	layout     *layout.Layout
}

// GetSummary returns nil or the applied one, and the latter after a message.LayoutChanged. Any goroutine may call it.
func (r *Resharder) GetSummary() *Summary { return r.summary.Load() }

func (r *Resharder) publishSummary() {
	r.summary.Store(&Summary{r.phase, r.cutoverID, r.HasAllRows(), r.Group.ID, r.layout})
}

// PredictApply returns the Summary after Resharder.Apply of encoded, for a replica that applies nothing. Where that would end
// in the phase Lost, the result is that of a group which has served.
func (s Summary) PredictApply(encoded []byte) *Summary {
	reader := codec.NewReader(encoded)
	switch a := action(reader.ReadUint8()); a {
	case freeze:
		if s.Phase == Serving {
			s.Phase, s.CutoverID = Frozen, reader.ReadUint()
		}
	case abortCutover:
		if s.Phase == Frozen && s.CutoverID == reader.ReadUint() {
			s.Phase, s.CutoverID = Serving, 0
		}
	case commitCutover:
		if s.Phase == Frozen && s.CutoverID == reader.ReadUint() {
			s.Phase = Committed
		}
	case adoptLayout:
		next, err := s.layout.DecodeGroups(reader.PeekRest())
		switch {
		case err != nil:
			return &Summary{Phase: Lost, HasAllRows: true, layout: s.layout}
		case next.StepCount <= s.layout.StepCount || s.Phase == Retired || s.Phase == Lost:
		case !next.Groups[s.group].HasServed():
			s.layout = next
		case len(next.ListSuccessors(s.group)) > 0:
			s.layout, s.HasAllRows, s.Phase = next, true, Retired
		default:
			s.layout, s.HasAllRows, s.Phase, s.CutoverID = next, true, Serving, 0
		}
	case importPage, startTarget:
	}
	return &s
}
