package store

import (
	"errors"
	"io/fs"
)

const maxSmallFileSize = 1 << 20

// ReplaceFile atomically and durably creates or replaces a file at the top level of the directory.
func (d *Directory) ReplaceFile(name string, contents []byte) error {
	d.smallFilesMutex.Lock()
	defer d.smallFilesMutex.Unlock()
	return d.writeSmallFile(name, contents)
}

func (d *Directory) writeSmallFile(name string, contents []byte) error {
	if err := replaceFile(d.fileSystem, d.getPath(name), contents); err != nil {
		return err
	}
	d.smallFiles[name] = contents
	return syncDirectory(d.fileSystem, d.options.Directory)
}

// readSmallFiles leaves errors to the code that uses each file.
func (d *Directory) readSmallFiles() map[string][]byte {
	files := map[string][]byte{}
	names, _ := d.fileSystem.List(d.options.Directory)
	for _, name := range names {
		if info, err := d.fileSystem.Stat(d.getPath(name)); err != nil || !info.Mode().IsRegular() || info.Size() > maxSmallFileSize {
			continue
		}
		if contents, err := readFile(d.fileSystem, d.getPath(name)); err == nil {
			files[name] = contents
		}
	}
	return files
}

// restoreSmallFiles acts if the directory was emptied while in use. The log and the stores then rewrite themselves, and
// the next start would refuse them without an identity.
func (d *Directory) restoreSmallFiles() error {
	d.smallFilesMutex.Lock()
	defer d.smallFilesMutex.Unlock()
	if _, err := d.fileSystem.Stat(d.getPath(identityFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.options.Logger.Error("restoring deleted files of the data directory", "path", d.options.Directory)
	if err := createDirectory(d.fileSystem, d.getPath(stateDirectoryName)); err != nil {
		return err
	}
	for name, contents := range d.smallFiles {
		if name == identityFileName {
			continue
		}
		if err := d.writeSmallFile(name, contents); err != nil {
			return err
		}
	}
	return d.writeSmallFile(identityFileName, d.smallFiles[identityFileName])
}
