package api

import (
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/api/cursor"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// watchRetryDelay follows a refused schema.WatchEvents.
const watchRetryDelay = 100 * time.Millisecond

// feedWatcher wakes the requests that wait for events. However many they are, it has one schema.WatchEvents at each group.
type feedWatcher struct {
	mutex sync.Mutex
	// groups has an entry for each running watchGroup.
	groups map[layout.GroupID]map[segmentSubscription]struct{}
}

type feedSubscription struct {
	watcher  *feedWatcher
	segments []cursor.Segment
	// changes has a value after any event in segments, and sometimes without one.
	changes chan struct{}
}

type segmentSubscription struct {
	slots   schema.SlotRange
	changes chan struct{}
}

func (w *feedWatcher) subscribe(backend Backend, segments []cursor.Segment) *feedSubscription {
	s := &feedSubscription{w, segments, make(chan struct{}, 1)}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.groups == nil {
		w.groups = map[layout.GroupID]map[segmentSubscription]struct{}{}
	}
	for _, segment := range segments {
		if w.groups[segment.Group] == nil {
			w.groups[segment.Group] = map[segmentSubscription]struct{}{}
			go w.watchGroup(backend, segment.Group)
		}
		w.groups[segment.Group][segmentSubscription{segment.Slots, s.changes}] = struct{}{}
	}
	return s
}

// cancel accepts nil.
func (s *feedSubscription) cancel() {
	if s == nil {
		return
	}
	s.watcher.mutex.Lock()
	defer s.watcher.mutex.Unlock()
	for _, segment := range s.segments {
		delete(s.watcher.groups[segment.Group], segmentSubscription{segment.Slots, s.changes})
	}
}

// watchGroup runs until the group has no subscriptions. A failure wakes them all, so that their reads report it.
func (w *feedWatcher) watchGroup(backend Backend, group layout.GroupID) {
	request := schema.Request{Operation: schema.WatchEvents, Limit: 1}
	for {
		done := make(chan struct{})
		calls := []gateway.Call{{Group: group, Request: request.Append(nil)}}
		backend.Submit(0, &gateway.Submission{Calls: calls, Timeout: gateway.DefaultTimeout, IsUrgent: true, OnDone: func() { close(done) }})
		<-done
		change, err := schema.DecodeFeedChange(calls[0].Response.Body)
		isFailed := err != nil || calls[0].Response.Code != schema.OK
		if !w.notifySubscriptions(group, func(slots schema.SlotRange) bool { return isFailed || change.Affects(slots) }) {
			return
		}
		if request.Cursor = change.Token; isFailed {
			request.Cursor = nil
			time.Sleep(watchRetryDelay)
		}
	}
}

func (w *feedWatcher) notifySubscriptions(group layout.GroupID, isAffected func(schema.SlotRange) bool) (hasSubscriptions bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for s := range w.groups[group] {
		if isAffected(s.slots) {
			select {
			case s.changes <- struct{}{}:
			default:
			}
		}
	}
	if len(w.groups[group]) == 0 {
		delete(w.groups, group)
	}
	return w.groups[group] != nil
}
