package store

import (
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// badSectorFS fails or alters the direct reads of the first sstable, whose cached pages stay intact.
type badSectorFS struct {
	vfs.FS
	isDamaged *atomic.Bool
	readError error
}

type badSectorFile struct {
	vfs.File
	badSector badSectorFS
	// descriptor is that of an empty file. It takes the O_DIRECT flag, and never has all requested pages cached.
	descriptor vfs.File
}

func (f badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || filepath.Base(path) != "000001.sst" {
		return file, err
	}
	descriptor, err := f.OpenReadWrite(filepath.Join(path, "../../empty"), vfs.WriteCategoryUnspecified)
	return badSectorFile{file, f, descriptor}, err
}

func (f badSectorFile) Fd() uintptr { return f.descriptor.Fd() }

func (f badSectorFile) Close() error { return errors.Join(f.File.Close(), f.descriptor.Close()) }

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	if flags, _ := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); flags&unix.O_DIRECT == 0 || offset > 0 || !f.badSector.isDamaged.Load() {
		return size, err
	}
	if errors.Is(f.badSector.readError, syscall.EINVAL) { // ReadAt has continued a short read at an unaligned offset.
		return 1, syscall.EINVAL
	}
	if f.badSector.readError != nil {
		return 0, f.badSector.readError
	}
	buffer[0] ^= 1
	return size, err
}

// openOSStore is openTestStore for a fileSystem of the operating system.
func openOSStore(t *testing.T, fileSystem vfs.FS, options Options) *Store {
	t.Helper()
	directory, err := openLockedDirectory(options, fileSystem, io.NopCloser(nil))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, directory.Close()) })
	store, err := directory.OpenStore("group", func() {})
	requireNoError(t, err)
	return store
}

func TestBadSectorBehindIntactPageCacheIsRepaired(t *testing.T) {
	for name, readError := range map[string]error{"flipped bit": nil, "read error": syscall.EIO, "short read": syscall.EINVAL} {
		t.Run(name, func(t *testing.T) {
			disk, path := badSectorFS{vfs.Default, new(atomic.Bool), readError}, t.TempDir()
			descriptor, err := unix.Open(filepath.Join(path, "direct"), unix.O_CREAT|unix.O_DIRECT, 0o600)
			if err != nil {
				t.Skipf("%s has no direct I/O: %v", path, err)
			}
			requireNoError(t, unix.Close(descriptor))
			store := openOSStore(t, disk, Options{Directory: path})
			setBalance(store, 2, true)
			disk.isDamaged.Store(true)
			if requireNoError(t, store.verifyFiles()); store.GetDamage() == nil {
				t.Fatal("the verification found no damage")
			}
			requireNoError(t, errors.Join(store.Repair(nil, 2), store.GetDamage(), store.directory.Close()))
			requireBalance(t, openOSStore(t, disk, Options{Directory: path}), []byte{2})
		})
	}
}

// badManifestFS fails the reads of the first manifest that the page cache cannot serve.
type badManifestFS struct{ vfs.FS }

type badManifestFile struct{ vfs.File }

func (f badManifestFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || filepath.Base(path) != manifestNames[0] {
		return file, err
	}
	return badManifestFile{file}, nil
}

func (f badManifestFile) Read(buffer []byte) (int, error) {
	if !isFirstPageCached(f) {
		return 0, syscall.EIO
	}
	return f.File.Read(buffer)
}

func isFirstPageCached(file vfs.File) bool {
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Munmap(page) }()
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&residency)))
	return errno != 0 || residency&1 != 0
}

func TestBadManifestBehindIntactPageCacheIsFound(t *testing.T) {
	store := openOSStore(t, badManifestFS{vfs.Default}, Options{Directory: t.TempDir()})
	setBalance(store, 2, true)
	file, err := vfs.Default.Open(filepath.Join(store.path, manifestNames[0]))
	requireNoError(t, err)
	defer func() { requireNoError(t, file.Close()) }()
	if requireNoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)); isFirstPageCached(file) {
		t.Skipf("the file system of %s cannot evict pages", store.path)
	}
	_, err = io.ReadAll(file)
	if requireNoError(t, errors.Join(err, store.verifyDirectory())); store.GetDamage() == nil {
		t.Fatal("the verification found no damage")
	}
}
