package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// shutDownFilesystem discards the unsynced data and the uncommitted journal of the ext4 filesystem at mountPoint, which must be on a loop device.
func shutDownFilesystem(mountPoint string) error {
	const loopMajor, ext4Shutdown, noLogFlush = 7, 0x8004587d, 2
	directory, err := os.Open(mountPoint)
	if err != nil {
		return err
	}
	defer directory.Close()
	var own, parent unix.Stat_t
	if unix.Fstat(int(directory.Fd()), &own) != nil || unix.Stat(mountPoint+"/..", &parent) != nil || own.Dev == parent.Dev || unix.Major(own.Dev) != loopMajor {
		return fmt.Errorf("%s is not the mount point of a loop device", mountPoint)
	}
	return unix.IoctlSetPointerInt(int(directory.Fd()), ext4Shutdown, noLogFlush)
}
