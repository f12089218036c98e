package trace

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// SamplePeriod is the mean number of checkouts per sampled one.
	SamplePeriod = 64
	// MaxEventBytes lasts a leader about 40 s at 500,000 checkouts/s.
	MaxEventBytes = 32 << 20
	// chunkBytes keeps an event from copying megabytes while other threads wait.
	chunkBytes, maxEncodedEventBytes = 64 << 10, 64
)

// CheckoutID is the same in every process. It is 0 for a checkout that is not sampled.
type CheckoutID uint32

// SampleCheckout selects checkouts by their hash, so no message needs to carry the choice.
func SampleCheckout(customer, key []byte) CheckoutID {
	if hash := xxh3.HashSeed(key, xxh3.Hash(customer)); hash%SamplePeriod == 0 {
		return CheckoutID(hash >> 32)
	}
	return 0
}

// Recorder collects the events of all goroutines between Start and Stop. A nil Recorder is never active.
type Recorder struct {
	// ReadClock replaces time.Now, if it is set.
	ReadClock func() time.Time
	isActive  atomic.Bool
	// The padding keeps the writes of events from evicting isActive.
	_     [64]byte
	mutex sync.Mutex
	// start is zero after Stop.
	start  time.Time
	chunks [][]byte
}

// IsActive reports whether Record keeps events.
func (r *Recorder) IsActive() bool { return r != nil && r.isActive.Load() }

// Start returns false if a recording is in progress.
func (r *Recorder) Start(start time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.start.IsZero() {
		return false
	}
	r.start = start
	r.isActive.Store(true)
	return true
}

// Stop sets the start and the events of t.
func (r *Recorder) Stop(t *Trace) {
	r.mutex.Lock()
	chunks := r.chunks
	t.Start, t.IsTruncated, r.start, r.chunks = r.start, !r.isActive.Swap(false), time.Time{}, nil
	r.mutex.Unlock()
	t.Events = make([]byte, 0, len(chunks)*chunkBytes)
	for _, chunk := range chunks {
		t.Events = append(t.Events, chunk...)
	}
}

// Record reads the clock itself, because an actor's time is that of the start of its step.
func (r *Recorder) Record(event Event) {
	if r.IsActive() {
		r.recordNow(event)
	}
}

func (r *Recorder) recordNow(event Event) {
	if r.ReadClock != nil {
		r.RecordAt(r.ReadClock(), event)
	} else {
		r.RecordAt(time.Now(), event)
	}
}

// RecordAt is Record for a step at a known time.
func (r *Recorder) RecordAt(at time.Time, event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.chunks) == 0 || len(r.chunks[len(r.chunks)-1]) > chunkBytes-maxEncodedEventBytes {
		if len(r.chunks) == MaxEventBytes/chunkBytes {
			r.isActive.Store(false)
		} else if r.isActive.Load() {
			r.chunks = append(r.chunks, make([]byte, 0, chunkBytes))
		}
	}
	if r.isActive.Load() {
		event.Time = at.Sub(r.start)
		r.chunks[len(r.chunks)-1] = event.append(r.chunks[len(r.chunks)-1])
	}
}

// SampleRequest returns 0 unless r is active and an encoded schema.Request is a sampled checkout.
func (r *Recorder) SampleRequest(request []byte) CheckoutID {
	if !r.IsActive() {
		return 0
	}
	return sampleRequest(request)
}

func sampleRequest(request []byte) CheckoutID {
	if schema.PeekOperation(request) != schema.Checkout {
		return 0
	}
	_, customer, key := schema.PeekKey(request)
	return SampleCheckout(customer, key)
}
