package devcluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// ownerLink is a symbolic link from a cluster's run directory to its configuration directory.
const ownerLink = ".owner"

// openDirectory creates and locks the cluster's directory.
func (c *Cluster) openDirectory() (err error) {
	if c.options.Directory == "" {
		c.Directory, err = os.MkdirTemp("", "checkoutdb-dev-")
	} else {
		c.Directory, err = filepath.Abs(c.options.Directory)
	}
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.Directory, "logs"), 0o755); err != nil {
		return err
	}
	if c.lockFile, err = os.OpenFile(filepath.Join(c.Directory, "lock"), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return err
	}
	err = syscall.Flock(int(c.lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("directory %s is in use by another dev cluster", c.Directory)
	}
	return err
}

// findRunDirectory returns the canonical path of configDirectory and the cluster's run directory, which derives from it.
func findRunDirectory(configDirectory string) (owner, runDirectory string, err error) {
	if owner, err = filepath.Abs(configDirectory); err != nil {
		return "", "", err
	}
	if owner, err = filepath.EvalSymlinks(owner); err != nil {
		return "", "", err
	}
	hash := sha256.Sum256([]byte(owner))
	return owner, filepath.Join(runRoot, fmt.Sprintf("checkoutdb-%d", os.Getuid()), fmt.Sprintf("%x", hash[:8])), nil
}

// prepareRunDirectory creates the parent of the nodes' run directories, and keeps its content if isRestarted. It must
// outlive the process, so the run directories of deleted clusters are removed here instead.
func prepareRunDirectory(configDirectory string, isRestarted bool) (string, error) {
	owner, directory, err := findRunDirectory(configDirectory)
	if err != nil {
		return "", err
	}
	parent := filepath.Dir(directory)
	if err := createPrivateDirectory(parent); err != nil {
		return "", err
	}
	removeOrphanedRunDirectories(parent)
	if !isRestarted {
		if err := os.RemoveAll(directory); err != nil {
			return "", err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	if err := os.Symlink(owner, filepath.Join(directory, ownerLink)); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return directory, nil
}

// discardMarksOfCopies makes the node's next start a reboot if it has last run from a copy of the cluster's directory. Each
// directory stands for its own machines, but all copies share one location for the node's high-water marks.
func (c *Cluster) discardMarksOfCopies(nodeName string) error {
	parent := filepath.Dir(c.runDirectory)
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		if other := filepath.Join(parent, entry.Name()); entry.IsDir() && other != c.runDirectory {
			start := watermark.Start{ClusterID: c.GetConfig().ClusterID, NodeName: nodeName, RunDirectory: filepath.Join(other, nodeName)}
			err = errors.Join(err, watermark.RemoveToken(start))
		}
	}
	return err
}

// RemoveRunState frees the memory that the stopped nodes keep for their next start, which then counts as a reboot.
func (c *Cluster) RemoveRunState() error {
	defer watermark.RemoveObsoleteStores()
	return os.RemoveAll(c.runDirectory)
}

// createPrivateDirectory refuses a path that another user created first in a world-writable parent.
func createPrivateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || !info.IsDir() || info.Mode().Perm() != 0o700 || int(stat.Uid) != os.Getuid() {
		return fmt.Errorf("%s must be a directory with mode 0700 that user %d owns", path, os.Getuid())
	}
	return nil
}

// removeOrphanedRunDirectories ignores errors, because other processes may be doing the same.
func removeOrphanedRunDirectories(parent string) {
	links, _ := filepath.Glob(filepath.Join(parent, "*", ownerLink))
	for _, link := range links {
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_ = os.RemoveAll(filepath.Dir(link))
		}
	}
}
