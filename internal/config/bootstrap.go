package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/BurntSushi/toml"
	"golang.org/x/sys/unix"
)

const (
	bootstrapFileName   = "bootstrap.toml"
	bootstrapFileHeader = "# Written by init, bootstrap and restore. Do not edit it:\n" +
		"# it keeps them from forming a second, empty cluster when the nodes start without their disks.\n"
	// permitFileName authorizes one bootstrap by its identity, not its content; see getPermitID.
	permitFileName = "bootstrap.permit"
	permitContent  = "This file authorizes one bootstrap. Its copies do not.\n"
)

// These change only in tests.
var bootIDPath, memoryDirectory = "/proc/sys/kernel/random/boot_id", "/dev/shm"

// BootstrapState says on which disks the groups may be created.
type BootstrapState string

// The states follow each other in this order.
const (
	// BootstrapNew allows any disks, if all are empty and the directory has its permit.
	BootstrapNew BootstrapState = "new"
	// BootstrapStarted allows the disks in BootstrapRecord.DiskIDs.
	BootstrapStarted BootstrapState = "started"
	// BootstrapFinished allows none.
	BootstrapFinished BootstrapState = "finished"
	// BootstrapUnrecorded allows none. It stands for a missing file, as in a node's export or an earlier release's directory.
	BootstrapUnrecorded BootstrapState = ""
)

// BootstrapRecord is the content of the file with which Create authorizes one bootstrap.
type BootstrapRecord struct {
	ClusterID string         `toml:"cluster_id"`
	State     BootstrapState `toml:"state"`
	// PermitID identifies the permit that Create has written.
	PermitID string `toml:"permit_id,omitempty"`
	// IsForRestore means that the groups serve nothing until a restore has finished.
	IsForRestore bool `toml:"for_restore"`
	// PredecessorID is the cluster_id that the restore must retire first, if any.
	PredecessorID string `toml:"predecessor_id,omitempty"`
	// IsBeforeOrderGroups means that only payment groups may exist, so the cluster has not served. Otherwise BootstrapStarted
	// allows nothing unless some disk has a group.
	IsBeforeOrderGroups bool `toml:"before_order_groups,omitempty"`
	// DiskIDs has the node names as keys.
	DiskIDs map[string]string `toml:"disk_ids"`
}

// IsPending reports whether the record allows the creation of groups.
func (r BootstrapRecord) IsPending() bool {
	return r.State == BootstrapNew || r.State == BootstrapStarted
}

// GetBootstrapPath returns the path of the file with the BootstrapRecord.
func (c *Config) GetBootstrapPath() string { return filepath.Join(c.Directory, bootstrapFileName) }

// LoadBootstrapRecord reads and validates the record.
func (c *Config) LoadBootstrapRecord() (record BootstrapRecord, err error) {
	path := c.GetBootstrapPath()
	switch err := decodeFile(path, &record); {
	case errors.Is(err, fs.ErrNotExist):
		return BootstrapRecord{State: BootstrapUnrecorded}, nil
	case err != nil:
		return record, err
	case record.ClusterID != c.ClusterID:
		return record, fmt.Errorf("%s: cluster_id is %q; expected %q", path, record.ClusterID, c.ClusterID)
	case !slices.Contains([]BootstrapState{BootstrapNew, BootstrapStarted, BootstrapFinished}, record.State):
		return record, fmt.Errorf("%s: state %q must be new, started or finished", path, record.State)
	}
	return record, nil
}

// GetPermitPath returns the path of the file that authorizes the bootstrap.
func (c *Config) GetPermitPath() string { return filepath.Join(c.Directory, permitFileName) }

// getPermitID differs for a copy by the inode and the ctime, for a mounted snapshot by the device, and after the machine's
// return to a snapshot by the boot. Opening for writing makes an overlay copy the file out of its image.
func (c *Config) getPermitID() (string, error) {
	file, err := os.OpenFile(c.GetPermitPath(), os.O_WRONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return "", err
	}
	var status unix.Stat_t
	bootID, err := os.ReadFile(bootIDPath)
	if err := errors.Join(err, unix.Fstat(int(file.Fd()), &status), file.Close()); err != nil {
		return "", fmt.Errorf("identify %s: %w", c.GetPermitPath(), err)
	}
	return fmt.Sprintf("%d-%d-%d-%s", status.Dev, status.Ino, status.Ctim.Nano(), bytes.TrimSpace(bootID)), nil
}

// HasPermit reports whether this is the directory that Create has written in this boot, and no bootstrap has started from it.
func (c *Config) HasPermit(record BootstrapRecord) bool {
	id, err := c.getPermitID()
	if err != nil || id != record.PermitID {
		return false
	}
	_, err = os.Lstat(getUsedPermitPath(id))
	return err != nil
}

// getUsedPermitPath names a marker that lasts as long as the permit's boot, also if the permit's file system is rolled back in place.
func getUsedPermitPath(permitID string) string {
	return filepath.Join(memoryDirectory, "checkoutdb-used-permit-"+filepath.Base(permitID))
}

// AuthorizeBootstrap writes the permit and the record of a cluster that has never served.
func (c *Config) AuthorizeBootstrap() error {
	if err := writeFile(c.GetPermitPath(), []byte(permitContent), publicFileMode); err != nil {
		return err
	}
	id, err := c.getPermitID()
	if err != nil {
		return err
	}
	return c.SaveBootstrapRecord(BootstrapRecord{State: BootstrapNew, PermitID: id})
}

// SaveBootstrapRecord replaces the record atomically and durably. Any state after BootstrapNew first consumes the permit.
func (c *Config) SaveBootstrapRecord(record BootstrapRecord) error {
	if record.State == BootstrapFinished {
		record.IsBeforeOrderGroups = false // Earlier releases do not know it.
	}
	if record.State != BootstrapNew {
		if record.PermitID != "" {
			_ = os.WriteFile(getUsedPermitPath(record.PermitID), nil, publicFileMode) // A machine without that directory relies on the removal.
		}
		if err := removeFile(c.GetPermitPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		record.PermitID = ""
	}
	record.ClusterID = c.ClusterID
	content := bytes.NewBufferString(bootstrapFileHeader)
	encoder := toml.NewEncoder(content)
	encoder.Indent = ""
	if err := encoder.Encode(record); err != nil {
		return err
	}
	return writeFile(c.GetBootstrapPath(), content.Bytes(), publicFileMode)
}
