package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// A member with a full disk keeps the generations beside its high-water mark, as it does the disk epochs. They are lost only
// together with the mark, and the verification that follows restores them. So it still answers its peers' recoveries.

// unsavedGenerations orders a member's saves.
type unsavedGenerations struct {
	mutex sync.Mutex
	// latest is nil unless the data directory lacks some.
	latest layout.Generations
}

func (n *node) readUnsavedGenerations() (layout.Generations, error) {
	content, err := n.marks.ReadGenerations()
	if err != nil {
		return nil, err
	}
	return decodeGenerations(content)
}

func (n *node) adoptUnsavedGenerations(unsaved layout.Generations) error {
	if err := n.checkOwnGeneration(unsaved, "its run directory"); err != nil {
		return err
	}
	n.generations = n.generations.Merge(unsaved)
	return nil
}

// saveMemberGenerations needs the mutex. The previous release would trust the mark without reading the generations beside it,
// and a spare with a full disk must keep reporting that.
func (n *node) saveMemberGenerations(generations layout.Generations) error {
	err := n.writeGenerations(generations)
	if err == nil {
		n.unsavedGenerations.latest = nil
		return nil
	}
	if !n.topology.gate.Allows(version.Second) || len(n.layout.ListHostedGroups(n.self.ID)) == 0 {
		return err
	}
	if markError := n.marks.SaveGenerations(encodeGenerations(generations)); markError != nil {
		return errors.Join(err, markError)
	}
	if n.unsavedGenerations.latest == nil {
		n.Logger.Warn("keeping a replacement in memory until the data directory is writable", "error", err)
	}
	n.unsavedGenerations.latest = generations
	return nil
}

// retryGenerations writes the unsaved generations to the data directory until ctx ends.
func (n *node) retryGenerations(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadRetryInterval):
		}
		unsaved := &n.unsavedGenerations
		unsaved.mutex.Lock()
		if unsaved.latest != nil && n.writeGenerations(unsaved.latest) == nil {
			unsaved.latest = nil
		}
		unsaved.mutex.Unlock()
	}
}
