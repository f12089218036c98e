package store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// FillFunc supplies all rows of a new store, in any order, and returns their checkpoint.
// If the store cannot be written, put ends the call by a panic, which must not be recovered.
type FillFunc func(put state.PutFunc) (state.Checkpoint, error)

// BuildStore creates the store of a group that has none. The store exists only once it is complete, so a call that
// fails or is killed can be repeated. Other entries of the group's directory are removed after that.
func (d *Directory) BuildStore(ctx context.Context, groupName string, fill FillFunc) error {
	progress := make(chan struct{}, 1)
	t, err := d.newTree(groupName, func() { sendSignal(progress) })
	if err != nil {
		return err
	}
	t.isBuilding = true
	if err := t.removeIncompleteBuild(); err != nil {
		return err
	}
	b := &builder{ctx: ctx, store: newStore(t), progress: progress}
	err = b.build(fill)
	b.store.close()
	if err != nil {
		_ = t.removeIncompleteBuild() // The next call tries again.
		return fmt.Errorf("build the store %s: %w", t.path, err)
	}
	return nil
}

func hasManifest(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(manifestNames, name) })
}

func (t *tree) removeIncompleteBuild() error {
	if err := t.listEntries(); err != nil {
		return err
	}
	if hasManifest(t.unlistedNames) {
		return fmt.Errorf("the store %s already exists", t.path)
	}
	for _, name := range t.unlistedNames {
		if strings.HasSuffix(name, fileSuffix) {
			t.removeEntry(name)
		}
	}
	return nil
}

type builder struct {
	ctx      context.Context
	store    *Store
	progress chan struct{}
}

func (b *builder) build(fill FillFunc) error {
	var checkpoint state.Checkpoint
	err := runUntilAbandoned(func() {
		var err error
		checkpoint, err = fill(b.putRow)
		abandonOnError(err)
		b.saveBuffer()
		b.waitForSave()
	})
	if err != nil {
		return err
	}
	t := b.store.tree
	t.stopTasks()
	if err := t.directory.writeIdentity(); err != nil {
		return err
	}
	c := t.current.contents
	c.checkpoint = checkpoint
	for _, f := range c.listFiles() {
		f.logSpan = logSpan{lastIndex: checkpoint.Index, newestIndex: checkpoint.Index}
	}
	return t.writeManifests(&c)
}

func (b *builder) putRow(table state.Table, key, value []byte) {
	buffer := b.store.active
	buffer.size += buffer.tables[table].Put(key, value)
	if buffer.size >= b.store.directory.budget.bufferSize {
		b.saveBuffer()
	}
}

func (b *builder) saveBuffer() {
	b.waitForSave()
	abandonOnError(b.ctx.Err())
	b.store.SaveCheckpoint(state.Checkpoint{})
}

func (b *builder) waitForSave() {
	for b.store.isSaving {
		<-b.progress
		b.store.Poll()
		abandonOnError(b.store.saveError)
	}
}
