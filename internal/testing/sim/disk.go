package sim

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/wal"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// maxDamagedCount is the number of damaged replicas that a group must tolerate.
const maxDamagedCount = 2

// DiskImage is the contents of a data directory.
type DiskImage struct {
	LogFiles *wal.MemoryFileSystem
	stores   []*state.MemoryStore // by group; nil is an empty store
	// Topology is nil until the node has stored one.
	Topology *layout.Topology
	// firstCreatableGroup is stored with the first Topology.
	firstCreatableGroup layout.GroupID
}

type disk struct {
	DiskImage
	Marks   *watermark.Store
	backups []DiskImage
	// LogVerifier belongs to the last process.
	LogVerifier *wal.Verifier
	isFull      bool
	// IsDamaged has the groups whose replicas were damaged and are not yet durably verified again. A disk starts that
	// way, because no peer can tell one that has never joined from one that was emptied.
	IsDamaged map[layout.GroupID]bool
	// HasServed is set by each write of a verified replica of a confirmed group.
	HasServed bool
}

// DamageType says what happens to the log or to the stores.
type DamageType uint8

const (
	Intact DamageType = iota
	Emptied
	RolledBack
	Corrupted
)

func NewDisk(hosted []*layout.Group) disk {
	d := disk{DiskImage: DiskImage{LogFiles: wal.NewMemoryFileSystem()}, Marks: watermark.NewMemoryStore(), IsDamaged: map[layout.GroupID]bool{}}
	for _, group := range hosted {
		d.IsDamaged[group.ID] = true
	}
	return d
}

func (i DiskImage) Clone() DiskImage {
	clone := DiskImage{LogFiles: i.LogFiles.Clone(), Topology: i.Topology, firstCreatableGroup: i.firstCreatableGroup}
	for _, store := range i.stores {
		if store != nil {
			store = store.Clone()
		}
		clone.stores = append(clone.stores, store)
	}
	return clone
}

func (i *DiskImage) getStore(group layout.GroupID) *state.MemoryStore {
	if int(group) >= len(i.stores) || i.stores[group] == nil {
		i.replaceStore(group, state.NewMemoryStore())
	}
	return i.stores[group]
}

func (i *DiskImage) replaceStore(group layout.GroupID, store *state.MemoryStore) {
	for len(i.stores) <= int(group) {
		i.stores = append(i.stores, nil)
	}
	i.stores[group] = store
}

// listOwnGroups returns the groups that the node runs, or will run once it has the latest layout.
func (n *Node) listOwnGroups() []*layout.Group {
	if n.hasResizes {
		return n.Layout.ListReplicas(n.ID)
	}
	return n.Hosted
}

func (d *disk) TakeBackup() { d.backups = append(d.backups, d.Clone()) }

func (d *disk) reboot(random *rand.Rand) {
	d.LogFiles.Crash(random)
	d.Marks = watermark.NewMemoryStore()
}

func (d *disk) SetFull(isFull bool) {
	d.isFull = isFull
	d.LogFiles.SetWriteError(nil)
	if isFull {
		d.LogFiles.SetWriteError(syscall.ENOSPC)
	}
}

// CanDamage reports whether damage to this node's disk stays within the fault model.
func (n *Node) CanDamage() bool {
	return len(n.Hosted) > 0 && !slices.ContainsFunc(n.listOwnGroups(), func(group *layout.Group) bool {
		otherCount := 0
		for _, member := range group.Members {
			if member != n.ID && n.Nodes[member].Disk.IsDamaged[group.ID] {
				otherCount++
			}
		}
		return otherCount >= maxDamagedCount
	})
}

// DamageDisk changes the disk of a stopped node. The real store sets a corrupt directory aside, so it becomes empty.
func (n *Node) DamageDisk(logDamage, stateDamage DamageType) {
	n.Tracef("damage n%d: log %d, state %d", n.ID, logDamage, stateDamage)
	d := &n.Disk
	empty := NewDisk(n.Hosted).DiskImage
	backup := empty
	if len(d.backups) > 0 {
		backup = DrawElement(n.Random, d.backups...).Clone()
	}
	switch logDamage {
	case Emptied:
		d.LogFiles = empty.LogFiles
	case RolledBack:
		d.LogFiles = backup.LogFiles
	case Corrupted:
		for range DrawElement(n.Random, 1, 3, 20) {
			d.LogFiles.CorruptByte(n.Random)
		}
	}
	for _, group := range n.listOwnGroups() {
		if stateDamage == RolledBack {
			d.replaceStore(group.ID, backup.getStore(group.ID))
		} else if stateDamage == Emptied || (stateDamage == Corrupted && n.DrawChance(60)) {
			d.replaceStore(group.ID, nil)
		}
		d.IsDamaged[group.ID] = true
	}
	if stateDamage == RolledBack {
		d.Topology, d.firstCreatableGroup = backup.Topology, backup.firstCreatableGroup
	} else if stateDamage != Intact {
		d.Topology = nil
	}
	d.SetFull(d.isFull)
	n.Counters["damaged disks"]++
}

func (p *process) openDisk(options *core.Options) error {
	if len(p.Hosted) == 0 {
		return nil
	}
	logOptions := wal.Options{Files: p.Disk.LogFiles, Marks: p.Disk.Marks, SegmentSize: p.SegmentBytes, Random: RandomReader{p.Random}}
	logOptions.DeletedGroups, options.FirstCreatableGroup = options.Layout.ListDeletedGroups(), p.Disk.firstCreatableGroup
	options.OnFirstCreatableGroupRaised = func(id layout.GroupID) { p.Disk.firstCreatableGroup = id }
	for _, group := range p.Hosted {
		p.Stores[group.ID] = openObservedStore(p, group.ID, p.Disk.getStore(group.ID))
		options.Stores[group.ID], logOptions.Groups = p.Stores[group.ID], append(logOptions.Groups, group.ID)
	}
	log, storedLogs, err := wal.Open(logOptions)
	if err != nil {
		return err
	}
	for _, group := range p.Hosted {
		stored := storedLogs[group.ID]
		p.Logs[group.ID] = logView{
			IsVerified: stored.State.IsVerified, IsConfirmed: !stored.State.IsUnconfirmed(), LastIndex: stored.BaseIndex + uint64(len(stored.Entries)),
			commitIndexAtStart: uint64(len(p.Groups[group.ID].Committed)),
		}
		p.observeDurableEntries(group.ID, stored.Entries)
	}
	p.Disk.LogVerifier = log.NewVerifier()
	options.Log, options.StoredLogs, options.SaveDiskEpochs = observedLog{log, p}, storedLogs, log.SaveDiskEpochs
	return nil
}

// interruptWrites ends the outstanding disk writes of a crashing process: not started, torn, or durable but unreported.
func (p *process) interruptWrites(isReboot bool) {
	if d := p.drivers[message.LogPort]; len(d.mailbox) > 0 && p.DrawChance(70) {
		if isReboot {
			p.Disk.LogFiles.CrashDuringWrite(DrawElement(p.Random, 0, 0, 1))
			p.Counters["power losses during a write"]++
		}
		d.runActor()
	}
	for _, group := range p.Hosted {
		if !p.Disk.isFull && p.DrawChance(30) {
			p.Disk.getStore(group.ID).CompleteCheckpoint()
		}
	}
}

func (n *Node) FillDisk(duration time.Duration) {
	n.Tracef("fill the disk of n%d for %v", n.ID, duration)
	n.Disk.SetFull(true)
	n.scheduleRepair(duration, func() { n.Disk.SetFull(false) })
}

// observedLog reports what has become durable.
type observedLog struct {
	*wal.Log
	process *process
}

func (l observedLog) Append(records []raftlog.Record) error {
	if err := l.Log.Append(records); err != nil {
		return err
	}
	for _, record := range records {
		l.process.observeRecord(record)
	}
	return nil
}

// logView is the durable state of one group's log in one process.
type logView struct {
	IsVerified, IsConfirmed, hasReceivedFence bool
	LastIndex                                 uint64
	// commitIndexAtStart is the group's when the process started. Verification must restore the log up to there.
	commitIndexAtStart uint64
}

func (p *process) observeRecord(record raftlog.Record) {
	view := &p.Logs[record.Group]
	if record.IsReset {
		view.LastIndex = record.ResetIndex
	}
	if len(record.Entries) > 0 {
		view.LastIndex = record.Entries[len(record.Entries)-1].Index
	}
	p.observeDurableEntries(record.Group, record.Entries)
	wasVerified := view.IsVerified
	view.IsVerified, view.IsConfirmed = record.State.IsVerified, !record.State.IsUnconfirmed()
	p.Disk.HasServed = p.Disk.HasServed || view.IsVerified && view.IsConfirmed
	if view.IsVerified {
		delete(p.Disk.IsDamaged, record.Group)
	}
	switch {
	case wasVerified || !view.IsVerified || p.HasSeveralHistories:
	case view.LastIndex < view.commitIndexAtStart:
		Failf("early verification: the log of group %d on node %d ends at index %d, and index %d was committed before it started",
			record.Group, p.ID, view.LastIndex, view.commitIndexAtStart)
	case view.hasReceivedFence:
		p.Counters["recoveries by a fence"]++
	case view.commitIndexAtStart > 0: // Otherwise the group is bootstrapping.
		p.Counters["recoveries by reports"]++
	}
}

type RandomReader struct{ Random *rand.Rand }

func (r RandomReader) Read(buffer []byte) (int, error) {
	for i := range buffer {
		buffer[i] = byte(r.Random.Uint32())
	}
	return len(buffer), nil
}
