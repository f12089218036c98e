// Package sim runs the production engines of a whole cluster under a seeded network, disk and clock, and checks the
// guarantees. One goroutine executes a run, and every choice comes from its seed, so a seed replays exactly.
//
// docs/simulation.md describes the fault model and the checks.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// progressTimeout is the simulated time in which a cluster without faults must finish each phase.
	progressTimeout = 20 * time.Second
	// maxEventCount ends a run whose actors keep each other busy without end.
	maxEventCount = 2_000_000
	forever       = 1000 * time.Hour
)

// Result describes one run.
type Result struct {
	// Err is the first violation or panic.
	Err error
	// TraceHash covers the time, route and payload of every message.
	TraceHash uint64
	Counters  Counters
}

type simulation struct {
	config
	random *rand.Rand
	now    time.Duration
	queue  eventQueue

	layout  *layout.Layout
	nodes   []*node
	network network
	groups  []groupHistory
	history history
	// hasSeveralHistories ends the checks of replicas against groups, which describes one history.
	hasSeveralHistories bool
	// destroyedGroups has the groups for which isDestroyed was true directly after an injected damage.
	destroyedGroups []*layout.Group

	counters Counters
	// healCount cancels the scheduled ends of earlier faults.
	healCount int
	traceHash uint64
	trace     io.Writer // may be nil
}

// violation is the panic value of a failed check.
type violation struct{ error }

// Run simulates the topology, workload and faults of a seed. If trace is not nil, it receives one line for each step.
func Run(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 0))
	s := newSimulation(random, drawConfig(random), trace)
	return s.runProtected(func() {
		w := newWorkload(s)
		w.createRows()
		if !s.drawChance(10) { // Otherwise the faults also disturb the bootstrap of the groups.
			s.runUntil("the initial rows", s.history.isAnswered)
		}
		b, backupRound := &backup{simulation: s}, s.random.IntN(s.roundCount)
		for round := range s.roundCount {
			if round == backupRound {
				b.start()
			}
			w.startRound()
			s.injectRound(w)
		}
		if s.drawChance(25) {
			s.checkMajorityProgress(w)
		}
		s.healAndSettle()
		b.check()
		w.startProbes()
		s.checkGuarantees()
	})
}

func newSimulation(random *rand.Rand, c config, trace io.Writer) *simulation {
	s := &simulation{config: c, random: random, trace: trace, counters: Counters{}}
	s.createTopology()
	return s
}

// runProtected starts the nodes and runs script, and converts a violation or any other panic into the result.
func (s *simulation) runProtected(script func()) (result Result) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case expectedWait:
			s.counters["runs with a destroyed group"]++
		case violation:
			result.Err = fmt.Errorf("at %v: %w", s.now, cause.error)
		default:
			result.Err = fmt.Errorf("at %v: panic: %v\n%s", s.now, cause, debug.Stack())
		}
		s.counters["simulated milliseconds"] = int(s.now.Milliseconds())
		result.TraceHash, result.Counters = s.traceHash, s.counters
	}()
	s.tracef("%+v\n%+v", s.config, s.layout.Groups)
	for _, n := range s.nodes {
		n.startProcess()
	}
	script()
	return result
}

// healAndSettle ends all faults, and waits without client requests until the cluster has recovered.
func (s *simulation) healAndSettle() {
	s.healFaults()
	s.history.gateways = s.nodes
	s.history.isSuspended, s.history.areClientsStopped = true, true
	s.runUntil("recovery without client traffic", s.isSettled)
	s.history.isSuspended = false
}

// checkGuarantees resolves every unanswered request, reads the whole database, and checks the history.
func (s *simulation) checkGuarantees() {
	s.retryUnanswered()
	s.runUntil("an answer to every request", s.history.isAnswered)
	firstFinalListing := len(s.history.listings)
	s.listAllGroups()
	s.runUntil("the final lists", s.history.isAnswered)
	s.runUntil("equal replicas", s.isSettled)
	c := newChecker(s)
	c.checkHistory()
	c.auditListings(s.history.listings[firstFinalListing:])
}

func failf(format string, arguments ...any) { panic(violation{fmt.Errorf(format, arguments...)}) }

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) schedule(delay time.Duration, callback func()) {
	s.queue.push(s.now+delay, actionFunc(callback))
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.queue.events) > 0 && s.queue.events[0].at <= end {
		if s.queue.pushCount > maxEventCount {
			failf("no progress: the run exceeded %d events", maxEventCount)
		}
		e := s.queue.pop()
		s.now = e.at
		e.action.execute()
	}
	s.now = end
}

func (s *simulation) runUntil(goal string, isReached func() bool) {
	for deadline := s.now + progressTimeout; !isReached(); s.runFor(5 * time.Millisecond) {
		if s.now > deadline {
			if slices.ContainsFunc(s.destroyedGroups, s.isDestroyed) {
				panic(expectedWait{})
			}
			failf("no progress: %v passed without %s\n%s", progressTimeout, goal, s.describeCluster())
		}
	}
}

func (s *simulation) drawChance(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
