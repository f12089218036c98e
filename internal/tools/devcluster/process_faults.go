package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// Disk selects the content of a data directory after a restart.
type Disk string

// OldDisk is the copy that SaveDisk made. The zero Disk means SameDisk.
const (
	SameDisk    Disk = "same"
	EmptyDisk   Disk = "empty"
	OldDisk     Disk = "old"
	CorruptDisk Disk = "corrupt"
)

// RestartOptions says what happens to a node while it is down.
type RestartOptions struct {
	Disk Disk
	// Reboot clears the run directory.
	Reboot bool
	// Graceful stops a running node with SIGTERM instead of SIGKILL.
	Graceful bool
}

// applyToNodes calls apply for each named node in parallel, with the node's mutex locked.
func (c *Cluster) applyToNodes(names []string, apply func(*supervisedNode) error) error {
	for _, name := range names {
		if c.nodes[name] == nil {
			return fmt.Errorf("the cluster has no node named %q", name)
		}
	}
	return operator.RunInParallel(names, func(name string) error {
		node := c.nodes[name]
		node.mutex.Lock()
		defer node.mutex.Unlock()
		if node.isClosed {
			return fmt.Errorf("node %s: the cluster is closed", name)
		}
		if err := apply(node); err != nil {
			return fmt.Errorf("node %s: %w", name, err)
		}
		return nil
	})
}

// Kill sends SIGKILL to nodes and waits for their exit.
func (c *Cluster) Kill(names ...string) error {
	return c.applyToNodes(names, func(node *supervisedNode) error { return node.stop(syscall.SIGKILL) })
}

// Stop sends SIGTERM to nodes and waits for their exit, which must be clean.
func (c *Cluster) Stop(names ...string) error {
	return c.applyToNodes(names, func(node *supervisedNode) error { return node.stop(syscall.SIGTERM) })
}

// Pause sends SIGSTOP to nodes and waits until it has taken effect.
func (c *Cluster) Pause(names ...string) error { return c.applyToNodes(names, (*supervisedNode).pause) }

// Resume continues those of the nodes that are paused, and applies the faults that were injected or healed meanwhile.
func (c *Cluster) Resume(names ...string) error {
	return c.applyToNodes(names, func(node *supervisedNode) error {
		if !node.isPaused {
			return nil
		}
		updates := node.deferredUpdates
		node.deferredUpdates = nil
		if err := node.resume(); err != nil || len(updates) == 0 {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), listenTimeout)
		defer cancel()
		_, err := node.sendUpdates(ctx, updates...)
		return err
	})
}

// Reload rereads the configuration directory and sends SIGHUP to all running nodes.
func (c *Cluster) Reload() error {
	client, err := operator.NewClient(c.GetConfigDirectory())
	if err != nil {
		return err
	}
	c.client.Store(client)
	return c.SendHangups()
}

// SendHangups sends SIGHUP to all running nodes.
func (c *Cluster) SendHangups() error {
	return c.applyToNodes(c.ListNodes(), func(node *supervisedNode) error {
		if !node.isRunning() {
			return nil
		}
		return node.sendSignal(syscall.SIGHUP)
	})
}

// Restart stops those of the nodes that run, changes their directories, and then starts all of them. It does not wait
// for them. A restart clears a node's own injected faults; a partition stays in effect at its other side.
func (c *Cluster) Restart(options RestartOptions, names ...string) error {
	if err := c.applyToNodes(names, func(node *supervisedNode) error { return node.checkDisk(options.Disk) }); err != nil {
		return err
	}
	signal := syscall.SIGKILL
	if options.Graceful {
		signal = syscall.SIGTERM
	}
	if err := c.applyToNodes(names, func(node *supervisedNode) error {
		if err := node.stop(signal); err != nil {
			return err
		}
		if options.Reboot {
			if err := os.RemoveAll(node.getRunDirectory()); err != nil {
				return err
			}
		}
		return node.changeDisk(options.Disk)
	}); err != nil {
		return err
	}
	return c.applyToNodes(names, func(node *supervisedNode) error {
		if node.isRunning() {
			return nil // A concurrent Restart has started it.
		}
		return node.start()
	})
}

// WaitForListeners waits until the nodes' APIs accept connections. A node listens for its peers before that.
func (c *Cluster) WaitForListeners(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithTimeout(ctx, listenTimeout)
	defer cancel()
	return c.applyToNodes(names, func(node *supervisedNode) error {
		description, err := c.GetConfig().FindNode(node.name)
		if err != nil {
			return err
		}
		err = operator.WaitUntil(ctx, func() error {
			if !node.isRunning() {
				return nil
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", description.APIAddress)
			if err != nil {
				return err
			}
			return conn.Close()
		})
		if !node.isRunning() {
			return fmt.Errorf("exited before it listened; end of %s:\n%s", c.GetLogPath(node.name), c.ReadLogEnd(node.name, maxExitLogBytes))
		}
		return err
	})
}

// SaveDisk copies the nodes' data directories for a later restart with OldDisk. A running node is paused meanwhile,
// so the copy is what a crash at that instant would leave.
func (c *Cluster) SaveDisk(names ...string) error {
	return c.applyToNodes(names, func(node *supervisedNode) (err error) {
		if node.isRunning() && !node.isPaused {
			if err := node.pause(); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, node.resume()) }()
		}
		return replaceDirectory(node.getSavedDirectory(), c.GetDataDirectory(node.name))
	})
}

func (n *supervisedNode) getSavedDirectory() string {
	return filepath.Join(n.cluster.Directory, "saved", n.name)
}

func (n *supervisedNode) checkDisk(disk Disk) error {
	switch disk {
	case "", SameDisk, EmptyDisk, CorruptDisk:
		return nil
	case OldDisk:
		if _, err := os.Stat(n.getSavedDirectory()); err != nil {
			return fmt.Errorf("an old disk needs an earlier save-disk: %w", err)
		}
		return nil
	default:
		return fmt.Errorf("disk %q must be same, empty, old or corrupt", disk)
	}
}

func (n *supervisedNode) changeDisk(disk Disk) error {
	directory := n.cluster.GetDataDirectory(n.name)
	switch disk {
	case EmptyDisk:
		// The next fault can arrive before the new process has created the directory.
		return errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o700))
	case OldDisk:
		return replaceDirectory(directory, n.getSavedDirectory())
	case CorruptDisk:
		return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			return corruptFile(path)
		})
	default:
		return nil
	}
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// corruptFile inverts the bytes at offsets 256, 512, 1024 and so on. That damages records near the start of a
// preallocated file as well as blocks throughout a large one.
func corruptFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	for offset := int64(256); err == nil; offset *= 2 {
		if _, err = file.ReadAt(value[:], offset); err == nil {
			_, err = file.WriteAt([]byte{^value[0]}, offset)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, file.Close())
}
