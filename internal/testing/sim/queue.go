package sim

import "time"

type action interface{ Execute() }

type actionFunc func()

func (f actionFunc) Execute() { f() }

type event struct {
	at       time.Duration
	sequence int
	action   action
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || (e.at == other.at && e.sequence < other.sequence)
}

// eventQueue is a binary heap by time and then by insertion. container/heap would allocate for every event.
type eventQueue struct {
	events    []event
	pushCount int
}

func (q *eventQueue) Push(at time.Duration, a action) {
	q.pushCount++
	e := event{at, q.pushCount, a}
	index := len(q.events)
	q.events = append(q.events, e)
	for ; index > 0 && e.isBefore(&q.events[(index-1)/2]); index = (index - 1) / 2 {
		q.events[index] = q.events[(index-1)/2]
	}
	q.events[index] = e
}

func (q *eventQueue) pop() event {
	size := len(q.events) - 1
	first, last, index := q.events[0], q.events[size], 0
	for child := 1; child < size; child = 2*index + 1 {
		if child+1 < size && q.events[child+1].isBefore(&q.events[child]) {
			child++
		}
		if !q.events[child].isBefore(&last) {
			break
		}
		q.events[index], index = q.events[child], child
	}
	q.events[index] = last
	q.events = q.events[:size]
	return first
}
