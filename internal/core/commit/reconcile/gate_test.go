package reconcile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var startTime = time.Unix(1000, 0)

// testGate records each response as "ID:code".
type testGate struct {
	Gate
	t    *testing.T
	sent []string
}

type recordingResponder struct{ gate *testGate }

func (r recordingResponder) Respond(caller rpc.Caller, response schema.Response) {
	r.gate.sent = append(r.gate.sent, fmt.Sprint(caller.ID, ":", response.Code))
}

func newTestGate(t *testing.T) *testGate {
	g := &testGate{t: t}
	g.Responder = recordingResponder{g}
	g.FinishEntry(10)
	return g
}

func (g *testGate) applyEntry(subjects ...uint64) {
	for _, subject := range subjects {
		g.AddWrite(subject)
	}
	g.FinishEntry(g.appliedIndex + 1)
}

// readSubject uses subject as the request's ID.
func (g *testGate) readSubject(subject uint64) {
	g.Respond(startTime, g.FindWrite(subject), rpc.Caller{ID: subject}, schema.Response{}, schema.NotLeader)
}

// requireSent checks the responses since its last call.
func (g *testGate) requireSent(expected string) {
	g.t.Helper()
	if actual := strings.Join(g.sent, " "); actual != expected {
		g.t.Fatalf("the responses are %q, expected %q", actual, expected)
	}
	g.sent = nil
}

func (g *testGate) requireRequiredIndex(expected uint64) {
	g.t.Helper()
	if actual := g.GetRequiredIndex(); actual != expected {
		g.t.Fatalf("the required index is %d, expected %d", actual, expected)
	}
}

func TestResponseWaitsOnlyForTheLastWriteOfItsSubject(t *testing.T) {
	g := newTestGate(t)
	g.applyEntry(1, 2)
	g.applyEntry(2)
	g.requireRequiredIndex(12)
	for subject := range uint64(3) {
		g.readSubject(3 - subject)
	}
	g.requireSent("3:ok")
	g.ObserveWitnessed(startTime, 10)
	g.requireSent("")
	g.ObserveWitnessed(startTime, 11)
	g.readSubject(2)
	g.requireSent("1:ok")
	g.ObserveWitnessed(startTime, 12)
	g.requireSent("2:ok 2:ok")
	g.requireRequiredIndex(0)
	if len(g.indexesBySubject)+len(g.writes)+len(g.responses) > 0 {
		t.Fatalf("the state after the last witness is %+v, expected no elements", g.Gate)
	}
}

func TestLaterWritesDoNotDelayHeldResponse(t *testing.T) {
	g := newTestGate(t)
	g.applyEntry(1)
	g.readSubject(1)
	g.applyEntry(1)
	g.ObserveWitnessed(startTime, 11)
	g.requireSent("1:ok")
}

// restoreGate returns the Gate of a replica that starts from a checkpoint of g, and has applied no entry.
func (g *testGate) restoreGate() *testGate {
	restored, reader := &testGate{t: g.t}, codec.NewReader(g.AppendState(nil))
	restored.Responder = recordingResponder{restored}
	restored.ReadState(&reader)
	return restored
}

func TestCheckpointWithUnwitnessedWriteHoldsEverySubject(t *testing.T) {
	original := newTestGate(t)
	original.applyEntry(1)
	original.ObserveWitnessed(startTime, 11) // Only a logged statement changes the replicated state.
	g := original.restoreGate()
	g.FinishEntry(12)
	g.requireRequiredIndex(11)
	g.readSubject(2)
	g.requireSent("")
	g.ObserveWitnessed(startTime, 11)
	g.requireSent("2:ok")
}

func TestSnapshotDiscardsWitnessedIndexOfReplacedState(t *testing.T) {
	source, g := newTestGate(t), newTestGate(t)
	source.applyEntry(1)
	g.applyEntry(2)
	g.ObserveWitnessed(startTime, 11)
	reader := codec.NewReader(source.AppendState(nil))
	g.ReadState(&reader)
	g.readSubject(1)
	g.requireSent("")
	g.requireRequiredIndex(11)
}

func TestWriteInFirstEntryAfterCheckpointIsHeld(t *testing.T) {
	g := newTestGate(t).restoreGate()
	g.AddWrite(1)
	g.FinishEntry(11)
	g.readSubject(1)
	g.ObserveWitnessed(startTime, 10)
	g.requireSent("")
	g.requireRequiredIndex(11)
}

func TestLoggedWitnessCoversOnlyTheWritesUpToItsIndex(t *testing.T) {
	for witnessedIndex, expectedIndex := range map[uint64]uint64{11: 12, 12: 0} {
		g := newTestGate(t)
		g.applyEntry(1)
		g.applyEntry(1)
		g.ApplyWitnessed(startTime, witnessedIndex)
		g.applyEntry()
		g.requireRequiredIndex(expectedIndex)
		g.restoreGate().requireRequiredIndex(expectedIndex)
	}
}

func TestActionRunsOnceAndOnlyWithinItsLeadership(t *testing.T) {
	g, runCount := newTestGate(t), 0
	g.RunWhenWitnessed(startTime, 9, func(time.Time) { runCount++ })
	g.RunWhenWitnessed(startTime, 10, func(time.Time) { runCount += 10 })
	g.requireRequiredIndex(10)
	g.ExpireResponses(startTime.Add(time.Hour))
	g.ObserveWitnessed(startTime, 9)
	g.StopLeading()
	g.ObserveWitnessed(startTime, 10)
	if runCount != 1 {
		t.Fatalf("the run count is %d, expected 1", runCount)
	}
}

func TestHeldResponseFailsAfterTimeoutOrStepDown(t *testing.T) {
	g := newTestGate(t)
	g.applyEntry(1)
	g.readSubject(1)
	g.Respond(startTime.Add(time.Second), 11, rpc.Caller{ID: 2}, schema.Response{}, schema.Unavailable)
	expiresAt := g.ExpireResponses(startTime)
	g.requireSent("")
	g.ExpireResponses(expiresAt)
	g.requireSent("1:not_leader")
	g.StopLeading()
	g.requireSent("2:unavailable")
}

func TestOutageOfWitnessesTakesBoundedMemoryAndRevealsNothing(t *testing.T) {
	g := newTestGate(t)
	for subject := range uint64(maxHeldCount + 1) {
		g.applyEntry(subject)
		g.readSubject(subject / 2)
	}
	g.requireSent("0:not_leader")
	if len(g.indexesBySubject) > maxSubjectCount || len(g.writes) > maxSubjectCount {
		t.Fatalf("the gate has %d subjects and %d writes, expected at most %d", len(g.indexesBySubject), len(g.writes), maxSubjectCount)
	}
}

func TestOverflowDelaysEveryUnwitnessedSubjectAndNoLowerOne(t *testing.T) {
	g := newTestGate(t)
	for _, firstSubject := range []uint64{1000, 1 << 20} { // The second outage must not inherit the bound of the first.
		g.applyEntry(1)
		for offset := range uint64(maxSubjectCount + 100) {
			g.applyEntry(firstSubject + offset ^ 7) // Decisions are not in the order of their attempts.
		}
		for offset := range uint64(maxSubjectCount + 100) {
			if index, minIndex := g.FindWrite(firstSubject+offset^7), g.appliedIndex-maxSubjectCount-99+offset; index < minIndex {
				t.Fatalf("the write at offset %d needs the index %d, expected at least %d", offset, index, minIndex)
			}
		}
		g.readSubject(1)
		g.readSubject(firstSubject - 1)
		g.requireSent(fmt.Sprint(firstSubject-1, ":ok"))
		g.ObserveWitnessed(startTime, g.appliedIndex)
		g.requireSent("1:ok")
	}
}

func TestListWaitsForListedAndUnknownWritesOnly(t *testing.T) {
	g := newTestGate(t)
	g.applyEntry(1)
	g.AddUnlistedWrite(2)
	g.FinishEntry(12)
	actual := []uint64{g.FindListedWrite(), g.restoreGate().FindListedWrite()}
	g.ObserveWitnessed(startTime, 11)
	actual = append(actual, g.FindListedWrite(), g.FindWrite(2))
	if expected := []uint64{11, 12, 0, 12}; !slices.Equal(actual, expected) {
		t.Fatalf("the indexes are %v, expected %v", actual, expected)
	}
}

func TestSubjectsAreFoundWhetherOrNotTheyAreIndexed(t *testing.T) {
	const subjectCount = 3 * maxUnindexedCount
	g, random := newTestGate(t), rand.New(rand.NewPCG(1, 2))
	var lastIndexes [subjectCount]uint64
	for range 50 * subjectCount {
		subject := random.Uint64N(subjectCount)
		g.applyEntry(subject)
		lastIndexes[subject] = g.appliedIndex
		if random.IntN(maxUnindexedCount) == 0 {
			g.ObserveWitnessed(startTime, g.witnessedIndex+random.Uint64N(g.appliedIndex-g.witnessedIndex+1))
		}
		subject = random.Uint64N(subjectCount)
		if index, expected := g.FindWrite(subject), g.omitWitnessed(lastIndexes[subject]); index != expected {
			t.Fatalf("subject %d waits for the index %d, expected %d", subject, index, expected)
		}
	}
}

func TestPromptlyWitnessedWritesAllocateNothing(t *testing.T) {
	g, action := newTestGate(t), func(time.Time) {}
	applyRound := func() {
		for subject := range uint64(100) {
			g.applyEntry(g.appliedIndex + subject)
			g.RunWhenWitnessed(startTime, g.FindWrite(g.appliedIndex-1+subject), action)
		}
		g.ObserveWitnessed(startTime, g.appliedIndex-50)
	}
	applyRound()
	applyRound()
	if count := testing.AllocsPerRun(100, applyRound); count > 0 || g.indexesBySubject != nil {
		t.Errorf("a round has %v allocations and %d indexed subjects, expected none", count, len(g.indexesBySubject))
	}
}
