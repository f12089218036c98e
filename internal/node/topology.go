package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
)

const (
	// changeTimeout exceeds the waits of a metadata.Request, unless its replica is blocked.
	changeTimeout = 5 * time.Second

	unappliedTopologyProblem control.ProblemKind = "unapplied_topology"
)

var (
	// ErrRetired means that no later start can succeed, unlike after replace-node, which may only have given it a new key.
	ErrRetired = errors.New("a spare has replaced this machine, or remove-nodes has removed it")
)

// liveTopology joins the cluster file, which SIGHUP reloads, and the topology, which the Agent delivers.
type liveTopology struct {
	// mutex orders the changes of view, and their delivery to the API and the transport.
	mutex sync.Mutex
	// applied is nil until the node has a committed topology.
	applied        *layout.Topology
	view           atomic.Pointer[config.Config]
	isCorroborated atomic.Bool
	// isStored means that the data directory has a topology. Only followTopology changes it.
	isStored bool
	// adopted is the Agent's latest topology, and hasAdopted signals a new one.
	adopted    atomic.Pointer[layout.Topology]
	hasAdopted chan struct{}
	// mayRestart signals this node's turn to start with other groups.
	mayRestart chan struct{}
	// mustDiscard signals that the topology is from a history that the cluster has given up.
	mustDiscard chan struct{}
	gate        version.Gate
}

// getConfig returns the live view. n.config is that of the start.
func (n *node) getConfig() *config.Config { return cmp.Or(n.topology.view.Load(), n.config) }

// loadConfig sets n.config and n.self from the cluster file and the stored topology.
func (n *node) loadConfig() error {
	file, err := config.Load(n.ConfigDirectory)
	if err != nil {
		return err
	}
	if n.self, err = file.FindNode(n.Name); err != nil {
		return err
	}
	file = file.OmitUncertifiedGenerations()
	path := filepath.Join(n.DataDirectory, nodefile.TopologyName)
	stored, err := n.readTopology(path)
	if err != nil {
		return err
	}
	latest, source := stored, path
	if stored == nil {
		latest, source = file.GetTopology(), config.FileName
	}
	// The file has the cluster's first version, which may since have been raised. Below Supported.Min, stored data may have
	// formats that this binary no longer reads.
	if err := version.CheckSupported(latest.ClusterVersion); err != nil && (stored != nil || latest.ClusterVersion > version.Supported.Max) {
		return fmt.Errorf("%s: %w", source, err)
	}
	n.topology.gate.Activate(latest.ClusterVersion)
	if n.config, err = file.ApplyTopology(stored); err != nil {
		n.config = file
		return cmp.Or(n.checkStoredSettings(), fmt.Errorf("%w, according to %s", err, path))
	}
	configured := n.self
	n.self, _ = n.config.FindNode(n.Name)
	if configured.IsRetired || n.self.IsRetired {
		return fmt.Errorf("%w: node %s is retired; to use its machine again, add it under a new name, with an empty data directory", ErrRetired, n.Name)
	}
	if n.self.Generation > configured.Generation {
		return fmt.Errorf("generation %d of node %s was replaced by generation %d, according to %s", configured.Generation, n.Name, n.self.Generation, path)
	}
	n.self.Generation = configured.Generation // LoadPeerCredentials refuses it if it is uncertified.
	n.topology.applied, n.topology.isStored = stored, stored != nil
	n.topology.hasAdopted, n.topology.mayRestart, n.topology.mustDiscard = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	return nil
}

// markRetirement adds ErrRetired to cause if generations retire this machine, or give its node to another one.
func (n *node) markRetirement(cause error, generations layout.Generations) error {
	if generations.Get(layout.NodeID(n.self.Machine)) == layout.RetiredGeneration || generations.Get(n.self.ID).GetMachine(n.self.ID) != n.self.Machine {
		return fmt.Errorf("%w: %w", ErrRetired, cause)
	}
	return cause
}

// readTopology returns nil without a usable file.
func (n *node) readTopology(path string) (*layout.Topology, error) {
	if n.self.Role == config.RoleGateway {
		return nil, nil
	}
	content, err := nodefile.Read(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, nodefile.ErrCorrupt):
		n.Logger.Error("replacing a corrupt file", "path", path, "error", err)
		return nil, nil
	case err != nil:
		return nil, err
	}
	return layout.DecodeTopology(content)
}

func (n *node) newTopologyOptions() *core.TopologyOptions {
	file, _ := n.config.ApplyTopology(nil)
	var admit func(map[layout.NodeID]bool)
	if n.self.Role == config.RoleGateway {
		admit = n.router.peerFilter.enable()
	}
	return &core.TopologyOptions{
		Configured: file.GetTopology(), Stored: n.topology.applied, BindingNumber: n.generations[n.self.ID].GetBindingNumber(), Versions: version.Supported,
		ListGenerations: func() layout.Generations { return n.router.transport.ListGenerations() },
		Adopt: func(topology *layout.Topology) {
			n.topology.adopted.Store(topology)
			sendSignal(n.topology.hasAdopted)
		},
		Restart:         func() { sendSignal(n.topology.mayRestart) },
		SetCorroborated: n.topology.isCorroborated.Store,
		Admit:           admit,
		Discard:         func() { sendSignal(n.topology.mustDiscard) },
		Submit:          func(submission *gateway.Submission) { n.Submit(0, submission) },
		HasDiskProblem: func() bool {
			return slices.ContainsFunc(n.problems.List(), func(p control.Problem) bool {
				return len(n.stores) == 0 && !p.IsRepaired && (p.Kind == unappliedTopologyProblem || p.Kind == unsavedGenerationProblem) ||
					p.Kind == damagedStoreProblem && !p.IsRepaired && p.Group != layout.MetadataGroupName
			})
		},
	}
}

// sendSignal does not block. signals has the capacity 1.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// removeDataFile accepts a missing file. A gateway has none of a member's files, and may share its directory.
func (n *node) removeDataFile(name string) error {
	if n.self.Role == config.RoleGateway {
		return nil
	}
	if err := os.Remove(filepath.Join(n.DataDirectory, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// followTopology applies each adopted topology until ctx ends. It calls stop if this process cannot continue under one.
func (n *node) followTopology(ctx context.Context, server *api.Server, stop context.CancelCauseFunc) {
	var retry <-chan time.Time
	var stored *layout.Topology
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.topology.mayRestart:
			if stored == n.topology.adopted.Load() && n.hasOtherGroups(stored) {
				stop(errRestart)
			}
			continue
		case <-n.topology.mustDiscard:
			if err := n.removeDataFile(nodefile.TopologyName); err != nil {
				n.Logger.Error("cannot discard the topology", "error", err)
				continue
			}
			stop(errRestart)
			return
		case <-n.topology.hasAdopted:
		case <-retry:
		}
		topology := n.topology.adopted.Load()
		if err := n.applyTopology(topology, server, stop); err != nil {
			retry = time.After(reloadRetryInterval)
			n.problems.Set(control.Problem{Kind: unappliedTopologyProblem, Detail: fmt.Sprintf("epoch %d: %v; the node retries until the cause is corrected", topology.Epoch, err)})
			continue
		}
		retry, stored = nil, topology
		n.problems.Clear(unappliedTopologyProblem, "")
		n.Logger.Info("topology applied", "epoch", topology.Epoch, "cluster_version", topology.ClusterVersion)
	}
}

// applyTopology follows machines and addresses even on a full disk. A new version or binding must be stored first.
func (n *node) applyTopology(topology *layout.Topology, server *api.Server, stop context.CancelCauseFunc) error {
	view, err := n.getConfig().ApplyTopology(topology)
	if err != nil {
		return err
	}
	self, _ := view.FindNode(n.Name)
	isRebound := self.ID != n.self.ID && !self.IsRetired
	if isRebound && hasRemainingGroup(n.layout.ListHostedGroups(n.self.ID), view.Layout) { // Two histories of the metadata group have bound this machine.
		stop(fmt.Errorf("%w: epoch %d binds it to another member than the one that it runs", ErrRetired, topology.Epoch))
		return nil
	}
	if err := n.updateView(nil, topology, func(view *config.Config) error {
		server.SetConfig(view)
		return n.updatePeers(view)
	}); err != nil {
		return err
	}
	if isRebound { // Its settings are those of the groups that it has had.
		if err := n.removeDataFile(settingsFileName); err != nil {
			return err
		}
	}
	if err := errors.Join(n.saveTopology(topology), n.raiseGenerations()); err != nil {
		return err
	}
	if err := version.CheckSupported(topology.ClusterVersion); err != nil {
		stop(err)
		return nil
	}
	n.router.transport.ActivateVersion(topology.ClusterVersion)
	n.topology.gate.Activate(topology.ClusterVersion)
	if isRebound {
		stop(errRestart)
	}
	return nil
}

// updateView replaces the cluster file or the topology, whichever is not nil, and passes the new view to deliver.
func (n *node) updateView(file *config.Config, topology *layout.Topology, deliver func(*config.Config) error) error {
	live := &n.topology
	live.mutex.Lock()
	defer live.mutex.Unlock()
	topology = cmp.Or(topology, live.applied)
	view, err := cmp.Or(file, n.getConfig()).ApplyTopology(topology)
	if err != nil {
		return errors.Join(err, deliver(n.getConfig()))
	}
	live.applied = topology
	live.view.Store(view)
	return deliver(view)
}

func (n *node) updatePeers(view *config.Config) error {
	n.router.transport.UpdatePeers(n.listPeers(view))
	return nil
}

// raiseGenerations writes to the disk, so it must not run in updateView, where it would delay the revocation of a token.
func (n *node) raiseGenerations() error {
	return n.router.transport.RaiseGenerations(listGenerations(n.getConfig()))
}

func (n *node) saveTopology(topology *layout.Topology) error {
	if n.self.Role == config.RoleGateway {
		return nil
	}
	if !n.topology.isStored {
		if err := n.saveFirstCreatableGroup(topology.CountCreatedGroups()); err != nil {
			return err
		}
	}
	err := n.directory.ReplaceFile(nodefile.TopologyName, nodefile.AppendChecksum(topology.Encode()))
	n.topology.isStored = n.topology.isStored || err == nil
	return err
}

// IsTopologyCorroborated implements api.TopologyChanger.
func (n *node) IsTopologyCorroborated() bool { return n.topology.isCorroborated.Load() }

// ChangeTopology implements api.TopologyChanger.
func (n *node) ChangeTopology(change metadata.Change) (*layout.Topology, error) {
	if n.engine.MetadataReplica == nil {
		return nil, metadata.ErrNotLeader
	}
	type result struct {
		topology *layout.Topology
		err      error
	}
	done := make(chan result, 1)
	n.router.post(message.GetGroupPort(n.layout.Metadata.ID), metadata.Request{
		Change: change, OnDone: func(topology *layout.Topology, err error) { done <- result{topology, err} },
	})
	select {
	case r := <-done:
		return r.topology, r.err
	case <-time.After(changeTimeout):
		return nil, fmt.Errorf("%w: its replica on %s has not answered within %v", metadata.ErrUnavailable, n.Name, changeTimeout)
	}
}
