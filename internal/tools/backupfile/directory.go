// Package backupfile reads and writes a backup directory, without a cluster. A directory has any number of points. Each is
// a manifest that lists content-addressed chunks, and only Prune removes either.
package backupfile

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
)

// Earlier releases use only the top level, where they remove the chunks that their one manifest does not list.
const (
	pointDirectoryName = "points"
	chunkDirectoryName = "chunks"
	manifestSuffix     = ".json"
	chunkSuffix        = ".zst"
	temporaryPrefix    = ".incomplete-"
)

// Directory is an open backup directory. Its methods may be called concurrently.
type Directory struct {
	path    string
	locks   []*os.File
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

// Open opens a directory for reading. It excludes only Prune.
func Open(path string) (*Directory, error) { return openLocked(path, syscall.LOCK_SH) }

// Create opens a directory, which may exist, for adding points. It excludes Prune and other writers.
func Create(path string) (*Directory, error) {
	for _, name := range []string{pointDirectoryName, chunkDirectoryName} {
		if err := os.MkdirAll(filepath.Join(path, name), 0o700); err != nil {
			return nil, err
		}
	}
	d, err := Open(path)
	if err != nil {
		return nil, err
	}
	if err := d.lockPath(filepath.Join(path, pointDirectoryName), syscall.LOCK_EX); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func openLocked(path string, lockType int) (*Directory, error) {
	d := &Directory{path: path}
	if err := d.lockPath(path, lockType); err != nil {
		return nil, err
	}
	// Only invalid options make these fail.
	// The groups fill their chunks at the same time, and the command may share its machine with a node.
	d.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(max(runtime.GOMAXPROCS(0)/4, 1)))
	d.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
	return d, nil
}

func (d *Directory) lockPath(path string, lockType int) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(file.Fd()), lockType|syscall.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("lock %s, which another command may be using: %w", path, err), file.Close())
	}
	d.locks = append(d.locks, file)
	return nil
}

// Close releases the directory's locks.
func (d *Directory) Close() {
	d.decoder.Close()
	for _, file := range d.locks {
		_ = file.Close() // It was only locked.
	}
}

func computeChecksum(content []byte) string {
	checksum := sha256.Sum256(content)
	return hex.EncodeToString(checksum[:])
}

// writeFile writes a file atomically. Its name is durable after the next sync of its directory.
func writeFile(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	err = errors.Join(err, file.Sync())
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // The next chunk then reuses these pages, and evicts none.
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

func syncDirectories(paths ...string) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
