package history

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The linearizability search is exponential in the number of concurrent operations on a row, which these bound.
	writerCount            = 10
	readerCount            = 8
	maxAbandonedPerDataset = 4
	writesPerDataset       = 300

	pollInterval = 50 * time.Millisecond
)

// Workload is a closed-loop mix of every keyed write and read, each sent to a random node.
type Workload struct {
	recorder    *Recorder
	dataset     atomic.Pointer[dataset]
	commitCount atomic.Int64
	cancel      context.CancelFunc
	clients     sync.WaitGroup
	// creationMutex guards keepsRows, and is held during the creation of a dataset.
	creationMutex sync.Mutex
	keepsRows     bool
}

// StartWorkload creates the first rows and starts the clients. They start at most writeRate writes per second, and
// twice as many reads. seed determines each client's choices, but not their timing. The caller must call Stop.
func (r *Recorder) StartWorkload(ctx context.Context, seed uint64, writeRate int) (*Workload, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	first, err := r.createDataset(ctx, 0, random)
	if err != nil {
		return nil, err
	}
	w := &Workload{recorder: r}
	w.dataset.Store(first)
	ctx, w.cancel = context.WithCancel(ctx)
	for i := range writerCount + readerCount {
		send, interval := w.sendWrite, writerCount*time.Second/time.Duration(writeRate)
		if i >= writerCount {
			send, interval = w.sendRead, readerCount*time.Second/time.Duration(2*writeRate)
		}
		w.clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(1+i)))
			// All clients wake at the same instants, so that their requests overlap even at a low rate.
			for sleep(ctx, interval-time.Since(r.origin)%interval) {
				send(ctx, w.dataset.Load(), random)
			}
		})
	}
	w.clients.Go(func() { w.replaceDatasets(ctx, random) })
	w.clients.Go(func() {
		for sleep(ctx, pollInterval) {
			for hasMore := true; hasMore; {
				hasMore = r.readEvents(ctx) && sleep(ctx, time.Millisecond)
			}
		}
	})
	return w, nil
}

// GetCommitCount returns the number of checkouts and holds that the clients have seen committed.
func (w *Workload) GetCommitCount() int64 { return w.commitCount.Load() }

// KeepRows returns once the workload creates no further accounts or SKUs.
func (w *Workload) KeepRows() {
	w.creationMutex.Lock()
	defer w.creationMutex.Unlock()
	w.keepsRows = true
}

// Stop disconnects the clients, which leaves their requests in flight unknown.
func (w *Workload) Stop() {
	w.cancel()
	w.clients.Wait()
}

func (w *Workload) replaceDatasets(ctx context.Context, random *rand.Rand) {
	// A failed creation may still take effect, so its index is not used again.
	for index := 1; sleep(ctx, pollInterval); {
		if w.dataset.Load().writeCount.Load() < writesPerDataset {
			continue
		}
		w.creationMutex.Lock()
		if !w.keepsRows {
			if next, err := w.recorder.createDataset(ctx, index, random); err == nil {
				w.dataset.Store(next)
			}
		}
		w.creationMutex.Unlock()
		index++
	}
}

func (w *Workload) sendWrite(ctx context.Context, d *dataset, random *rand.Rand) {
	r, request := w.recorder, d.generateWrite(random)
	var competitors sync.WaitGroup
	defer competitors.Wait()
	if random.IntN(100) < 30 && request.Operation != Release {
		competitor, delay := generateCompetitor(random, request), time.Duration(random.IntN(2)*random.IntN(4000))*time.Microsecond
		competitors.Go(func() {
			sleep(ctx, delay)
			r.Send(ctx, r.selectEndpoint(), competitor, attemptTimeout)
		})
	}
	timeout := attemptTimeout
	if random.IntN(100) < 5 {
		// The client disconnects at a random step of the commit protocol.
		timeout = time.Duration(random.IntN(8000)) * time.Microsecond
	}
	call := r.Send(ctx, r.selectEndpoint(), request, timeout)
	if call.IsUnknown() {
		if random.IntN(4) == 0 && d.abandonedCount.Add(1) <= maxAbandonedPerDataset {
			return
		}
		call = r.SendUntilAnswered(ctx, request)
	}
	if call.IsCommitted() && request.Operation == Hold {
		w.commitCount.Add(1)
		if appendRecent(d, &d.holds, call.Response); request.Amount == 1 {
			w.raceExpiry(ctx, random, call)
		}
	}
	if call.IsCommitted() && request.Operation == Checkout {
		w.commitCount.Add(1)
		appendRecent(d, &d.orders, call.Response)
		r.Send(ctx, r.selectEndpoint(), Request{Operation: GetCharge, Owner: request.Owner, OrderID: call.Response.OrderID}, attemptTimeout)
	}
}

func (w *Workload) sendRead(ctx context.Context, d *dataset, random *rand.Rand) {
	r, timeout := w.recorder, attemptTimeout
	if random.IntN(10) == 0 {
		// Such a read can outlast a pause or a partition of its node.
		timeout = maxAttemptTimeout
	}
	call := r.Send(ctx, r.selectEndpoint(), d.generateRead(random), timeout)
	// An effect that one database has shown must be visible in the other one at once.
	if items := call.Response.Items; len(items) > 0 {
		operation := map[Operation]Operation{ListOrders: GetCharge, ListCharges: GetOrder}[call.Request.Operation]
		r.Send(ctx, r.selectEndpoint(), Request{Operation: operation, Owner: call.Request.Owner, OrderID: items[len(items)-1].OrderID}, attemptTimeout)
	}
}
