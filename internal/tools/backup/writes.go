package backup

import (
	"context"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// StopWrites makes every group refuse new writes until ResumeWrites, and waits until no transaction is in doubt.
func (c *Cluster) StopWrites(ctx context.Context) error {
	return c.repeatAfterCutovers(ctx, func(c *Cluster) error { return c.switchWrites(ctx, schema.StopWrites, schema.ReadOnly) })
}

// ResumeWrites undoes StopWrites.
func (c *Cluster) ResumeWrites(ctx context.Context) error {
	return c.repeatAfterCutovers(ctx, func(c *Cluster) error { return c.switchWrites(ctx, schema.ResumeWrites, schema.Serving) })
}

// switchWrites changes no group if any is in a restore, or retired.
func (c *Cluster) switchWrites(ctx context.Context, action schema.Action, mode schema.Mode) error {
	states, err := c.getStates(ctx)
	if err != nil {
		return err
	}
	if err := c.checkNoRestore(states); err != nil {
		return err
	}
	if err := checkNotRetired(states); err != nil {
		return err
	}
	if err := c.runFirstGroupFirst(func(groups []*layout.Group) error {
		return c.setModes(ctx, groups, states, schema.Maintenance{Action: action}, mode)
	}); err != nil {
		return err
	}
	if mode == schema.ReadOnly {
		if err := c.waitUntilAllIdle(ctx); err != nil {
			return err
		}
	}
	if states, err = c.getStates(ctx); err != nil {
		return err
	}
	for _, group := range c.layout.ListActiveGroups() {
		if states[group.ID].Mode != mode {
			return newModeConflictError(group)
		}
	}
	return nil
}

// runFirstGroupFirst lets one group decide between concurrent commands, so that none can resume or stop the other groups of
// a cluster whose retirement has begun.
func (c *Cluster) runFirstGroupFirst(run func([]*layout.Group) error) error {
	groups := c.listAllGroups()
	if err := run(groups[:1]); err != nil {
		return err
	}
	return run(groups[1:])
}

func checkNotRetired(states []schema.GroupState) error {
	if id := slices.IndexFunc(states, func(state schema.GroupState) bool { return state.Mode == schema.Retired }); id >= 0 {
		return fmt.Errorf("this cluster is retired for good: the cluster_id %s has replaced it", states[id].SuccessorID)
	}
	return nil
}

func (c *Cluster) checkNoRestore(states []schema.GroupState) error {
	if id := slices.IndexFunc(states, func(state schema.GroupState) bool { return state.Mode.IsInRestore() }); id >= 0 {
		return newRestoringError(&c.layout.Groups[id])
	}
	return nil
}

func newRestoringError(group *layout.Group) error {
	return fmt.Errorf("group %s has an unfinished restore; run restore again with the same flags, or erase the data directories and start a cluster from a new init", group.Name)
}

func newModeConflictError(group *layout.Group) error {
	return fmt.Errorf("another stop-writes, resume-writes or restore has changed group %s; run this command again", group.Name)
}

// setModes applies action, which leads to mode, and updates states. It includes the groups that already have mode: the new
// ModeVersion keeps a delayed request of an abandoned command from applying afterwards.
func (c *Cluster) setModes(ctx context.Context, groups []*layout.Group, states []schema.GroupState, action schema.Maintenance, mode schema.Mode) error {
	return runConcurrently(ctx, groups, func(ctx context.Context, group *layout.Group) (err error) {
		state := &states[group.ID]
		version := state.ModeVersion
		*state, err = c.maintain(ctx, group, schema.Maintenance{Action: action.Action, Number: version, Items: action.Items})
		if err == nil && (state.Mode != mode || state.ModeVersion <= version) {
			return newModeConflictError(group)
		}
		return err
	})
}

func (c *Cluster) waitUntilAllIdle(ctx context.Context) error {
	// A participant can get new reservations until its coordinators are idle.
	if err := runConcurrently(ctx, c.listGroups(layout.Order), c.waitUntilIdle); err != nil {
		return err
	}
	return runConcurrently(ctx, c.listGroups(layout.Inventory, layout.Payment), c.waitUntilIdle)
}

func (c *Cluster) waitUntilIdle(ctx context.Context, group *layout.Group) error {
	return retry(ctx, func() (bool, error) {
		state, err := c.maintain(ctx, group, schema.Maintenance{Action: schema.GetState})
		if err != nil || state.PendingCount == 0 {
			return true, err
		}
		return false, fmt.Errorf("writes are stopped, but group %s still has %d transactions in doubt", group.Name, state.PendingCount)
	})
}
