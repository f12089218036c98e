package watermark

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// A node's marks have one location per machine, so every start finds those of the last one, whatever its disk and its
// flags. The record beside them names that start's run directory, which holds only a random token. The marks count while
// the token is there, and prove a disk only for a start with the same run directory and generation, while no other process
// of that generation runs.
const (
	defaultParent = "/dev/shm"
	bootIDPath    = "/proc/sys/kernel/random/boot_id"
	namePrefix    = "checkoutdb-node-"
	recordName    = "last-start.json"
)

// Start describes the process that opens a Store.
type Start struct {
	ClusterID, NodeName string
	// Generation counts the node's replacements. Another disk may have been this member in between.
	Generation uint64
	// RunDirectory defaults to the directory of the marks.
	RunDirectory string
}

type startRecord struct {
	BootID       string `json:"boot_id"`
	Generation   uint64 `json:"generation"`
	RunDirectory string `json:"run_directory"`
	Token        string `json:"token"`
}

// machine is the environment of a start.
type machine struct{ parent, bootID string }

func identifyMachine() (machine, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return machine{}, fmt.Errorf("identify this boot: %w", err)
	}
	return machine{defaultParent, string(bytes.TrimSpace(bootID))}, nil
}

// Open records start as its node's last one, and returns the node's marks. The caller must hold the lock of the data
// directory.
func Open(start Start) (*Store, error) {
	m, err := identifyMachine()
	if err != nil {
		return nil, err
	}
	store, err := m.openStore(start)
	if err != nil {
		return nil, fmt.Errorf("open the log's high-water mark: %w", err)
	}
	return store, nil
}

func formatName(start Start) string { return namePrefix + start.NodeName + "@" + start.ClusterID }

// RemoveToken makes the node's next start count as a reboot if its last one had start.RunDirectory.
func RemoveToken(start Start) error {
	if err := os.Remove(filepath.Join(start.RunDirectory, formatName(start))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (m machine) openStore(start Start) (*Store, error) {
	path := filepath.Join(m.parent, formatName(start))
	start.RunDirectory = cmp.Or(start.RunDirectory, path)
	files, err := openPrivateDirectory(path, syscall.LOCK_SH)
	for errors.Is(err, fs.ErrNotExist) {
		m.removeObsoleteStores() // Only new directories make their number grow.
		if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		} else if info, err := os.Lstat(path); err == nil && !info.IsDir() {
			return nil, fmt.Errorf("%s is not a directory; remove it", path)
		}
		files, err = openPrivateDirectory(path, syscall.LOCK_SH)
	}
	if err != nil {
		return nil, err
	}
	store := &Store{files: files, format4Directory: m.findFormat4Directory(start)}
	if err := m.recordStart(store, files, start); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// recordStart changes the marks before the record, so that it can be interrupted at any step.
func (m machine) recordStart(store *Store, files *privateDirectory, start Start) error {
	hasOtherProcess, err := files.registerProcess(start.Generation)
	if err != nil {
		return err
	}
	last, err := m.readRecord(files)
	if err != nil {
		return err
	}
	if !hasToken(last, files) { // That is the equivalent of a reboot.
		last = startRecord{}
	}
	current := startRecord{BootID: m.bootID, Generation: start.Generation, Token: cmp.Or(last.Token, rand.Text())}
	if current.RunDirectory, err = filepath.Abs(start.RunDirectory); err != nil {
		return err
	}
	switch last {
	case current:
		if hasOtherProcess { // One mark would prove both its disk and a copy of it.
			return store.Revoke()
		}
		return nil
	case startRecord{}:
		err = files.removeFiles(recordName)
	default:
		err = store.Revoke()
	}
	if err != nil {
		return err
	}
	if err := writeToken(getTokenPath(current, files), current.Token); err != nil {
		return fmt.Errorf("write the run directory: %w", err)
	}
	content, err := json.Marshal(current)
	if err != nil {
		return err
	}
	if err := files.root.WriteFile(recordName+".tmp", content, 0o600); err != nil {
		return files.addPath(err)
	}
	return files.root.Rename(recordName+".tmp", recordName)
}

// getTokenPath lets several nodes share a run directory.
func getTokenPath(record startRecord, files *privateDirectory) string {
	return filepath.Join(record.RunDirectory, filepath.Base(files.root.Name()))
}

func writeToken(path, token string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", []byte(token), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// readRecord returns the zero value if there is no record of this boot with a run directory.
func (m machine) readRecord(files *privateDirectory) (startRecord, error) {
	content, err := files.readFile(recordName)
	var record startRecord
	if err != nil || json.Unmarshal(content, &record) != nil || record.BootID != m.bootID || record.RunDirectory == "" {
		return startRecord{}, err
	}
	return record, nil
}

// hasToken is false if the run directory of record was cleared, or if this process cannot read it.
func hasToken(record startRecord, files *privateDirectory) bool {
	token, _ := os.ReadFile(getTokenPath(record, files))
	return len(token) > 0 && string(token) == record.Token
}

// isObsolete judges only a run directory in m.parent. Any other may be intact in its own node's mount namespace.
func (m machine) isObsolete(files *privateDirectory) bool {
	record, err := m.readRecord(files)
	return err == nil && (record == startRecord{} || strings.HasPrefix(record.RunDirectory, m.parent+"/") && !hasToken(record, files))
}

// RemoveObsoleteStores removes this user's stores that no process has open, and whose marks no start would accept.
func RemoveObsoleteStores() {
	if m, err := identifyMachine(); err == nil {
		m.removeObsoleteStores()
	}
}

// removeObsoleteStores ignores errors, which belong to other nodes.
func (m machine) removeObsoleteStores() {
	paths, _ := filepath.Glob(filepath.Join(m.parent, namePrefix+"*@*"))
	for _, path := range paths {
		files, err := openPrivateDirectory(path, syscall.LOCK_EX|syscall.LOCK_NB)
		if err != nil {
			continue
		}
		if m.isObsolete(files) && files.removeFiles(recordName) == nil {
			_ = os.Remove(path)
		}
		_ = files.close()
	}
}
