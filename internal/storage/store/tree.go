package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// tree is a store's files and the background tasks that change them. Any goroutine may use it.
type tree struct {
	directory  *Directory
	path       string
	onProgress func()
	// ctx ends when the store closes.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	lastFileNumber atomic.Uint64
	// writeRates, in rows per second, and isReadOften describe the time before the last checkpoint.
	writeRates  [state.TableCount]atomic.Int64
	isReadOften [state.TableCount]atomic.Bool

	// commitMutex is held, also during I/O, by whoever replaces current.
	commitMutex      sync.Mutex
	manifestSequence uint64
	// unlistedNames are entries of the directory that are obsolete once it has a valid manifest.
	unlistedNames []string
	// isBuilding postpones the first manifest; see BuildStore.
	isBuilding bool

	// mutex guards current and durable, which are nil after close. They differ only while current is not consistent.
	mutex            sync.Mutex
	current, durable *version
	// changed is closed and replaced with current, and when IsRepairFailing becomes true.
	changed chan struct{}

	manifestDamage atomic.Pointer[error]
	damageSignal   chan struct{}
	// failedRepairCount counts the failed calls of Repair since the store was last intact.
	failedRepairCount atomic.Int64
	// hasUnsavedChanges means that only a checkpoint can start the repair of some rows; see unsavedChanges.
	hasUnsavedChanges atomic.Bool
	changeFuncs       [state.TableCount]state.ChangeFunc
	// getHistory is nil for a store without a replica.
	getHistory func() History
}

// newTree returns an empty tree, and creates its directory if needed.
func (d *Directory) newTree(groupName string, onProgress func()) (*tree, error) {
	if !filepath.IsLocal(groupName) || filepath.Base(groupName) != groupName || groupName == "." {
		return nil, fmt.Errorf("group name %q is not a valid file name", groupName)
	}
	t := &tree{
		directory: d, path: d.getPath(stateDirectoryName, groupName), onProgress: onProgress,
		current: newVersion(contents{}), durable: newVersion(contents{}), changed: make(chan struct{}), damageSignal: make(chan struct{}, 1),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t, createDirectory(d.fileSystem, t.path)
}

// startTask runs task in the background, unless the store is closing.
func (t *tree) startTask(task func()) (isStarted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.tasks.Go(task)
	return true
}

func (t *tree) stopTasks() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.tasks.Wait()
}

func (t *tree) close() {
	t.stopTasks()
	t.commitMutex.Lock()
	defer t.commitMutex.Unlock()
	t.replaceVersion(&t.current, nil)
	t.replaceVersion(&t.durable, nil)
}

// acquireVersion retains t.current or t.durable.
func (t *tree) acquireVersion(field **version) (*version, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if *field == nil {
		return nil, errClosed
	}
	return (*field).retain(), nil
}

// replaceVersion moves a reference to next into t.current or t.durable.
func (t *tree) replaceVersion(field **version, next *version) {
	t.mutex.Lock()
	previous := *field
	*field = next
	t.signalChange()
	t.mutex.Unlock()
	previous.release()
}

func (t *tree) getChangeSignal() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.changed
}

// signalChange needs t.mutex.
func (t *tree) signalChange() {
	close(t.changed)
	t.changed = make(chan struct{})
}

// commitChange applies change to the current contents, and unless it returns false, saves and publishes the result.
// It fails only if the store closes.
func (t *tree) commitChange(change func(*contents) bool) error {
	t.commitMutex.Lock()
	defer t.commitMutex.Unlock()
	if t.ctx.Err() != nil {
		return errClosed
	}
	next := t.current.contents
	if !change(&next) {
		return nil
	}
	// While a repair is ahead of the checkpoint, other changes are saved without it.
	saved, mustSave := next, !t.isBuilding
	if !next.isConsistent() {
		saved = t.durable.contents
		mustSave = change(&saved) && saved.isConsistent()
	}
	if mustSave {
		if err := t.retryOperation("write the manifest", func() error { return t.writeManifests(&saved) }); err != nil {
			return err
		}
		t.replaceVersion(&t.durable, newVersion(saved))
	}
	t.replaceVersion(&t.current, newVersion(next))
	t.startMaintenance()
	t.onProgress()
	return nil
}

// startMaintenance starts the work that the current files need. The caller holds commitMutex.
func (t *tree) startMaintenance() {
	if t.GetDamage() != nil { // A file signals its damage only once, which may have been before it became current.
		t.signalDamage()
	} else {
		t.failedRepairCount.Store(0)
	}
	t.startMerges()
	t.startTask(func() { t.visitFiles(func(f *file) { f.loadFilter(nil) }) })
}

// visitFiles visits the current files, newest first.
func (t *tree) visitFiles(visit func(*file)) {
	v, err := t.acquireVersion(&t.current)
	if err != nil {
		return
	}
	defer v.release()
	for _, f := range slices.Backward(v.listFiles()) {
		if t.ctx.Err() == nil {
			visit(f)
		}
	}
}

// retryOperation waits out a failing disk, except in BuildStore, whose caller can report the error.
func (t *tree) retryOperation(description string, operation func() error) error {
	if t.isBuilding {
		return operation()
	}
	return t.directory.retryOperation(t.ctx, description+" in "+t.path, func() error {
		err := operation()
		if errors.Is(err, fs.ErrNotExist) { // verifyDirectory may be waiting for the caller's commitMutex.
			err = errors.Join(err, t.verifyFileNames())
		}
		return err
	})
}

// CountRuns returns the highest number of files that a lookup in one table must consider. It grows if merges fall behind.
func (t *tree) CountRuns() int {
	var counts [state.TableCount]int
	t.visitFiles(func(f *file) {
		if f.table.GetKind() != state.RecordKind {
			counts[f.table]++
		}
	})
	return slices.Max(counts[:])
}
