package replication

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

var testStart = time.Unix(1000, 0)

// proposerFixture records what a Proposer posts, and the results of its reads.
type proposerFixture struct {
	*Proposer
	posted      []proposal
	readResults []string
}

func newProposerFixture() *proposerFixture {
	f := new(proposerFixture)
	f.Proposer = newProposer(0, 1, message.Outbox{Sender: f})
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
	f, command := newProposerFixture(), make([]byte, 1)
	for _, letter := range []byte("abc") {
		command[0] = letter
		f.Propose(command)
		if letter != 'a' {
			f.startRound(testStart, false)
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
	f := newProposerFixture()
	f.Propose([]byte("write"))
	f.startRound(testStart, false)
	f.startRead("read")
	f.finishEntry(testStart)
	f.startRound(testStart, false)
	f.requireReadResults(t)
	f.finishEntry(testStart)
	f.requireReadResults(t, "read true")
}

func TestEntryConfirmsOnlyItsOwnReads(t *testing.T) {
	f := newProposerFixture()
	for _, name := range []string{"first", "second", "third"} {
		f.startRead(name)
		f.startRound(testStart, false)
	}
	f.startRead("unproposed")
	f.finishEntry(testStart)
	f.finishEntry(testStart)
	f.requireReadResults(t, "first true", "second true")
	f.cancelReads(testStart)
	f.requireReadResults(t, "first true", "second true", "third false", "unproposed false")
}

func TestReadStartedByCallbackNeedsAnotherEntry(t *testing.T) {
	f := newProposerFixture()
	f.ConfirmRead(func(time.Time, bool) { f.startRead("nested") })
	f.startRound(testStart, false)
	f.finishEntry(testStart)
	f.requireReadResults(t)
	f.startRound(testStart, false)
	f.finishEntry(testStart)
	f.requireReadResults(t, "nested true")
}

func TestRoundLastsUntilItsProposalIsApplied(t *testing.T) {
	f := newProposerFixture()
	requireRound := func(now time.Time, expectsCommands bool, expectedCount int, expectedDeadline time.Time) {
		t.Helper()
		f.startRound(now, expectsCommands)
		if deadline := f.getRoundDeadline(); !deadline.Equal(expectedDeadline) || len(f.posted) != expectedCount {
			t.Fatalf("the round ends at %s after %d proposals, expected %s after %d", deadline, len(f.posted), expectedDeadline, expectedCount)
		}
	}
	roundEnd := testStart.Add(message.RoundTimeout)
	requireRound(testStart, true, 0, time.Time{})
	f.Propose([]byte("first"))
	requireRound(testStart, true, 1, roundEnd)
	f.finishEntry(testStart)
	// A read waits for an expected command, but not forever, and not otherwise.
	f.startRead("shared")
	requireRound(testStart, true, 1, time.Time{})
	f.Propose([]byte("second"))
	requireRound(testStart, true, 2, roundEnd)
	f.startRead("idle")
	requireRound(testStart, false, 3, roundEnd)
	f.startRead("late")
	readDeadline := f.getReadDeadline(true)
	requireRound(readDeadline, true, 4, readDeadline.Add(message.RoundTimeout))
}

func TestReadWaitsForExpectedCommandOnlyOnce(t *testing.T) {
	f := newProposerFixture()
	f.Propose([]byte("first"))
	f.startRound(testStart, false)
	f.ExpectCommand()
	if f.startRead("shared"); f.startRound(testStart, false) {
		t.Fatal("a read got its own entry, expected it to wait for the command")
	}
	f.Propose([]byte("second"))
	f.startRound(testStart, false)
	if f.startRead("idle"); !f.startRound(testStart, false) {
		t.Fatal("a read waits after the expected command, expected its own entry")
	}
}

func TestLargeProposalIsCompressedAndDecodesToItsCommands(t *testing.T) {
	f, command := newProposerFixture(), bytes.Repeat([]byte("checkout"), minCompressedBytes)
	f.Propose(command)
	f.startRound(testStart, false)
	data := f.posted[0].data
	actual := new(Replica).decodeEntry(raftlog.Entry{Data: data}).Data
	if len(data) > len(command)/2 || !bytes.Equal(actual, codec.AppendBytes(nil, command)) {
		t.Fatalf("a command of %d bytes became an entry of %d, which decodes to %d", len(command), len(data), len(actual))
	}
}

func TestLeaderKeepsOnlyItsOwnCommandsUntilTheyAreApplied(t *testing.T) {
	var leader, predecessor entryEncoder
	first, second := bytes.Repeat([]byte("a"), minCompressedBytes), bytes.Repeat([]byte("b"), minCompressedBytes)
	buffer := bytes.Clone(first)
	data := leader.encodeEntry(buffer)
	clear(buffer)
	if commands := leader.takeCommands(predecessor.encodeEntry(second)); commands != nil {
		t.Fatalf("another leader's entry got the commands %.10q", commands)
	}
	if commands := leader.takeCommands(bytes.Clone(data)); !bytes.Equal(commands, first) || len(leader.unapplied) != 0 {
		t.Fatalf("the entry got the commands %.10q and %d entries remain, expected %.10q and 0", commands, len(leader.unapplied), first)
	}
}
