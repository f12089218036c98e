package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
)

// diskIDFileName is a checksummed file in the data directory. Its random content tells one empty disk from another, so
// that a repeated bootstrap cannot create groups on disks that have replaced the original ones.
const diskIDFileName = "disk-id"

// startID is control.Status.StartID.
var startID = rand.Text()

// loadDiskID sets n.diskID if a group is empty, unless this node has served from another disk. Then the cluster is not new.
func (n *node) loadDiskID(storedLogs map[layout.GroupID]raftlog.GroupLog) error {
	if hasServed, err := n.marks.HasRevokedMark(); err != nil || hasServed {
		n.diskID = ""
		return err
	}
	for _, stored := range storedLogs {
		if stored.State.Term > 0 {
			continue
		}
		id, err := nodefile.Read(filepath.Join(n.DataDirectory, diskIDFileName))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, nodefile.ErrCorrupt) {
			return n.drawDiskID()
		}
		n.diskID = string(id)
		return err
	}
	return nil
}

// renewDiskID precedes the opening of the log. A missing log may have had the groups, so its disk becomes another one.
func (n *node) renewDiskID() error {
	if entries, err := os.ReadDir(n.directory.GetLogDirectory()); err != nil || len(entries) > 0 {
		return err
	}
	return n.drawDiskID()
}

func (n *node) drawDiskID() error {
	n.diskID = rand.Text()
	return n.directory.ReplaceFile(diskIDFileName, nodefile.AppendChecksum([]byte(n.diskID)))
}

// CreateGroups implements api.Backend.
func (n *node) CreateGroups(request control.Bootstrap) error {
	if n.diskID == "" || request.DiskID != n.diskID {
		return fmt.Errorf("disk_id is %q, but the data directory of node %s has %q", request.DiskID, n.Name, n.diskID)
	}
	var firstCommand []byte
	if request.IsForRestore {
		firstCommand = (&schema.Maintenance{Action: schema.ReserveRestore, Items: []byte(request.PredecessorID)}).Append([]byte{command.Maintenance})
	}
	for _, replica := range n.engine.Replicas {
		if replica.Group.Step == 0 { // The targets of a resize create themselves.
			n.router.post(message.ReplicationPort, replication.CreateGroup{Group: replica.Group.ID, FirstCommand: firstCommand})
		}
	}
	return nil
}
