package backup

import (
	"context"
	"fmt"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// StopWrites makes every group refuse new writes until ResumeWrites, and waits until no transaction is in doubt.
func (c *Cluster) StopWrites(ctx context.Context) error {
	if err := c.setModes(ctx, c.listAllGroups(), schema.StopWrites, schema.ReadOnly); err != nil {
		return err
	}
	// A participant can get new reservations until its coordinators are idle.
	if err := runConcurrently(ctx, c.listGroups(layout.Order), c.waitUntilIdle); err != nil {
		return err
	}
	return runConcurrently(ctx, c.listGroups(layout.Inventory, layout.Payment), c.waitUntilIdle)
}

// ResumeWrites undoes StopWrites.
func (c *Cluster) ResumeWrites(ctx context.Context) error {
	return c.setModes(ctx, c.listAllGroups(), schema.ResumeWrites, schema.Serving)
}

func newRestoringError(group *layout.Group) error {
	return fmt.Errorf("group %s has an unfinished restore; run restore again with the same backup, or erase the cluster", group.Name)
}

func (c *Cluster) setModes(ctx context.Context, groups []*layout.Group, action schema.Action, mode schema.Mode) error {
	return runConcurrently(ctx, groups, func(ctx context.Context, group *layout.Group) error {
		state, err := c.maintain(ctx, group, schema.Maintenance{Action: schema.GetState})
		for err == nil && state.Mode != mode {
			if state.Mode == schema.Restoring {
				return newRestoringError(group)
			}
			state, err = c.maintain(ctx, group, schema.Maintenance{Action: action, Number: state.ModeVersion})
		}
		return err
	})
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
