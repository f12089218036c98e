package metadata

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// testLeader is a leading StateMachine whose log commits when the test says so.
type testLeader struct {
	*StateMachine
	*fixture
	now       time.Time
	commands  [][]byte
	callbacks []replication.ReadCallback
	// peer, unless it is nil, gets the messages for the other members.
	peer *testLeader
}

func (l *testLeader) Send(m message.Message) {
	if l.peer != nil && m.Event == nil {
		l.peer.now = l.now
		l.peer.Receive(l.now, m)
	}
}

func (l *testLeader) Propose(command []byte) { l.commands = append(l.commands, command) }
func (l *testLeader) ConfirmRead(callback replication.ReadCallback) {
	l.callbacks = append(l.callbacks, callback)
}

func newTestLeader() *testLeader {
	l := &testLeader{fixture: newFixture(2), now: startTime}
	l.StateMachine = NewStateMachine(l.fixture.topology, message.Outbox{Sender: l}, slog.New(slog.DiscardHandler))
	l.startLeading(l)
	return l
}

func (l *testLeader) post(event any) {
	l.Receive(l.now, message.Message{Event: event})
	l.Flush(l.now)
}

func (l *testLeader) commit() {
	commands, callbacks := l.commands, l.callbacks
	l.commands, l.callbacks = nil, nil
	for _, command := range commands {
		l.Apply(l.now, command)
	}
	for _, callback := range callbacks {
		callback(l.now, true)
	}
	l.Flush(l.now)
}

// runTicks lets each node of the fixture report that it has the leader's topology.
func (l *testLeader) runTicks(count int) {
	for range count {
		l.editReports(func(r *Report) { r.Stamp = l.stamp }, slices.Collect(maps.Keys(l.reports))...)
		l.now = l.now.Add(tickInterval)
		l.post(reportsSubmitted{slices.Collect(maps.Values(l.reports))})
		l.commit()
	}
}

var errPending = errors.New("the request has no answer")

// requestTimeout returns where the result of the request will be.
func (l *testLeader) requestTimeout(value string) *error {
	result := new(errPending)
	l.post(Request{Change: ChangeSettings(map[string]string{"dead_node_timeout": value}), OnDone: func(_ *layout.Topology, err error) { *result = err }})
	return result
}

func (l *testLeader) requireState(t *testing.T, epoch uint64, timeout time.Duration) {
	t.Helper()
	if actual := l.StateMachine.topology; actual.Epoch != epoch || actual.Settings.DeadNodeTimeout != timeout {
		t.Fatalf("epoch %d has the timeout %v, expected epoch %d and %v", actual.Epoch, actual.Settings.DeadNodeTimeout, epoch, timeout)
	}
}

func TestSwapAppliesOnlyToExpectedTopology(t *testing.T) {
	l := newTestLeader()
	l.runTicks(1)
	first, second := l.StateMachine.topology.Clone(), l.StateMachine.topology.Clone()
	first.Epoch, first.Settings.DeadNodeTimeout, second.Epoch = 2, time.Minute, 2
	l.commands = [][]byte{encodeSwap(l.stamp, first), encodeSwap(l.stamp, second)}
	l.commit()
	l.requireState(t, 2, time.Minute)
}

func TestCheckpointKeepsFieldsOfLaterVersion(t *testing.T) {
	l, restored := newTestLeader(), newTestLeader()
	l.Apply(l.now, bytes.Replace(encodeSwap(layout.Stamp{}, l.fixture.topology), []byte(`"settings"`), []byte(`"later":1,"settings"`), 1))
	if err := restored.Restore(l.EncodeMetadata()); err != nil || restored.stamp != l.stamp || !bytes.Contains(restored.EncodeMetadata(), []byte(`"later":1`)) {
		t.Fatalf("restored %s with the error %v", restored.EncodeMetadata(), err)
	}
}

func TestRequestsAreAnsweredInOrderAfterTheirCommits(t *testing.T) {
	l := newTestLeader()
	l.runTicks(2)
	results := []*error{l.requestTimeout("1m"), l.requestTimeout("1m"), l.requestTimeout("1s"), l.requestTimeout("2m")}
	for i, result := range results {
		if !errors.Is(*result, errPending) {
			t.Fatalf("request %d has the result %v before its commit", i, *result)
		}
		if l.commit(); (*result != nil) != (i == 2) {
			t.Fatalf("request %d has the result %v", i, *result)
		}
	}
	l.requireState(t, 3, 2*time.Minute)
}

func TestLateCommitOfExpiredProposalFailsNextRequest(t *testing.T) {
	l := newTestLeader()
	l.runTicks(2)
	expired := l.requestTimeout("1m")
	l.callbacks[0](l.now, false)
	l.callbacks = nil
	next := l.requestTimeout("2m")
	l.commit()
	if !errors.Is(*expired, ErrUnavailable) || !errors.Is(*next, ErrUnavailable) {
		t.Errorf("the results are %v and %v, expected %v", *expired, *next, ErrUnavailable)
	}
	l.requireState(t, 2, time.Minute)
}

func TestLeaderChangesNothingUntilQuorumOfEverySetHasItsTopology(t *testing.T) {
	l := newTestLeader()
	returning := l.reports[7]
	l.stopMachines(5, 6, 7)
	result := l.requestTimeout("1m")
	if l.runTicks(requestTimeoutTicks + 2); !errors.Is(*result, ErrUnavailable) {
		t.Fatalf("the result is %v, expected %v", *result, ErrUnavailable)
	}
	l.requireState(t, 1, 5*time.Minute)
	l.reports[7] = returning
	result = l.requestTimeout("1m")
	if l.runTicks(2); *result != nil {
		t.Fatal(*result)
	}
	l.requireState(t, 2, time.Minute)
}

func TestLeaderOnOldDisksAdoptsTopologyOfNodes(t *testing.T) {
	l := newTestLeader()
	l.runTicks(2)
	later := l.StateMachine.topology.Clone()
	later.Epoch, later.Settings.DeadNodeTimeout = 7, time.Hour
	l.post(topologyAdopted{later})
	l.commit()
	l.requireState(t, 7, time.Hour)
	l.requestTimeout("1m")
	l.runTicks(2)
	l.requireState(t, 8, time.Minute)
}

func TestTimerRestartsWhenZoneReturns(t *testing.T) {
	l := newTestLeader()
	l.requestTimeout("20s")
	l.runTicks(30)
	healthy := maps.Clone(l.reports)
	l.stopMachines(7, 8)
	l.killMembers(2)
	if l.runTicks(60); l.StateMachine.topology.Epoch != 2 || len(l.ListProblems()) != 1 {
		t.Fatalf("during the outage, the epoch is %d and the problems are %v; expected 2 and one", l.StateMachine.topology.Epoch, l.ListProblems())
	}
	l.reports[7], l.reports[8] = healthy[7], healthy[8]
	l.runTicks(20)
	l.requireState(t, 2, 20*time.Second)
	l.runTicks(1)
	l.requireState(t, 3, 20*time.Second)
}

func FuzzReadReportMessage(f *testing.F) {
	f.Add(reportMessage{submission, layout.Stamp{Epoch: 3, Checksum: 1 << 60}, []Report{newFixture(2).reports[3], {SilentTicks: [5]uint64{4: 300}}}}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		decode := func(payload []byte) (reportMessage, error) {
			_, reader := (&message.Message{Payload: payload}).Open()
			return readReportMessage(&reader)
		}
		if first, err := decode(payload); err == nil {
			if second, err := decode(first.encode()); err != nil || !slices.Equal(first.reports, second.reports) || first.stamp != second.stamp {
				t.Fatalf("%+v decodes to %+v with the error %v", first, second, err)
			}
		}
	})
}

func TestLeaderRegistersCertificateOfReloadedFile(t *testing.T) {
	l := newTestLeader()
	l.runTicks(8)
	reloaded := l.fixture.topology.Clone()
	reloaded.Machines[7].Generation = 5
	l.post(FileReloaded{reloaded})
	l.runTicks(2)
	if generation := l.StateMachine.topology.Machines[7].Generation; generation != 5 {
		t.Errorf("the committed generation is %d, expected 5", generation)
	}
}
