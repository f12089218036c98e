package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func createPermit(t *testing.T) (*Config, BootstrapRecord) {
	c := &Config{Directory: t.TempDir(), ClusterID: "cluster"}
	err := c.AuthorizeBootstrap()
	record, loadErr := c.LoadBootstrapRecord()
	if err := errors.Join(err, loadErr); err != nil || !c.HasPermit(record) {
		t.Fatalf("a new directory has no permit, with the error %v", err)
	}
	return c, record
}

// Each container of an image sees the image's inodes, and deletes the permit only in its own layer.
func TestPermitInImageLayerAuthorizesNothing(t *testing.T) {
	image, record := createPermit(t)
	container := &Config{Directory: t.TempDir()}
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", image.Directory, t.TempDir(), t.TempDir())
	if err := unix.Mount("overlay", container.Directory, "overlay", 0, options); err != nil {
		t.Skipf("cannot mount an overlay: %v", err)
	}
	defer func() { _ = unix.Unmount(container.Directory, unix.MNT_DETACH) }()
	if container.HasPermit(record) {
		t.Error("the container has the image's permit")
	}
}

// A machine that has returned to a snapshot has the same inodes.
func TestPermitOfEarlierBootAuthorizesNothing(t *testing.T) {
	c, record := createPermit(t)
	defer func(original string) { bootIDPath = original }(bootIDPath)
	bootIDPath = filepath.Join(t.TempDir(), "boot_id")
	if err := os.WriteFile(bootIDPath, []byte("another\n"), publicFileMode); err != nil || c.HasPermit(record) {
		t.Errorf("the permit has outlasted its boot, with the error %v", err)
	}
}

// The bootstrap runs in another directory, so the first one stays as a rollback in place would leave it.
func TestUsedPermitOnRolledBackFileSystemAuthorizesNothing(t *testing.T) {
	defer func(original string) { memoryDirectory = original }(memoryDirectory)
	memoryDirectory = t.TempDir()
	c, record := createPermit(t)
	started := record
	started.State = BootstrapStarted
	if err := (&Config{Directory: t.TempDir()}).SaveBootstrapRecord(started); err != nil || c.HasPermit(record) {
		t.Errorf("the permit has outlasted its use, with the error %v", err)
	}
}
