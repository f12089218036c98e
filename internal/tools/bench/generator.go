package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const sharedRecorderCount = 32

// recorder is one lock stripe of the statistics.
type recorder struct {
	mutex sync.Mutex
	Tally
	unknownIndexes []int64
	// recentLatency covers the replies since the last progress line.
	recentLatency Histogram
}

type generator struct {
	*workload
	// Over HTTP/1.1, reads and refunds have their own client, so that they cannot take the checkouts' connections.
	checkoutClient, taskClient *client.Client
	startedAt                  time.Time
	blockingTasks              chan func()
	sharedRecorders            []*recorder
	// recorderPool lends each processor the shared recorder that it used last, which is in its cache.
	recorderPool sync.Pool
	// nodeRecorders maps a base URL to its *recorder, if Options.NodeTimeline is set.
	nodeRecorders sync.Map
	// traceRecorder is nil without Options.TraceFile.
	traceRecorder *trace.Recorder

	// The padding keeps the counters that schedulers and reply handlers write on separate cache lines.
	_ cpu.CacheLinePad
	// nextIndex is that of the first checkout that no scheduler has claimed.
	nextIndex, startedCount atomic.Int64
	_                       cpu.CacheLinePad
	finishedCount           atomic.Int64
	_                       cpu.CacheLinePad
	answers, orders         reservoir
	latestOrder             atomic.Pointer[sample]
	tasksInFlight           atomic.Int64
}

func newGenerator(target client.Config, options *Options) (*generator, error) {
	g := &generator{workload: newWorkload(options), blockingTasks: make(chan func())}
	for range sharedRecorderCount {
		g.sharedRecorders = append(g.sharedRecorders, &recorder{Tally: newTally()})
	}
	g.recorderPool.New = func() any { return g.sharedRecorders[rand.IntN(sharedRecorderCount)] }
	target.RetryTimeout, target.BatchSize, target.BatchDelay = options.Timeout, options.Batch, options.BatchDelay
	target.DisableHTTP2, target.DisableRouting, target.MaxConnections = options.HTTP1, options.RandomNodes, options.Connections
	if options.HTTP1 {
		target.MaxConnections = options.Connections * 3 / 4
		if options.Batch > 1 {
			target.MaxConnections = options.Connections / 2
		}
	}
	var err error
	if g.checkoutClient, err = client.New(target); err != nil {
		return nil, err
	}
	g.taskClient = g.checkoutClient
	if options.HTTP1 {
		target.MaxConnections = options.Connections - target.MaxConnections
		if g.taskClient, err = client.New(target); err != nil {
			g.checkoutClient.Close()
			return nil, err
		}
	}
	return g, nil
}

func (g *generator) closeClients() {
	g.checkoutClient.Close()
	g.taskClient.Close()
}

func (g *generator) countInFlight() int64 {
	finishedCount := g.finishedCount.Load()
	return g.startedCount.Load() - finishedCount
}

func (g *generator) getElapsed() time.Duration { return time.Since(g.startedAt) }

func (g *generator) getSharedRecorder() *recorder {
	r := g.recorderPool.Get()
	g.recorderPool.Put(r)
	return r.(*recorder) //nolint:errcheck // The pool holds one type.
}

func (g *generator) getRecorder(endpoint string) *recorder {
	if !g.options.NodeTimeline {
		return g.getSharedRecorder()
	}
	value, exists := g.nodeRecorders.Load(endpoint)
	if !exists {
		value, _ = g.nodeRecorders.LoadOrStore(endpoint, &recorder{Tally: newTally()})
	}
	return value.(*recorder) //nolint:errcheck // The map holds one type.
}

// visitRecorders calls visit with each recorder locked. endpoint is empty for a shared one.
func (g *generator) visitRecorders(visit func(endpoint string, r *recorder)) {
	visitLocked := func(endpoint string, r *recorder) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		visit(endpoint, r)
	}
	for _, r := range g.sharedRecorders {
		visitLocked("", r)
	}
	if g.options.NodeTimeline {
		for endpoint, r := range g.nodeRecorders.Range {
			visitLocked(endpoint.(string), r.(*recorder)) //nolint:errcheck // The map holds one type.
		}
	}
}

func (g *generator) recordNotSent(scheduledAt time.Duration) {
	r := g.getSharedRecorder()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.NotSent++
	r.Timeline.getPoint(int(scheduledAt/g.options.Interval)).Errors++
}
