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
)

// maxDamagedCount is the number of damaged replicas that a group must tolerate.
const maxDamagedCount = 2

// diskImage is the contents of a data directory.
type diskImage struct {
	logFiles *wal.MemoryFileSystem
	stores   []*state.MemoryStore // in the order of node.hosted
}

type disk struct {
	diskImage
	runFiles *wal.MemoryFileSystem
	backups  []diskImage
	// logVerifier belongs to the last process.
	logVerifier *wal.Verifier
	isFull      bool
	// isDamaged has the groups whose replicas were damaged and are not yet durably verified again. A disk starts that
	// way, because no peer can tell one that has never joined from one that was emptied.
	isDamaged map[layout.GroupID]bool
	// hasServed is set by each write of a verified replica of a confirmed group.
	hasServed bool
}

// damageType says what happens to the log or to the stores.
type damageType uint8

const (
	intact damageType = iota
	emptied
	rolledBack
	corrupted
)

func newDisk(hosted []*layout.Group) disk {
	d := disk{diskImage: diskImage{logFiles: wal.NewMemoryFileSystem()}, runFiles: wal.NewMemoryFileSystem(), isDamaged: map[layout.GroupID]bool{}}
	for _, group := range hosted {
		d.stores, d.isDamaged[group.ID] = append(d.stores, state.NewMemoryStore()), true
	}
	return d
}

func (i diskImage) clone() diskImage {
	clone := diskImage{logFiles: i.logFiles.Clone()}
	for _, store := range i.stores {
		clone.stores = append(clone.stores, store.Clone())
	}
	return clone
}

func (d *disk) takeBackup() { d.backups = append(d.backups, d.clone()) }

func (d *disk) reboot(random *rand.Rand) {
	d.logFiles.Crash(random)
	d.runFiles = wal.NewMemoryFileSystem()
}

func (d *disk) setFull(isFull bool) {
	d.isFull = isFull
	d.logFiles.SetWriteError(nil)
	if isFull {
		d.logFiles.SetWriteError(syscall.ENOSPC)
	}
}

// canDamage reports whether damage to this node's disk stays within the fault model.
func (n *node) canDamage() bool {
	return len(n.hosted) > 0 && !slices.ContainsFunc(n.hosted, func(group *layout.Group) bool {
		otherCount := 0
		for _, member := range group.Members {
			if member != n.id && n.nodes[member].disk.isDamaged[group.ID] {
				otherCount++
			}
		}
		return otherCount >= maxDamagedCount
	})
}

// damageDisk changes the disk of a stopped node. The real store sets a corrupt directory aside, so it becomes empty.
func (n *node) damageDisk(logDamage, stateDamage damageType) {
	n.tracef("damage n%d: log %d, state %d", n.id, logDamage, stateDamage)
	d := &n.disk
	empty := newDisk(n.hosted).diskImage
	backup := empty
	if len(d.backups) > 0 {
		backup = drawElement(n.random, d.backups...).clone()
	}
	switch logDamage {
	case emptied:
		d.logFiles = empty.logFiles
	case rolledBack:
		d.logFiles = backup.logFiles
	case corrupted:
		for range drawElement(n.random, 1, 3, 20) {
			d.logFiles.CorruptByte(n.random)
		}
	}
	for i, group := range n.hosted {
		if stateDamage == rolledBack {
			d.stores[i] = backup.stores[i]
		} else if stateDamage == emptied || (stateDamage == corrupted && n.drawChance(60)) {
			d.stores[i] = empty.stores[i]
		}
		d.isDamaged[group.ID] = true
	}
	d.setFull(d.isFull)
	n.counters["damaged disks"]++
}

func (p *process) openDisk(options *core.Options) error {
	if len(p.hosted) == 0 {
		return nil
	}
	logOptions := wal.Options{Files: p.disk.logFiles, RunFiles: p.disk.runFiles, SegmentSize: p.segmentBytes, Random: randomReader{p.random}}
	for i, group := range p.hosted {
		p.stores[group.ID] = openObservedStore(p, group.ID, p.disk.stores[i])
		options.Stores[group.ID], logOptions.Groups = p.stores[group.ID], append(logOptions.Groups, group.ID)
	}
	log, storedLogs, err := wal.Open(logOptions)
	if err != nil {
		return err
	}
	for _, group := range p.hosted {
		stored := storedLogs[group.ID]
		p.logs[group.ID] = logView{
			isVerified: stored.HardState.IsVerified, isConfirmed: !stored.HardState.IsUnconfirmed(), lastIndex: stored.BaseIndex + uint64(len(stored.Entries)),
			commitIndexAtStart: uint64(len(p.groups[group.ID].committed)),
		}
		p.observeDurableEntries(group.ID, stored.Entries)
	}
	p.disk.logVerifier = log.NewVerifier()
	options.Log, options.StoredLogs, options.SaveDiskEpochs = observedLog{log, p}, storedLogs, log.SaveDiskEpochs
	return nil
}

// interruptWrites ends the outstanding disk writes of a crashing process: not started, torn, or durable but unreported.
func (p *process) interruptWrites(isReboot bool) {
	if d := p.drivers[message.LogPort]; len(d.mailbox) > 0 && p.drawChance(70) {
		if isReboot {
			p.disk.logFiles.CrashDuringWrite(drawElement(p.random, 0, 0, 1))
			p.counters["power losses during a write"]++
		}
		d.runActor()
	}
	for _, store := range p.disk.stores {
		if !p.disk.isFull && p.drawChance(30) {
			store.CompleteCheckpoint()
		}
	}
}

func (n *node) fillDisk(duration time.Duration) {
	n.tracef("fill the disk of n%d for %v", n.id, duration)
	n.disk.setFull(true)
	n.scheduleRepair(duration, func() { n.disk.setFull(false) })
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
	isVerified, isConfirmed, hasReceivedFence bool
	lastIndex                                 uint64
	// commitIndexAtStart is the group's when the process started. Verification must restore the log up to there.
	commitIndexAtStart uint64
}

func (p *process) observeRecord(record raftlog.Record) {
	view := &p.logs[record.Group]
	if record.IsReset {
		view.lastIndex = record.ResetIndex
	}
	if len(record.Entries) > 0 {
		view.lastIndex = record.Entries[len(record.Entries)-1].Index
	}
	p.observeDurableEntries(record.Group, record.Entries)
	wasVerified := view.isVerified
	view.isVerified, view.isConfirmed = record.HardState.IsVerified, !record.HardState.IsUnconfirmed()
	p.disk.hasServed = p.disk.hasServed || view.isVerified && view.isConfirmed
	if view.isVerified {
		delete(p.disk.isDamaged, record.Group)
	}
	switch {
	case wasVerified || !view.isVerified || p.hasSeveralHistories:
	case view.lastIndex < view.commitIndexAtStart:
		failf("early verification: the log of group %d on node %d ends at index %d, and index %d was committed before it started",
			record.Group, p.id, view.lastIndex, view.commitIndexAtStart)
	case view.hasReceivedFence:
		p.counters["recoveries by a fence"]++
	case view.commitIndexAtStart > 0: // Otherwise the group is bootstrapping.
		p.counters["recoveries by reports"]++
	}
}

type randomReader struct{ random *rand.Rand }

func (r randomReader) Read(buffer []byte) (int, error) {
	for i := range buffer {
		buffer[i] = byte(r.random.Uint32())
	}
	return len(buffer), nil
}
