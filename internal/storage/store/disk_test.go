package store

import (
	"io"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crashableDisk is a vfs.MemFS whose CrashClone may run during any operation. MemFS.Link, Lock and ReuseForWrite acquire
// a read lock twice, and deadlock if MemFS.CrashClone requests the write lock in between.
type crashableDisk struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func newCrashableDisk() *crashableDisk { return &crashableDisk{MemFS: vfs.NewCrashableMem()} }

func (d *crashableDisk) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.CrashClone(config)
}

func (d *crashableDisk) Link(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Link(oldName, newName)
}

func (d *crashableDisk) Lock(name string) (io.Closer, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Lock(name)
}

func (d *crashableDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.ReuseForWrite(oldName, newName, category)
}

func TestCrashCloneDuringOperationsDoesNotDeadlock(t *testing.T) {
	disk := newCrashableDisk()
	var cloner sync.WaitGroup
	defer cloner.Wait()
	done := make(chan struct{})
	defer close(done)
	cloner.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				disk.CrashClone(vfs.CrashCloneCfg{})
			}
		}
	})
	for range 20_000 {
		lock, err := disk.Lock("lock")
		requireNoError(t, err)
		requireNoError(t, disk.Link("lock", "link"))
		file, err := disk.ReuseForWrite("link", "reused", vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		requireNoError(t, file.Close())
		requireNoError(t, disk.Remove("reused"))
		requireNoError(t, lock.Close())
	}
}
