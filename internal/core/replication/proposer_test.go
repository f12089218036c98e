package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/pacing"
	"heathmoor.example/checkoutdb/internal/model/message"
)

var testStart = time.Unix(1000, 0)

// proposerFixture records what a Proposer posts, and the results of its reads.
type proposerFixture struct {
	*Proposer
	posted      []proposal
	readResults []string
}

func newProposerFixture(floors pacing.EntryFloors) *proposerFixture {
	f := new(proposerFixture)
	f.Proposer = newProposer(0, 1, message.Outbox{Sender: f}, floors)
	return f
}

func (f *proposerFixture) Send(m message.Message) { f.posted = append(f.posted, m.Event.(proposal)) }

func (f *proposerFixture) startRead(name string) {
	f.ConfirmRead(func(_ time.Time, isConfirmed bool) {
		f.readResults = append(f.readResults, fmt.Sprint(name, " ", isConfirmed))
	})
}

func (f *proposerFixture) requireReadResults(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(f.readResults, expected) {
		t.Fatalf("the reads ended as %q, expected %q", f.readResults, expected)
	}
}

func TestProposalsKeepCopiesOfCommandsInOrder(t *testing.T) {
	f, command := newProposerFixture(pacing.EntryFloors{}), make([]byte, 1)
	for _, letter := range []byte("abc") {
		command[0] = letter
		if f.Propose(command); letter != 'a' {
			f.flush(testStart)
		}
	}
	var actual []string
	for _, p := range f.posted {
		var commands []byte
		for reader := codec.NewReader(p.data); reader.HasMore(); {
			commands = append(commands, reader.ReadBytes()...)
		}
		actual = append(actual, string(commands))
	}
	if expected := []string{"ab", "c"}; !slices.Equal(actual, expected) {
		t.Fatalf("the proposals have the commands %q, expected %q", actual, expected)
	}
}

// An entry that was proposed before a read may have committed before a newer leader's write, so it proves nothing.
func TestReadIsConfirmedOnlyByLaterProposal(t *testing.T) {
	f := newProposerFixture(pacing.EntryFloors{})
	f.Propose([]byte("write"))
	f.flush(testStart)
	f.startRead("read")
	f.finishEntry(testStart, len(f.posted[0].data))
	f.flush(testStart)
	f.finishEntry(testStart, 0) // One of the Host's own entries
	f.requireReadResults(t)
	f.finishEntry(testStart, len(f.posted[1].data))
	f.requireReadResults(t, "read true")
}

func TestJoinedEntryConfirmsOnlyItsOwnReads(t *testing.T) {
	f := newProposerFixture(pacing.EntryFloors{})
	for _, name := range []string{"first", "second", "third"} {
		f.startRead(name)
		f.flush(testStart)
	}
	f.startRead("unproposed")
	f.finishEntry(testStart, len(f.posted[0].data)+len(f.posted[1].data))
	f.requireReadResults(t, "first true", "second true")
	f.cancelReads(testStart)
	f.requireReadResults(t, "first true", "second true", "third false", "unproposed false")
}

func TestReadStartedByCallbackNeedsAnotherEntry(t *testing.T) {
	f := newProposerFixture(pacing.EntryFloors{})
	f.ConfirmRead(func(time.Time, bool) { f.startRead("nested") })
	f.flush(testStart)
	f.finishEntry(testStart, len(f.posted[0].data))
	f.requireReadResults(t)
	f.flush(testStart)
	f.finishEntry(testStart, len(f.posted[1].data))
	f.requireReadResults(t, "nested true")
}

func TestFloorsDelayAllButFullProposals(t *testing.T) {
	floors := pacing.EntryFloors{Commands: 5 * time.Millisecond, Reads: 20 * time.Millisecond}
	f := newProposerFixture(floors)
	requireFlush := func(now, expectedWakeAt time.Time, expectedCount int) {
		t.Helper()
		if wakeAt := f.flush(now); !wakeAt.Equal(expectedWakeAt) || len(f.posted) != expectedCount {
			t.Fatalf("flush returned %s after %d proposals, expected %s after %d", wakeAt, len(f.posted), expectedWakeAt, expectedCount)
		}
	}
	requireFlush(testStart, time.Time{}, 0)
	f.Propose([]byte("first"))
	requireFlush(testStart, time.Time{}, 1)
	f.startRead("one")
	f.startRead("two")
	requireFlush(testStart, testStart.Add(floors.Reads), 1)
	f.Propose([]byte("second"))
	requireFlush(testStart, testStart.Add(floors.Commands), 1)
	requireFlush(testStart.Add(floors.Commands), time.Time{}, 2)
	f.Propose(make([]byte, maxEntryBytes))
	requireFlush(testStart.Add(floors.Commands), time.Time{}, 3)
}
