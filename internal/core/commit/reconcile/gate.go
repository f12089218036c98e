package reconcile

import (
	"slices"
	"sort"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// maxResponseDelay exceeds a request's timeout. A gateway whose client still waits sends the request again.
	maxResponseDelay = 6 * time.Second
	// These limits bound the memory that an outage of the witnesses takes.
	maxSubjectCount = 1 << 16
	maxHeldCount    = 1 << 17
	// maxUnindexedCount writes are searched faster than they are added to a map and removed from it.
	maxUnindexedCount = 512
)

// Gate withholds the effects of a group's unshared writes until their log entries are witnessed, which means that a group
// on other disks has durably stored a position at or beyond them. A write is unshared if no payment group has voted for it.
//
// Each write names a subject, its attempt or the hash of its SKU, so that an outage of the witnesses delays no other subject.
// Followers track the subjects too, so that holds after a failover. The zero value needs a Responder.
type Gate struct {
	Responder Responder
	// lastWriteIndex is replicated: the entry of the last unshared write, or 0 once the log says that it is witnessed.
	lastWriteIndex uint64
	// hasNewWrite is set until the end of the entry being applied, which follows appliedIndex.
	hasNewWrite  bool
	appliedIndex uint64

	witnessedIndex, requiredIndex uint64
	// commonIndex applies to every subject. It covers the writes whose subjects are unknown, such as those of a checkpoint.
	commonIndex uint64
	// overflowIndex covers the writes that did not fit into writes. It applies to every subject from their lowest, minOverflowSubject.
	overflowIndex, minOverflowSubject uint64
	// listedIndex is the entry of the last write that a list may show.
	listedIndex uint64
	// writes is in log order. indexesBySubject covers the first indexedCount of them, and only FindWrite adds to it,
	// so neither a follower nor a leader with a prompt witness pays for it.
	writes           []write
	indexesBySubject map[uint64]uint64
	indexedCount     int
	// Only a leader holds anything. responses is in the order of their expiry.
	responses []heldResponse
	actions   []heldAction
	// spareActions is empty, and saves the growth of actions after each witness.
	spareActions []heldAction
}

// Responder is the part of an rpc.Responder that a Gate uses.
type Responder interface {
	Respond(rpc.Caller, schema.Response)
}

type write struct{ subject, index uint64 }

type heldResponse struct {
	index       uint64
	expiresAt   time.Time
	caller      rpc.Caller
	response    schema.Response
	failureCode schema.Code
}

type heldAction struct {
	index uint64
	run   func(now time.Time)
}

// AddWrite records an unshared write of the entry being applied.
func (g *Gate) AddWrite(subject uint64) {
	g.AddUnlistedWrite(subject)
	g.listedIndex = g.appliedIndex + 1
}

// AddUnlistedWrite is AddWrite for a write that only a read of its subject can reveal.
func (g *Gate) AddUnlistedWrite(subject uint64) {
	index := g.appliedIndex + 1
	g.hasNewWrite, g.requiredIndex = true, index
	if len(g.writes) < maxSubjectCount {
		g.writes = append(g.writes, write{subject, index})
		return
	}
	if g.overflowIndex <= g.witnessedIndex || subject < g.minOverflowSubject {
		g.minOverflowSubject = subject
	}
	g.overflowIndex = index
}

// holdAllSubjects replaces the known writes, none of which follows index.
func (g *Gate) holdAllSubjects(index uint64) {
	g.commonIndex, g.requiredIndex, g.indexesBySubject, g.writes, g.indexedCount = index, index, nil, nil, 0
	g.overflowIndex, g.listedIndex = 0, 0
}

// FinishEntry follows the commands of each entry.
func (g *Gate) FinishEntry(index uint64) {
	if g.hasNewWrite {
		g.lastWriteIndex = index
		if index != g.appliedIndex+1 { // AddWrite could not know the index of the first entry after a checkpoint.
			g.holdAllSubjects(index)
		}
	}
	g.appliedIndex, g.hasNewWrite = index, false
}

// ApplyWitnessed executes a logged statement that the entries up to index are witnessed. Later leaders then need no
// witness for them.
func (g *Gate) ApplyWitnessed(now time.Time, index uint64) {
	if g.lastWriteIndex <= index {
		g.lastWriteIndex = 0
	}
	g.ObserveWitnessed(now, index)
}

// AppendState appends the replicated state.
func (g *Gate) AppendState(buffer []byte) []byte { return codec.AppendUint(buffer, g.lastWriteIndex) }

// ReadState reads a value written by AppendState. An index does not identify a history, so witnessedIndex ends with the replaced state.
func (g *Gate) ReadState(reader *codec.Reader) {
	g.lastWriteIndex, g.witnessedIndex = reader.ReadUint(), 0
	g.holdAllSubjects(g.lastWriteIndex)
}

// StopLeading refuses the held responses, and drops the held actions.
func (g *Gate) StopLeading() {
	g.refuseResponses(len(g.responses))
	g.actions, g.spareActions = nil, nil
}

// GetWitnessedIndex returns the highest index that this replica knows to be witnessed.
func (g *Gate) GetWitnessedIndex() uint64 { return g.witnessedIndex }

// GetRequiredIndex returns the index for which a leader must seek a witness, or 0.
func (g *Gate) GetRequiredIndex() uint64 { return g.omitWitnessed(g.requiredIndex) }

// FindWrite returns the index that must be witnessed before subject is revealed, or 0. Without unwitnessed writes it
// returns 0 for every subject, so a caller that has to compute subject can test GetRequiredIndex first.
func (g *Gate) FindWrite(subject uint64) uint64 {
	for ; g.indexedCount < len(g.writes)-maxUnindexedCount; g.indexedCount++ {
		if g.indexesBySubject == nil {
			g.indexesBySubject = map[uint64]uint64{}
		}
		g.indexesBySubject[g.writes[g.indexedCount].subject] = g.writes[g.indexedCount].index
	}
	index := max(g.commonIndex, g.findLastWrite(subject))
	if subject >= g.minOverflowSubject {
		index = max(index, g.overflowIndex)
	}
	return g.omitWitnessed(index)
}

// findLastWrite starts with the newest write, which is the usual subject.
func (g *Gate) findLastWrite(subject uint64) (index uint64) {
	for _, w := range slices.Backward(g.writes[g.indexedCount:]) {
		if w.subject == subject {
			return w.index
		}
	}
	return g.indexesBySubject[subject]
}

// FindListedWrite is FindWrite for all subjects, without the writes of AddUnlistedWrite.
func (g *Gate) FindListedWrite() uint64 { return g.omitWitnessed(max(g.commonIndex, g.listedIndex)) }

func (g *Gate) omitWitnessed(index uint64) uint64 {
	if index <= g.witnessedIndex {
		return 0
	}
	return index
}

// Respond sends response once index is witnessed. It sends failureCode instead if that takes too long, or if the
// leadership ends. The Body of response must stay unchanged.
func (g *Gate) Respond(now time.Time, index uint64, caller rpc.Caller, response schema.Response, failureCode schema.Code) {
	if index <= g.witnessedIndex || failpoint.Active == failpoint.RevealBeforeWitness {
		g.Responder.Respond(caller, response)
		return
	}
	if len(g.responses) == maxHeldCount {
		g.refuseResponses(1)
	}
	caller.Suspend() // It needs no more work.
	g.responses = append(g.responses, heldResponse{index, now.Add(maxResponseDelay), caller, response, failureCode})
}

// RunWhenWitnessed calls action once index, a committed entry, is witnessed during this leadership.
func (g *Gate) RunWhenWitnessed(now time.Time, index uint64, action func(now time.Time)) {
	if index <= g.witnessedIndex {
		action(now)
		return
	}
	g.requiredIndex, g.actions = max(g.requiredIndex, index), append(g.actions, heldAction{index, action})
}

// ObserveWitnessed releases what waits for the entries up to index.
func (g *Gate) ObserveWitnessed(now time.Time, index uint64) {
	if index <= g.witnessedIndex {
		return
	}
	g.witnessedIndex = index
	g.removeWrites(index)
	g.responses = slices.DeleteFunc(g.responses, func(held heldResponse) bool {
		if held.index <= index {
			g.Responder.Respond(held.caller, held.response)
		}
		return held.index <= index
	})
	actions := g.actions
	g.actions, g.spareActions = g.spareActions, nil
	for _, held := range actions {
		g.RunWhenWitnessed(now, held.index, held.run)
	}
	clear(actions)
	g.spareActions = actions[:0]
}

// removeWrites removes those up to index. It moves the others unless they are many, so that writes need no new memory.
func (g *Gate) removeWrites(index uint64) {
	count := sort.Search(len(g.writes), func(i int) bool { return g.writes[i].index > index })
	for _, w := range g.writes[:min(count, g.indexedCount)] {
		if g.indexesBySubject[w.subject] <= index {
			delete(g.indexesBySubject, w.subject)
		}
	}
	if g.indexedCount = max(g.indexedCount-count, 0); len(g.writes)-count <= max(count, maxUnindexedCount) {
		g.writes = slices.Delete(g.writes, 0, count)
	} else {
		g.writes = g.writes[count:]
	}
}

// ExpireResponses refuses the responses that have been held for too long. Its result is as for message.Actor's Flush.
func (g *Gate) ExpireResponses(now time.Time) (wakeAt time.Time) {
	for len(g.responses) > 0 {
		if expiresAt := g.responses[0].expiresAt; now.Before(expiresAt) {
			return expiresAt
		}
		g.refuseResponses(1)
	}
	return time.Time{}
}

func (g *Gate) refuseResponses(count int) {
	for _, held := range g.responses[:count] {
		g.Responder.Respond(held.caller, schema.Response{Code: held.failureCode})
	}
	clear(g.responses[:count])
	g.responses = g.responses[count:]
}
