package watermark

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// privateDirectory is a locked directory that only this user can access, in a parent that every user can write.
type privateDirectory struct {
	// root follows the directory, so nobody can substitute another one after its removal.
	root *os.Root
	lock *os.File

	mutex sync.Mutex
	// openFiles saves two system calls per log write. A later process of this node removes the current mark unless it
	// proves its disk, so the writes of an earlier one that still runs have no effect.
	openFiles map[string]*os.File
}

// openPrivateDirectory takes a lock of flock(2). The error is fs.ErrNotExist if path is removed meanwhile.
func openPrivateDirectory(path string, lockOperation int) (*privateDirectory, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	d := &privateDirectory{root: root, openFiles: map[string]*os.File{}}
	if d.lock, err = root.Open("."); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	if err = d.checkOwner(); err == nil { // Another user could hold the lock forever.
		err = os.NewSyscallError("flock", syscall.Flock(int(d.lock.Fd()), lockOperation))
	}
	if err == nil {
		err = d.checkOwner()
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// registerProcess reports whether another process of generation has registered, and still has the directory open. Of two that register at
// once, at least one sees the other. The lock is shared, so that a paused process cannot block its successor.
func (d *privateDirectory) registerProcess(generation uint64) (hasOtherProcess bool, err error) {
	if err := unix.FcntlFlock(d.lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(generation), Len: 1}); err != nil {
		return false, os.NewSyscallError("fcntl", err)
	}
	conflict := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(generation), Len: 1}
	err = unix.FcntlFlock(d.lock.Fd(), unix.F_OFD_GETLK, &conflict)
	return conflict.Type != unix.F_UNLCK, os.NewSyscallError("fcntl", err)
}

func (d *privateDirectory) checkOwner() error {
	opened, openedErr := d.lock.Stat()
	named, namedErr := os.Lstat(d.root.Name())
	if err := errors.Join(openedErr, namedErr); err != nil {
		return err
	}
	if !named.IsDir() || named.Mode().Perm() != 0o700 || int(named.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s must be a directory with mode 0700 that user %d owns; remove it, which counts as a reboot", d.root.Name(), os.Geteuid())
	}
	if !os.SameFile(opened, named) {
		return fs.ErrNotExist
	}
	return nil
}

func (d *privateDirectory) readFile(name string) ([]byte, error) {
	data, err := d.root.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, d.addPath(err)
}

func (d *privateDirectory) writeFile(name string, data []byte) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file := d.openFiles[name]
	if file == nil {
		if file, err = d.root.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600); errors.Is(err, fs.ErrNotExist) {
			return nil // The directory was removed, so the next start is unproven.
		} else if err != nil {
			return d.addPath(err)
		}
		d.openFiles[name] = file
	}
	_, err = file.WriteAt(data, 0)
	return err
}

func (d *privateDirectory) removeFile(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file := d.openFiles[name]; file != nil {
		_ = file.Close() // Its content is discarded.
		delete(d.openFiles, name)
	}
	if err := d.root.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return d.addPath(err)
	}
	return nil
}

// removeFiles removes firstName before the others, so that an interruption leaves no part of them in effect.
func (d *privateDirectory) removeFiles(firstName string) error {
	entries, err := fs.ReadDir(d.root.FS(), ".")
	if err = errors.Join(d.addPath(err), d.removeFile(firstName)); err != nil {
		return err
	}
	for _, entry := range entries {
		err = errors.Join(err, d.removeFile(entry.Name()))
	}
	return err
}

// addPath completes the errors of os.Root, some of which have only the file's name.
func (d *privateDirectory) addPath(err error) error {
	if pathErr := (*fs.PathError)(nil); errors.As(err, &pathErr) && !filepath.IsAbs(pathErr.Path) {
		pathErr.Path = filepath.Join(d.root.Name(), pathErr.Path)
	}
	return err
}

func (d *privateDirectory) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := errors.Join(d.lock.Close(), d.root.Close())
	for _, file := range d.openFiles {
		err = errors.Join(err, file.Close())
	}
	return err
}
