package node

import (
	"log/slog"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

const (
	// maxMailboxBytes bounds the payloads that wait for a stalled actor. Their senders retry.
	maxMailboxBytes = 128 << 20
	// maxStepDuration is the time after which an actor with a backlog lets the rest of its thread run.
	maxStepDuration = 2 * time.Millisecond
	// maxSliceBytes of entries take about an eventloop.BackgroundSlice to apply.
	maxSliceBytes = 4 << 10
)

// follower is an actor for whose work nobody waits while it is following.
type follower interface {
	IsFollowing() bool
	replication.BurstPredictor
}

// driver runs one actor in a Loop.
type driver struct {
	router *router
	loop   *eventloop.Loop
	actor  message.Actor
	logger *slog.Logger
	// follower is actor or nil. isFollowing is as of the last step.
	follower    follower
	isFollowing bool

	// batch[receivedCount:] was taken from the mailbox, and waits for the actor.
	batch         []message.Message
	receivedCount int
	wakeAt        time.Time

	mutex        sync.Mutex
	mailbox      []message.Message
	mailboxBytes int
}

// Send implements message.Sender.
func (d *driver) Send(m message.Message) { d.router.send(m) }

// start runs actor whenever it has messages, and once at the start.
func (d *driver) start(actor message.Actor) {
	d.actor, d.wakeAt = actor, time.Now()
	d.follower, _ = actor.(follower)
	d.loop.AddFlusher(d.runActor)
	if batcher, isBatcher := actor.(message.Batcher); isBatcher {
		d.loop.AddBatcher(flushedBatcher{batcher, d})
	}
}

// startDeferred runs writer at the end of each iteration in which its Loop was woken. A completed write does not wait for that.
func (d *driver) startDeferred(writer *replication.LogWriter) {
	d.actor = writer
	var timer *time.Timer
	isDeferred := false
	run := func() {
		isDeferred, d.wakeAt = false, d.loop.Now()
		if wakeAt := d.runActor(d.loop.Now()); !wakeAt.IsZero() {
			timer.Reset(time.Until(wakeAt))
		}
	}
	timer = time.AfterFunc(0, d.loop.Wake)
	d.loop.AddFlusher(func(now time.Time) time.Time {
		writer.PollWrite(now)
		d.reportStall(time.Since(now))
		if !isDeferred {
			isDeferred = true
			d.loop.Defer(run)
		}
		return time.Time{}
	})
}

// enqueue may be called by any goroutine.
func (d *driver) enqueue(m message.Message) {
	d.mutex.Lock()
	if m.Event != nil || d.mailboxBytes < maxMailboxBytes {
		d.mailbox, d.mailboxBytes = append(d.mailbox, m), d.mailboxBytes+len(m.Payload)
	}
	d.mutex.Unlock()
	if messageType, _ := m.Open(); messageType == message.Requests && m.From.Node != m.To.Node {
		d.loop.WakeForRound() // The Loop of the peer sockets would spend a quarter of its time on these wake-ups.
	} else {
		d.loop.Wake()
	}
}

func (d *driver) runActor(start time.Time) time.Time {
	hadBacklog := d.receivedCount < len(d.batch)
	if !hadBacklog {
		d.mutex.Lock()
		d.batch, d.receivedCount, d.mailbox, d.mailboxBytes = d.mailbox, 0, d.batch[:0], 0
		d.mutex.Unlock()
	}
	if len(d.batch) == 0 && (d.wakeAt.IsZero() || start.Before(d.wakeAt)) {
		return d.wakeAt
	}
	if d.receivedCount < len(d.batch) {
		prefetchPayload(d.batch[d.receivedCount].Payload)
	}
	// A message can have arrived after start, and its time must not precede that.
	start, elapsed, maxDuration := start.Add(time.Since(start)), time.Duration(0), maxStepDuration
	if d.isFollowing {
		maxDuration = eventloop.BackgroundSlice
	}
	for d.receivedCount < len(d.batch) && elapsed < maxDuration {
		if next := d.receivedCount + 1; next < len(d.batch) {
			prefetchPayload(d.batch[next].Payload)
		}
		d.actor.Receive(start.Add(elapsed), d.takeMessage())
		elapsed = time.Since(start)
	}
	d.wakeAt = d.actor.Flush(start.Add(elapsed))
	if d.follower != nil && d.follower.IsFollowing() != d.isFollowing {
		d.isFollowing = !d.isFollowing
		d.loop.SetBackground(d.isFollowing)
	}
	if d.follower != nil && d.follower.ExpectsBurst() {
		d.loop.AnnounceBurst()
	}
	if d.receivedCount < len(d.batch) {
		d.loop.PostponeInput() // A gateway's answers come before further requests. Its sockets get a turn after each batch.
	} else if hadBacklog {
		d.loop.Wake()
	}
	d.reportStall(elapsed)
	return d.wakeAt
}

func (d *driver) reportStall(elapsed time.Duration) {
	if elapsed >= message.MinStallDuration && d.logger != nil {
		d.logger.Warn("an actor stalled", "duration", elapsed)
	}
}

// takeMessage divides a follower's entries, because a step can end only between two messages.
func (d *driver) takeMessage() message.Message {
	next := &d.batch[d.receivedCount]
	m := *next
	if event, isEntries := m.Event.(replication.EntriesCommitted); isEntries && d.isFollowing {
		size := 0
		for i, entry := range event.Entries[:len(event.Entries)-1] {
			if size += len(entry.Data); size >= maxSliceBytes {
				m.Event, next.Event = replication.EntriesCommitted{Entries: event.Entries[:i+1]}, replication.EntriesCommitted{Entries: event.Entries[i+1:]}
				return m
			}
		}
	}
	*next = message.Message{}
	d.receivedCount++
	return m
}

// prefetchPayload starts to load the beginning of a payload, which another core has usually written.
func prefetchPayload(payload []byte) { cpucache.PrefetchBytes(payload[:min(len(payload), 1024)]) }

// flushedBatcher makes a Flush follow each round that sent something.
type flushedBatcher struct {
	message.Batcher
	driver *driver
}

func (b flushedBatcher) StartRound(now time.Time) bool {
	hasSent := b.Batcher.StartRound(now)
	if hasSent {
		b.driver.wakeAt = now
	}
	return hasSent
}
