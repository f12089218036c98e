package backupfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
)

// removableName matches only the chunks and temporary files that a backup writes.
var removableName = regexp.MustCompile(`^([0-9a-f]{64}\.zst|\.incomplete-[0-9]+)$`)

// Prune removes the points with ids from the directory at path, and then each chunk that no other point lists, also those of
// interrupted runs. It changes nothing if an ID is unknown, or if a remaining manifest is unreadable.
func Prune(path string, ids []string) (freedBytes int64, err error) {
	d, err := openLocked(path, syscall.LOCK_EX)
	if err != nil {
		return 0, err
	}
	defer d.Close()
	points, err := d.ListPoints()
	if err != nil {
		return 0, err
	}
	for _, id := range ids {
		if _, err := d.findPoint(points, id); err != nil {
			return 0, err
		}
	}
	isUsed := map[string]bool{}
	var manifestPaths []string
	for _, point := range points {
		switch {
		case slices.Contains(ids, point.ID):
			manifestPaths = append(manifestPaths, point.path)
		case point.Err != nil:
			return 0, fmt.Errorf("the chunks of point %s are unknown, so repair or prune it too: %w", point.ID, point.Err)
		default:
			for _, p := range point.Manifest.Parts {
				for _, c := range p.Chunks {
					isUsed[d.getChunkPath(c)] = true
				}
			}
		}
	}
	for _, manifestPath := range manifestPaths { // No crash may leave a manifest without its chunks.
		if err := errors.Join(os.Remove(manifestPath), syncDirectories(filepath.Dir(manifestPath))); err != nil {
			return 0, err
		}
	}
	for _, name := range []string{".", chunkDirectoryName, pointDirectoryName} {
		size, removeErr := removeUnusedFiles(filepath.Join(path, name), isUsed)
		freedBytes, err = freedBytes+size, errors.Join(err, removeErr)
	}
	return freedBytes, err
}

func removeUnusedFiles(directory string, isUsed map[string]bool) (freedBytes int64, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) { // An earlier release has no subdirectories.
		return 0, nil
	}
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); !isUsed[path] && removableName.MatchString(entry.Name()) {
			if info, err := entry.Info(); err == nil {
				freedBytes += info.Size()
			}
			err = errors.Join(err, os.Remove(path))
		}
	}
	return freedBytes, err
}
