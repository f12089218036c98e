package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/internal/api"
	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/commit/migration"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
	"heathmoor.example/checkoutdb/internal/storage/background"
)

const migratingStoreProblem control.ProblemKind = "migrating_store"

var errStarting = errors.New("the node has not opened its data directory yet")

// startup is the api.Backend of a node whose start is delayed by a migration or a full disk. It serves only the status.
type startup struct {
	node *node
	// stopServer is nil unless serverOnce has started a server.
	serverOnce sync.Once
	stopServer func()
}

// waitForDisk opens the disk as soon as it has space. If ctx ends first, the error is context.Canceled.
func (n *node) waitForDisk(ctx context.Context, options *core.Options) error {
	s := &startup{node: n}
	defer s.stopServing()
	for {
		start := time.Now()
		err := n.openDisk(options, func(groups []*layout.Group) error { return s.migrateStores(ctx, groups) })
		if err == nil {
			err = n.saveSettings()
		}
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			n.storeError.Store(nil)
			return err
		}
		if n.storeError.Swap(&err) == nil {
			n.Logger.Error("the node starts when its disk has free space", "error", err)
		}
		s.startServing()
		if err := n.closeDisk(); err != nil {
			return err
		}
		if err := background.Sleep(ctx, time.Second+time.Since(start)); err != nil {
			return err
		}
	}
}

// migrateStores converts the stores of an earlier format, side by side.
func (s *startup) migrateStores(ctx context.Context, groups []*layout.Group) error {
	n := s.node
	migrations, ctx := errgroup.WithContext(ctx)
	for _, group := range groups {
		migrations.Go(func() error {
			defer n.problems.Clear(migratingStoreProblem, group.Name)
			return n.directory.MigrateStore(ctx, group.Name, migration.NewConverter(n.layout, group).ConvertStore, func(percent int) {
				n.Logger.Info("migration in progress", "group", group.Name, "percent", percent)
				detail := fmt.Sprintf("%d%% of the store is converted; the node starts when all is", percent)
				n.problems.Set(control.Problem{Kind: migratingStoreProblem, Group: group.Name, Detail: detail})
				s.startServing()
			})
		})
	}
	return migrations.Wait()
}

func (s *startup) startServing() {
	s.serverOnce.Do(func() {
		if err := s.startServer(); err != nil {
			s.node.Logger.Warn("cannot serve the status during the start", "error", err)
		}
	})
}

func (s *startup) startServer() error {
	scheduler, err := eventloop.NewScheduler(1)
	if err != nil {
		return err
	}
	scheduler.Start()
	n, loop := s.node, scheduler.GetPrimaryLoop()
	apiReloader := newReloader(apiReloadProblem, n.apiReloads)
	server, err := api.Listen(api.Options{
		Loops: []*eventloop.Loop{loop}, ListenAddress: n.Listen.API,
		Config: n.config, Node: n.self.ID, Backend: s, Logger: n.Logger, CoreCount: 1, ListGenerations: n.listStoredGenerations,
	})
	if err != nil {
		apiReloader.close()
		return errors.Join(err, scheduler.Stop())
	}
	reloadContext, stopReloads := context.WithCancel(context.Background())
	var reloads sync.WaitGroup
	reloads.Go(func() { apiReloader.run(reloadContext, n, n.newAPIReload(server)) })
	s.stopServer = func() {
		stopReloads()
		reloads.Wait()
		apiReloader.close()
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_, _ = server.Shutdown(ctx), scheduler.Stop() // No request has changed anything.
	}
	return nil
}

func (s *startup) stopServing() {
	if s.stopServer != nil {
		s.stopServer()
	}
}

func (*startup) Submit(_ int, submissions ...*gateway.Submission) {
	for _, submission := range submissions {
		for i := range submission.Calls {
			submission.Calls[i].Response = schema.Response{Code: schema.Unavailable}
		}
		go submission.OnDone()
	}
}

func (s *startup) GetStatus() control.Status {
	n := s.node
	status := control.Status{Node: n.Name, Role: n.self.Role, Zone: n.self.Zone, Version: n.Version, Groups: []control.GroupStatus{}, Problems: n.problems.List()}
	status.MaxClusterVersion = version.Supported.Max
	if err := n.storeError.Load(); err != nil && *err != nil {
		status.StorageError = (*err).Error()
	}
	return status
}

func (s *startup) ProbeReadiness() control.Readiness {
	return control.Readiness{{Group: s.node.layout.ListGroups(layout.Order)[0].Name}}
}

func (s *startup) ProbeHostedReadiness() control.Readiness { return s.ProbeReadiness() }

func (s *startup) GetLeader(group layout.GroupID) (layout.NodeID, uint64) {
	return s.node.layout.Groups[group].Members[0], 0
}

func (*startup) IsFlooded(int, admission.Work) bool { return false }

func (*startup) IsShedding(int, admission.Priority, layout.GroupID, admission.Work) bool {
	return false
}
func (*startup) CheckQuorumContact() error            { return errStarting }
func (*startup) CheckVoting() error                   { return errStarting }
func (*startup) GetFaults() control.Faults            { return control.Faults{} }
func (*startup) SetFaults(control.Faults) error       { return errStarting }
func (*startup) GiveUpDisks([]layout.NodeID) error    { return errStarting }
func (*startup) CreateGroups(control.Bootstrap) error { return errStarting }
func (*startup) WriteMetrics(*bytes.Buffer)           {}

func (s *startup) IsBusy() bool { return false }

func (s *startup) GetAvoidedMembers(layout.GroupID) layout.MemberSet { return 0 }
