package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/concurrent"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// firstPauseTimeout is how long writes wait if this command or a group fails during the pause. It doubles with each retry.
	firstPauseTimeout      = 400 * time.Millisecond
	maxDoubledPauseTimeout = 4 * time.Second
	// maxPauseCount bounds the retries after a pause has timed out, or has ended with a leadership.
	maxPauseCount = 10
)

// startBarrier divides the writes of all groups at one point in time.
func (b *backupRun) startBarrier(ctx context.Context) error {
	// A pause spans several round trips. A delay of both previous attempts is a slow cluster, not a single fault, and extends the timeout.
	var lastDurations [2]time.Duration
	for i := range maxPauseCount {
		if err := b.selectEpoch(ctx); err != nil {
			return err
		}
		startedAt, timeout := time.Now(), min(firstPauseTimeout<<i, maxDoubledPauseTimeout)+slices.Min(lastDurations[:])
		// The first pause is short and depends on no single node. If it fails, the cause may be this command's path.
		isCompleted, nodeDuration, err := b.passBarrier(ctx, timeout, i > 0)
		if isCompleted || err != nil {
			return err
		}
		lastDurations[i%len(lastDurations)] = cmp.Or(nodeDuration, time.Since(startedAt))
	}
	return fmt.Errorf("the groups did not reach a common point in %d attempts, because of leader changes or slow responses", maxPauseCount)
}

// selectEpoch also waits until every group is available, so that no pause waits for one.
func (b *backupRun) selectEpoch(ctx context.Context) (err error) {
	b.manifest.CreatedAt = time.Now().UTC().Truncate(time.Second)
	if b.states, err = b.getStates(ctx); err != nil {
		return err
	}
	b.initialStates = slices.Clone(b.states)
	for _, state := range b.states {
		b.epoch = max(b.epoch, state.Barrier.Epoch+1)
	}
	return b.checkNoRestore(b.states)
}

// passBarrier reports whether no group has logged a write after its barrier until all groups had theirs. Payment groups
// need no pause, since only order groups decide their writes. nodeDuration is the result of delegatePause, if isDelegated.
func (b *backupRun) passBarrier(ctx context.Context, timeout time.Duration, isDelegated bool) (isCompleted bool, nodeDuration time.Duration, err error) {
	groups := b.listGroups(layout.Order, layout.Inventory)
	runForAll := func(run func(context.Context, *layout.Group) error) error {
		return concurrent.RunForEach(ctx, slices.Values(groups), len(groups), run)
	}
	// A slow path to one member would hold the writes of all groups.
	if err := runForAll(func(ctx context.Context, group *layout.Group) error {
		b.selectFastestMember(ctx, group)
		return ctx.Err()
	}); err != nil {
		return false, 0, err
	}
	pause := schema.Maintenance{Action: schema.StartPause, BackupID: 1 + rand.Uint64N(math.MaxUint64), Number: b.epoch, Timeout: timeout}
	defer func() {
		if err != nil {
			b.abortPause(ctx, groups, pause)
		}
	}()
	if isDelegated { // The steps below then only read the result, or do what the node has left.
		nodeDuration = b.delegatePause(ctx, groups[0], pause)
	}
	sendPause := func(ctx context.Context, group *layout.Group) (err error) {
		state, err := b.maintain(ctx, group, pause)
		b.states[group.ID].CompletedPauseID = state.CompletedPauseID
		return err
	}
	if err := runForAll(sendPause); err != nil {
		return false, 0, err
	}
	err = runForAll(b.waitForBarrier)
	pause.Action = schema.EndPause
	if err := errors.Join(err, runForAll(sendPause)); err != nil {
		return false, 0, err
	}
	for _, state := range b.states {
		b.manifest.MaxTerm = max(b.manifest.MaxTerm, state.Barrier.Boundary.Term)
	}
	return !slices.ContainsFunc(groups, func(group *layout.Group) bool { return b.states[group.ID].CompletedPauseID != pause.BackupID }), nodeDuration, nil
}

// delegatePause makes the selected member of group run pause in all groups. It returns how long that took, or 0 after a failure.
func (b *backupRun) delegatePause(ctx context.Context, group *layout.Group, pause schema.Maintenance) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+pause.Timeout)
	defer cancel()
	request := newGroupRequest(group, &schema.Request{Operation: schema.Maintain, Argument: pause.Append(nil)})
	request.query = "?all_groups=true"
	body, err := b.sendToMember(ctx, request, b.failureCounts[group.ID].Load())
	if err != nil {
		return 0
	}
	reader := codec.NewReader(body)
	return time.Duration(reader.ReadUint())
}

// abortPause resumes the writes of groups, also if ctx is cancelled. It ignores errors, because a pause ends at its timeout too.
func (b *backupRun) abortPause(ctx context.Context, groups []*layout.Group, pause schema.Maintenance) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pause.Timeout)
	defer cancel()
	pause.Action = schema.EndPause
	var requests sync.WaitGroup
	for _, group := range groups {
		// The selected member may be silent. The others get one request each, and the first response ends the rest.
		groupContext, cancelGroup := context.WithCancel(ctx)
		requests.Go(func() {
			defer cancelGroup()
			_, _ = b.maintain(groupContext, group, pause)
		})
		request := newGroupRequest(group, &schema.Request{Operation: schema.Maintain, Argument: pause.Append(nil)})
		selected := b.failureCounts[group.ID].Load()
		for i := range uint32(layout.ReplicaCount - 1) {
			requests.Go(func() {
				if _, err := b.sendToMember(groupContext, request, selected+1+i); err == nil {
					cancelGroup()
				}
			})
		}
	}
	requests.Wait()
}

// waitForBarrier starts an order group's barrier, in several steps if its epoch is far behind. An inventory group gets it from them.
func (b *backupRun) waitForBarrier(ctx context.Context, group *layout.Group) (err error) {
	state, action := &b.states[group.ID], schema.Maintenance{Action: schema.GetState}
	if group.Kind == layout.Order {
		action = schema.Maintenance{Action: schema.StartBackup, Number: b.epoch}
	}
	// The loop needs no delay, because each response waits for a log entry.
	for deadline := time.Now().Add(progressTimeout); err == nil && state.Barrier.Epoch < b.epoch; {
		if time.Now().After(deadline) {
			return fmt.Errorf("group %s has not received the backup's barrier within %v", group.Name, progressTimeout)
		}
		*state, err = b.maintain(ctx, group, action)
	}
	if err == nil && state.Barrier.Epoch != b.epoch {
		return fmt.Errorf("another backup has started in group %s; run one at a time", group.Name)
	}
	return err
}
