package node

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"heathmoor.example/checkoutdb/internal/api"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
	"heathmoor.example/checkoutdb/internal/storage/store"
	"heathmoor.example/checkoutdb/internal/storage/wal"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// openDisk opens the log and the stores of the hosted groups into options. The caller must call closeDisk, also after an error.
func (n *node) openDisk(options *core.Options, migrateStores func([]*layout.Group) error) (err error) {
	groups := n.layout.ListHostedGroups(n.self.ID)
	if n.self.Role == config.RoleGateway {
		if err := n.openGatewayMarks(); err != nil {
			return err
		}
		return n.loadGatewayGenerations()
	}
	if err := n.openDirectory(len(groups)); err != nil {
		return err
	}
	if err := migrateStores(groups); err != nil {
		return err
	}
	n.marks, err = n.openMarks()
	if err != nil {
		return err
	}
	if err := n.mergeStoredGenerations(); err != nil || len(groups) == 0 { // A spare has no log.
		return err
	}
	logOptions := wal.Options{Files: wal.NewOSFileSystem(n.directory.GetLogDirectory()), Marks: n.marks, Random: rand.Reader, DeletedGroups: n.layout.ListDeletedGroups()}
	options.Stores, options.FirstCreatableGroup = map[layout.GroupID]state.Store{}, n.readFirstCreatableGroup()
	n.firstCreatableGroups = make(chan layout.GroupID, len(groups)) // Each group raises it at most once.
	options.OnFirstCreatableGroupRaised = func(id layout.GroupID) { n.firstCreatableGroups <- id }
	for _, group := range n.layout.ListReplicas(n.self.ID) {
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
	return n.loadDiskID(options.StoredLogs)
}

func (n *node) openMarks() (*watermark.Store, error) {
	return watermark.Open(watermark.Start{ClusterID: n.config.ClusterID, NodeName: n.Name, Generation: uint64(n.self.Generation), RunDirectory: n.RunDirectory})
}

func (n *node) openDirectory(groupCount int) (err error) {
	n.directory, err = store.OpenDirectory(store.Options{
		Directory: n.DataDirectory, Identity: store.Identity{ClusterID: n.config.ClusterID, NodeName: n.Name}, GroupCount: groupCount,
		Logger: n.Logger, OnError: func(err error) { n.storeError.Store(&err) }, RestartProcess: n.restartProcess,
		MemoryPercent: getMemoryPercent(memlimit.FromCgroup), VersionGate: &n.topology.gate,
		// The other half is for the log, and for the files that are being read or written.
		MaxOpenFileCount: api.ComputeStorageReserve(rawsocket.GetDescriptorLimit()) / 2,
	})
	return err
}

func (n *node) closeDisk() (err error) {
	if n.log.AsyncLog != nil {
		err = n.log.Close()
	}
	err = errors.Join(err, n.marks.Close())
	if n.directory != nil {
		err = errors.Join(err, n.directory.Close())
	}
	n.log.AsyncLog, n.marks = nil, nil
	return err
}
