package reshard

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Phase is what a group's own log says about its slots. The values are stored on disk.
type Phase uint8

const (
	// Serving is the only phase in which a group starts writes.
	Serving Phase = iota
	// Importing is that of a target until it has logged the layout that activates it.
	Importing
	// Frozen sources serve reads, and finish the transactions that they have started.
	Frozen
	// Committed is Frozen in the first source, from its decision until that is witnessed.
	Committed
	Retired
	// Lost means that the group has returned to disks from before a cutover in which it took part. It is final.
	Lost
)

// HasPeers reports whether a group in phase p uses its streams and answers reads.
func (p Phase) HasPeers() bool { return p == Serving || p == Frozen || p == Committed }

// replicatedState is in the checkpoint's metadata.
type replicatedState struct {
	phase Phase
	// cutoverID is that of a source's freeze, and 0 in the phase Serving.
	cutoverID uint64
	// encodedLayout is empty until the group adopts a layout. committedLayout is the next one, in the phase Committed.
	encodedLayout, committedLayout []byte
	// imports has a target's progress, in the order of the first page from each source.
	imports []sourceImport
	// firstOwnIndex follows the log entries whose events a target has imported.
	firstOwnIndex uint64
	// lineage is set at a target's activation.
	lineage Lineage
	// startedTargets has the groups to which this one may have exported a page from version.Second on.
	startedTargets []layout.GroupID
}

// startedTargetsFlag in the stored phase means that startedTargets ends the state.
const startedTargetsFlag = 0x80

// position is how far a target has copied one source.
type position struct {
	pageCount uint64
	cursor    []byte
	// cutoverID is that of the last page, and so 0 unless that was final.
	cutoverID uint64
}

func (p *position) append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendBytes(codec.AppendUint(buffer, p.pageCount), p.cursor), p.cutoverID)
}

func readPosition(reader *codec.Reader) position {
	return position{reader.ReadUint(), bytes.Clone(reader.ReadBytes()), reader.ReadUint()}
}

type sourceImport struct {
	source layout.GroupID
	position
	inheritance Inheritance
	itemCount   uint64
}

// Inheritance is what a target takes over from a source besides its items.
type Inheritance struct {
	// Term is at least that of every attempt of an order group.
	Term uint64
	// State is encoded by the Machine.
	State []byte
	// lineage ends with the source itself.
	lineage Lineage
}

func (i *Inheritance) append(buffer []byte) []byte {
	return i.lineage.append(codec.AppendBytes(codec.AppendUint(buffer, i.Term), i.State))
}

func readInheritance(reader *codec.Reader) Inheritance {
	return Inheritance{reader.ReadUint(), bytes.Clone(reader.ReadBytes()), readLineage(reader)}
}

// findImport returns the zero value before the first page from source.
func (s *replicatedState) findImport(source layout.GroupID) (imported sourceImport, index int) {
	if index = slices.IndexFunc(s.imports, func(i sourceImport) bool { return i.source == source }); index >= 0 {
		imported = s.imports[index]
	}
	return imported, index
}

// findReadyCutover returns the cutover whose final page is the last one from each of sources, or else the zero value.
func (s *replicatedState) findReadyCutover(sources []*layout.Group) (cutover layout.Cutover) {
	for i, source := range sources {
		imported, _ := s.findImport(source.ID)
		if imported.cutoverID == 0 || i > 0 && imported.cutoverID != cutover.ID {
			return layout.Cutover{}
		}
		cutover = layout.Cutover{ID: imported.cutoverID, TermOffset: max(cutover.TermOffset, imported.inheritance.Term)}
	}
	return cutover
}

// AppendState appends the replicated state.
func (r *Resharder) AppendState(buffer []byte) []byte {
	header := byte(r.phase)
	if len(r.startedTargets) > 0 {
		header |= startedTargetsFlag
	}
	buffer = codec.AppendUint(codec.AppendUint(append(buffer, header), r.cutoverID), r.firstOwnIndex)
	buffer = codec.AppendUint(codec.AppendBytes(codec.AppendBytes(buffer, r.encodedLayout), r.committedLayout), uint64(len(r.imports)))
	for i := range r.imports {
		imported := &r.imports[i]
		buffer = codec.AppendUint(imported.inheritance.append(imported.append(codec.AppendUint(buffer, uint64(imported.source)))), imported.itemCount)
	}
	if r.Group.Step > 0 {
		buffer = r.lineage.append(buffer)
	}
	if len(r.startedTargets) > 0 {
		buffer = codec.AppendUint(buffer, uint64(len(r.startedTargets)))
		for _, target := range r.startedTargets {
			buffer = codec.AppendUint(buffer, uint64(target))
		}
	}
	return buffer
}

// ResetState gives the state of an empty store, and of a checkpoint of an earlier release.
func (r *Resharder) ResetState() {
	r.replicatedState, r.layout = replicatedState{}, r.nodeLayout.GetInitial()
	if r.Group.Step > 0 {
		r.phase = Importing
	}
}

// ReadState reads a value written by AppendState. It follows ResetState.
func (r *Resharder) ReadState(reader *codec.Reader) {
	header := reader.ReadUint8()
	r.phase, r.cutoverID, r.firstOwnIndex = Phase(header&^startedTargetsFlag), reader.ReadUint(), reader.ReadUint()
	r.encodedLayout, r.committedLayout = bytes.Clone(reader.ReadBytes()), bytes.Clone(reader.ReadBytes())
	for range reader.ReadCount() {
		r.imports = append(r.imports, sourceImport{layout.GroupID(reader.ReadUint()), readPosition(reader), readInheritance(reader), reader.ReadUint()})
	}
	if r.Group.Step > 0 {
		r.lineage = readLineage(reader)
	}
	if header&startedTargetsFlag != 0 {
		for range reader.ReadCount() {
			r.startedTargets = append(r.startedTargets, layout.GroupID(reader.ReadUint()))
		}
	}
	defer r.publishSummary()
	if len(r.encodedLayout) == 0 {
		return
	}
	if stored, err := r.layout.DecodeGroups(r.encodedLayout); err == nil {
		r.layout = stored
	} else {
		reader.Fail()
	}
}
