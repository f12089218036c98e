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
	if err := c.switchWrites(ctx, schema.StopWrites, schema.Serving); err != nil {
		return err
	}
	return c.waitUntilAllIdle(ctx)
}

// ResumeWrites undoes StopWrites.
func (c *Cluster) ResumeWrites(ctx context.Context) error {
	return c.switchWrites(ctx, schema.ResumeWrites, schema.ReadOnly)
}

// switchWrites changes no group if any is in a restore.
func (c *Cluster) switchWrites(ctx context.Context, action schema.Action, from schema.Mode) error {
	if err := c.checkNoRestore(ctx); err != nil {
		return err
	}
	if err := c.changeModes(ctx, c.listAllGroups(), action, from); err != nil {
		return err
	}
	return c.checkNoRestore(ctx)
}

func (c *Cluster) checkNoRestore(ctx context.Context) error {
	states, err := c.getStates(ctx)
	if id := slices.IndexFunc(states, func(state schema.GroupState) bool { return state.Mode.IsInRestore() }); id >= 0 {
		return newRestoringError(&c.layout.Groups[id])
	}
	return err
}

func newRestoringError(group *layout.Group) error {
	return fmt.Errorf("group %s has an unfinished restore; run restore again with the same backup, or erase the cluster", group.Name)
}

// changeModes applies action to each of groups whose mode is one of from.
func (c *Cluster) changeModes(ctx context.Context, groups []*layout.Group, action schema.Action, from ...schema.Mode) error {
	return runConcurrently(ctx, groups, func(ctx context.Context, group *layout.Group) error {
		state, err := c.maintain(ctx, group, schema.Maintenance{Action: schema.GetState})
		for err == nil && slices.Contains(from, state.Mode) {
			state, err = c.maintain(ctx, group, schema.Maintenance{Action: action, Number: state.ModeVersion})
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
