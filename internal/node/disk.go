package node

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"heathmoor.example/checkoutdb/internal/api"
	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
	"heathmoor.example/checkoutdb/internal/storage/store"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// ownerFileName is in the run directory. The file names the first node that has used the directory.
	ownerFileName = "mark-owner"
)

// openDisk opens the log and the stores of the hosted groups into options. The caller must call closeDisk, also after an error.
func (n *node) openDisk(options *core.Options, migrateStores func([]*layout.Group) error) (err error) {
	groups := n.layout.ListHostedGroups(n.self.ID)
	if len(groups) == 0 {
		return n.loadGatewayGenerations()
	}
	if err := n.openDirectory(len(groups)); err != nil {
		return err
	}
	if err := migrateStores(groups); err != nil {
		return err
	}
	logOptions := wal.Options{Files: wal.NewOSFileSystem(n.directory.GetLogDirectory()), Random: rand.Reader}
	markDirectory, err := n.getMarkDirectory(bootIDPath)
	if err != nil {
		return err
	}
	if err := n.mergeStoredGenerations(markDirectory); err != nil {
		return err
	}
	if err := n.switchMarkDirectory(markDirectory, &logOptions); err != nil {
		return err
	}
	if markDirectory != "" {
		if err := os.MkdirAll(markDirectory, 0o700); err != nil {
			return fmt.Errorf("create the run directory: %w", err)
		}
		logOptions.RunFiles = wal.NewOSFileSystem(markDirectory)
	}
	options.Stores = map[layout.GroupID]state.Store{}
	for _, group := range groups {
		d := n.router.drivers[message.GetGroupPort(group.ID)]
		groupStore, err := n.directory.OpenStore(group.Name, func() { d.enqueue(message.Message{Event: replication.StoreProgressed{}}) })
		if err != nil {
			return fmt.Errorf("open the store of group %s: %w", group.Name, err)
		}
		n.stores[group.ID], options.Stores[group.ID], logOptions.Groups = n.newHostedStore(group, groupStore), groupStore, append(logOptions.Groups, group.ID)
	}
	if err := n.renewDiskID(); err != nil {
		return err
	}
	if options.StoredLogs, err = n.log.open(n, logOptions); err != nil {
		return fmt.Errorf("open the log: %w", err)
	}
	options.Log, options.SaveDiskEpochs = &n.log, n.log.saveDiskEpochs
	if err := n.loadDiskID(options.StoredLogs); err != nil {
		return err
	}
	return n.finishMarkSwitch()
}

func (n *node) openDirectory(groupCount int) (err error) {
	n.directory, err = store.OpenDirectory(store.Options{
		Directory: n.DataDirectory, Identity: store.Identity{ClusterID: n.config.ClusterID, NodeName: n.Name}, GroupCount: groupCount,
		Logger: n.Logger, OnError: func(err error) { n.storeError.Store(&err) }, RestartProcess: n.restartProcess,
		MemoryPercent: getMemoryPercent(memlimit.FromCgroup),
		// The other half is for the log, and for the files that are being read or written.
		MaxOpenFileCount: api.ComputeStorageReserve(rawsocket.GetDescriptorLimit()) / 2,
	})
	return err
}

// getMarkDirectory returns "" without a run directory. The mark of an earlier generation proves nothing, because another disk may
// have been this member since. Nor does that of an earlier boot, which a run directory on a restored disk would have.
func (n *node) getMarkDirectory(bootIDPath string) (string, error) {
	if n.RunDirectory == "" {
		return "", nil
	}
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return "", fmt.Errorf("identify this boot: %w", err)
	}
	runDirectory, err := n.claimRunDirectory()
	if err != nil {
		return "", fmt.Errorf("create the run directory: %w", err)
	}
	return filepath.Abs(filepath.Join(runDirectory, fmt.Sprintf("boot-%s-generation-%d", bytes.TrimSpace(bootID), n.self.Generation)))
}

// claimRunDirectory returns a directory that no other node uses, because another log's mark shows a rollback. The first
// node gets RunDirectory itself, where earlier releases have left their marks, and every other node a subdirectory.
func (n *node) claimRunDirectory() (string, error) {
	if err := os.MkdirAll(n.RunDirectory, 0o700); err != nil {
		return "", err
	}
	identity, path := n.getMarkOwner(), filepath.Join(n.RunDirectory, ownerFileName)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", path, err)
	}
	owner, err := io.ReadAll(file)
	if err == nil && len(owner) == 0 {
		_, err = file.WriteString(identity)
	} else if string(owner) != identity {
		return filepath.Join(n.RunDirectory, identity), err
	}
	return n.RunDirectory, err
}

func (n *node) getMarkOwner() string { return n.Name + "@" + n.config.ClusterID }

func (n *node) closeDisk() (err error) {
	if n.log.AsyncLog != nil {
		err = n.log.Close()
	}
	if n.directory != nil {
		err = errors.Join(err, n.directory.Close())
	}
	n.log.AsyncLog = nil
	return err
}

// restartProcess replaces this process.
func (n *node) restartProcess(cause error) {
	n.Logger.Error("restarting to finish the repair of a store", "error", cause)
	n.FlushLog()
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	n.Logger.Error("cannot restart", "error", err)
	n.FlushLog()
	os.Exit(1)
}
