package backupfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// CreateNew is Create for a directory that has no point yet, and that is outside the directories at inputPaths.
// It accepts what an interrupted run has left.
func CreateNew(path string, inputPaths ...string) (*Directory, error) {
	for _, inputPath := range inputPaths {
		if isInside(path, inputPath) {
			return nil, fmt.Errorf("the output %s is inside the input %s; use another directory", path, inputPath)
		}
	}
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	points, err := (&Directory{path: path}).ListPoints()
	if err != nil {
		return nil, err
	}
	isOwn := func(entry os.DirEntry) bool { return entry.Name() == chunkDirectoryName }
	if len(points) > 0 || len(entries) > 0 && !slices.ContainsFunc(entries, isOwn) {
		return nil, fmt.Errorf("the output %s is not empty; use a new directory", path)
	}
	return Create(path)
}

// isInside compares files rather than names, which symbolic links would change. path need not exist.
func isInside(path, directory string) bool {
	directoryInfo, err := os.Stat(directory)
	path, pathErr := filepath.Abs(path)
	for err == nil && pathErr == nil {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		if info, err := os.Stat(path); err == nil && os.SameFile(info, directoryInfo) {
			return true
		}
		if path == filepath.Dir(path) {
			break
		}
		path = filepath.Dir(path)
	}
	return false
}
