// Package sim runs the production engines of a whole cluster under a seeded network, disk and clock, and checks the
// guarantees. One goroutine executes a run, and every choice comes from its seed, so a seed replays exactly.
//
// docs/internals/simulation.md describes the fault model and the checks.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

const (
	// ProgressTimeout is the simulated time in which a cluster without faults must finish each phase.
	ProgressTimeout = 20 * time.Second
	// maxEventCount ends a run whose actors keep each other busy without end.
	maxEventCount = 2_000_000
	Forever       = 1000 * time.Hour
)

// Result describes one run.
type Result struct {
	// Err is the first violation or panic.
	Err error
	// TraceHash covers the time, route and payload of every message.
	TraceHash uint64
	Counters  Counters
}

type Simulation struct {
	Config
	Random *rand.Rand
	Now    time.Duration
	Queue  eventQueue

	Layout *layout.Layout
	resizeState
	// configuredTopology is nil without hasTopology.
	configuredTopology *layout.Topology
	storedVersion      version.Version
	Nodes              []*Node
	Network            network
	Groups             []groupHistory
	History            history
	groupClocks        map[layout.GroupID]*groupClock
	// HasSeveralHistories ends the checks of replicas against groups, which describes one history.
	HasSeveralHistories bool
	// destroyedGroups has the groups for which isDestroyed was true directly after an injected damage.
	destroyedGroups []*layout.Group

	Counters Counters
	// healCount cancels the scheduled ends of earlier faults.
	healCount int
	traceHash uint64
	Trace     io.Writer // may be nil
}

// violation is the panic value of a failed check.
type violation struct{ error }

// Run simulates the topology, workload and faults of a seed. If trace is not nil, it receives one line for each step.
func Run(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 0))
	return NewSimulation(random, DrawConfig(random), trace).runRandomFaults()
}

func (s *Simulation) runRandomFaults() Result {
	return s.RunProtected(func() {
		w := newWorkload(s)
		w.createRows()
		if !s.DrawChance(10) { // Otherwise the faults also disturb the bootstrap of the groups.
			s.RunUntil("the initial rows", s.History.IsAnswered)
		}
		b, backupRound := &Backup{Simulation: s}, s.Random.IntN(s.roundCount)
		for round := range s.roundCount {
			if round == backupRound {
				b.Start()
			}
			w.startRound()
			s.injectRound(w)
		}
		if s.DrawChance(25) {
			s.checkMajorityProgress(w)
		}
		s.ClearFaultsAndWaitForRecovery()
		b.check()
		w.startProbes()
		s.CheckGuarantees()
	})
}

func NewSimulation(random *rand.Rand, c Config, trace io.Writer) *Simulation {
	s := &Simulation{Config: c, Random: random, Trace: trace, Counters: Counters{}}
	s.createTopology()
	return s
}

// RunProtected starts the nodes and runs script, and converts a violation or any other panic into the result.
func (s *Simulation) RunProtected(script func()) (result Result) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case expectedWait:
			s.Counters["runs with a destroyed group"]++
		case violation:
			result.Err = fmt.Errorf("at %v: %w", s.Now, cause.error)
		default:
			result.Err = fmt.Errorf("at %v: panic: %v\n%s", s.Now, cause, debug.Stack())
		}
		s.Counters["simulated milliseconds"] = int(s.Now.Milliseconds())
		result.TraceHash, result.Counters = s.traceHash, s.Counters
	}()
	s.Tracef("%+v\n%+v", s.Config, s.Layout.Groups)
	for _, n := range s.Nodes {
		n.StartProcess()
	}
	s.StartBootstrap()
	script()
	return Result{Err: s.recordLogs()}
}

// ClearFaultsAndWaitForRecovery ends all faults, and waits without client requests until the cluster has recovered.
func (s *Simulation) ClearFaultsAndWaitForRecovery() {
	s.HealFaults()
	s.History.Gateways = s.Nodes
	s.History.isSuspended, s.History.areClientsStopped = true, true
	s.RunUntil("recovery without client traffic", s.IsSettled)
	s.History.isSuspended = false
}

// CheckGuarantees resolves every unanswered request, reads the whole database, and checks the history.
func (s *Simulation) CheckGuarantees() {
	s.retryUnanswered()
	s.RunUntil("an answer to every request", s.History.IsAnswered)
	s.awaitExpiries()
	firstFinalListing := len(s.History.listings)
	s.listAllGroups()
	s.RunUntil("the final lists", s.History.IsAnswered)
	s.RunUntil("equal replicas", s.IsSettled)
	c := newChecker(s)
	c.checkHistory()
	c.auditListings(s.History.listings[firstFinalListing:])
}

func Failf(format string, arguments ...any) { panic(violation{fmt.Errorf(format, arguments...)}) }

func (s *Simulation) Tracef(format string, arguments ...any) {
	if s.Trace != nil {
		_, _ = fmt.Fprintf(s.Trace, "%10.6f %s\n", s.Now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *Simulation) Schedule(delay time.Duration, callback func()) {
	s.Queue.Push(s.Now+delay, actionFunc(callback))
}

func (s *Simulation) RunFor(duration time.Duration) {
	end := s.Now + duration
	for len(s.Queue.events) > 0 && s.Queue.events[0].at <= end {
		if s.Queue.pushCount > maxEventCount {
			Failf("no progress: the run exceeded %d events", maxEventCount)
		}
		e := s.Queue.pop()
		s.Now = e.at
		e.action.Execute()
	}
	s.Now = end
}

func (s *Simulation) RunUntil(goal string, isReached func() bool) {
	for deadline := s.Now + ProgressTimeout; !isReached(); s.RunFor(5 * time.Millisecond) {
		if s.Now > deadline {
			if slices.ContainsFunc(s.destroyedGroups, s.isDestroyed) {
				panic(expectedWait{})
			}
			Failf("no progress: %v passed without %s\n%s", ProgressTimeout, goal, s.describeCluster())
		}
	}
}

func (s *Simulation) DrawChance(percent int) bool { return s.Random.IntN(100) < percent }

func (s *Simulation) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.Random.Int64N(int64(limit) + 1))
}

func DrawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
