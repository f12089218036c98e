package reshard

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// action follows the type of a command.Reshard. One whose precondition fails changes nothing. The values are stored in logs.
type action uint8

const (
	// importPage has the source and the encoded page.
	importPage action = iota + 1
	// freeze and abortCutover have the cutover's ID.
	freeze
	abortCutover
	// commitCutover has that ID and the next layout, in which the step is finished or cancelled.
	commitCutover
	// adoptLayout has a layout. It retires a source, activates a target, and gives other groups their new peers.
	adoptLayout
	// startTarget has a target, and precedes the first page for it. It needs version.Second.
	startTarget
)

// cutoverSubject is the subject of a freeze and of a commit in the reconcile.Gate. A collision only delays one key or SKU.
const cutoverSubject = 0

func newCommand(a action) []byte { return []byte{command.Reshard, byte(a)} }

func (l *leader) proposeCutoverAction(a action, cutoverID uint64) {
	l.proposer.Propose(codec.AppendUint(newCommand(a), cutoverID))
}

func (l *leader) proposeLayout(next *layout.Layout) {
	if l.proposedStepCount < next.StepCount {
		l.proposedStepCount, l.isRetiring = next.StepCount, len(next.ListSuccessors(l.Group.ID)) > 0
		l.proposer.Propose(next.AppendGroups(newCommand(adoptLayout)))
	}
}

func (r *Resharder) mustDecodeLayout(encoded []byte) *layout.Layout {
	decoded, err := r.layout.DecodeGroups(encoded)
	if err != nil {
		panic(fmt.Sprintf("group %s: committed layout: %v", r.Group.Name, err))
	}
	return decoded
}

// Apply executes the rest of a command.Reshard.
func (r *Resharder) Apply(now time.Time, encoded []byte) {
	defer r.publishSummary()
	reader := codec.NewReader(encoded)
	switch a := action(reader.ReadUint8()); a {
	case importPage:
		r.applyPage(layout.GroupID(reader.ReadUint()), &reader)
	case freeze:
		if id := reader.ReadUint(); r.phase == Serving {
			r.phase, r.cutoverID = Frozen, id
			r.Gate.AddWrite(cutoverSubject)
			r.Machine.ObserveFreeze(now)
		}
	case abortCutover:
		if id := reader.ReadUint(); r.phase == Frozen && r.cutoverID == id {
			r.phase, r.cutoverID = Serving, 0
		}
	case commitCutover:
		if id := reader.ReadUint(); r.phase == Frozen && r.cutoverID == id {
			r.phase, r.committedLayout = Committed, bytes.Clone(reader.PeekRest())
			if failpoint.Active != failpoint.RetireBeforeWitness {
				r.Gate.AddWrite(cutoverSubject)
			}
		}
	case adoptLayout:
		r.applyLayout(now, reader.PeekRest())
	case startTarget:
		if target := layout.GroupID(reader.ReadUint()); !slices.Contains(r.startedTargets, target) {
			r.startedTargets = append(r.startedTargets, target)
		}
	default:
		panic(fmt.Sprintf("group %s: committed command of type %d: unknown action %d", r.Group.Name, command.Reshard, a))
	}
	if err := reader.Err(); err != nil {
		panic(fmt.Sprintf("group %s: committed command of type %d: %v", r.Group.Name, command.Reshard, err))
	}
}

func (r *Resharder) applyPage(source layout.GroupID, reader *codec.Reader) {
	p := readPage(reader)
	imported, index := r.findImport(source)
	if r.phase != Importing || p.pageCount != imported.pageCount+1 {
		return
	}
	for runs := codec.NewReader(p.runs); runs.HasMore(); {
		section, items := readRun(&runs)
		table, err := state.FindTable(r.Group.Kind, section)
		if err != nil {
			panic(fmt.Sprintf("group %s: committed page %d from group %d: %v", r.Group.Name, p.pageCount, source, err))
		}
		r.Machine.ImportItems(table, items, p.isRepeated)
	}
	imported = sourceImport{source, p.position, p.inheritance, imported.itemCount + p.itemCount}
	if index < 0 {
		r.imports = append(r.imports, imported)
	} else {
		r.imports[index] = imported
	}
}

func (r *Resharder) applyLayout(now time.Time, encoded []byte) {
	next := r.mustDecodeLayout(encoded)
	if next.StepCount <= r.layout.StepCount || r.phase == Retired || r.phase == Lost {
		return
	}
	r.layout, r.encodedLayout, r.committedLayout = next, bytes.Clone(encoded), nil
	own := &next.Groups[r.Group.ID]
	if r.phase == Importing && own.HasServed() {
		r.activateTarget(own)
	}
	if successors := next.ListSuccessors(own.ID); own.HasServed() && len(successors) > 0 {
		if r.phase = Retired; r.cutoverID != successors[0].Cutover.ID {
			r.phase = Lost
		}
	} else if r.phase == Frozen || r.phase == Committed { // Its step was cancelled.
		r.phase, r.cutoverID = Serving, 0
	}
	r.Machine.AdoptLayout(now)
	if r.leader != nil {
		r.leader.selectStep()
	}
}

func (r *Resharder) activateTarget(own *layout.Group) {
	if r.findReadyCutover(r.layout.FindStep(own.Step).Sources).ID != own.Cutover.ID {
		r.phase = Lost
		return
	}
	for i := range r.imports {
		r.Machine.Inherit(r.imports[i].inheritance.State)
		r.lineage = r.lineage.merge(r.imports[i].inheritance.lineage)
	}
	// The last page is in an earlier entry, since the driver has committed after its apply.
	r.phase, r.imports, r.firstOwnIndex = Serving, nil, r.History.GetPosition().Index+1
}
