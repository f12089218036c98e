package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

type faultCommand struct {
	configFlag

	Kill             processFaultCommand     `cmd:"" help:"Send SIGKILL to nodes."`
	Stop             processFaultCommand     `cmd:"" help:"Stop nodes gracefully with SIGTERM."`
	Pause            processFaultCommand     `cmd:"" help:"Send SIGSTOP to nodes."`
	Resume           processFaultCommand     `cmd:"" help:"Continue paused nodes."`
	Restart          restartCommand          `cmd:"" help:"Kill nodes if they run, start them again, and wait until they listen."`
	SaveDisk         processFaultCommand     `cmd:"" help:"Copy data directories for a later restart --disk old."`
	Reload           reloadCommand           `cmd:"" help:"Send SIGHUP to all nodes."`
	Partition        partitionCommand        `cmd:"" help:"Discard the peer traffic between nodes and the rest of the cluster."`
	HoldDecisions    holdDecisionsCommand    `cmd:"" help:"Stop transactions between prepare and decision, and suspend attempt deadlines and admission limits."`
	ReleaseDecisions releaseDecisionsCommand `cmd:"" help:"End hold-decisions."`
	StallDisk        stallDiskCommand        `cmd:"" help:"Block the log writes of nodes."`
	FillDisk         fillDiskCommand         `cmd:"" help:"Make the log writes of nodes fail with ENOSPC."`
	Slow             slowCommand             `cmd:"" help:"Give nodes a slow network, disk or CPU."`
	Heal             healCommand             `cmd:"" help:"End all partitions, holds, disk faults and slowness."`
}

func (*faultCommand) Help() string {
	return `Select nodes by NAME, zone:ZONE, database:order, database:payment, group:GROUP, leader:GROUP or all:

    checkoutdb fault --config DIR kill leader:order-0
    checkoutdb fault --config DIR restart order-1 --disk empty --reboot
    checkoutdb fault --config DIR partition zone:a --from zone:b`
}

// ProvideInjector is called by kong for the subcommands' Run methods.
func (c *faultCommand) ProvideInjector() (*devcluster.Injector, error) {
	return devcluster.NewInjector(c.Config)
}

type nodeSelectors struct {
	Nodes []string `arg:"" help:"NAME, zone:ZONE, database:order, database:payment, group:GROUP, leader:GROUP or all."`
}

// injectFault resolves the selectors, calls inject and prints the nodes, which a leader selector does not show.
func (s nodeSelectors) injectFault(ctx context.Context, injector *devcluster.Injector, inject func(context.Context, ...string) error) error {
	names, err := injector.SelectNodes(ctx, s.Nodes...)
	if err != nil {
		return err
	}
	if err := inject(ctx, names...); err != nil {
		return err
	}
	fmt.Println(strings.Join(names, " "))
	return nil
}

func (s nodeSelectors) sendRequest(ctx context.Context, injector *devcluster.Injector, request devcluster.Request) error {
	return s.injectFault(ctx, injector, func(ctx context.Context, names ...string) error {
		request.Nodes = names
		return devcluster.SendRequest(ctx, injector.GetConfig().Directory, request)
	})
}

// processFaultCommand sends the supervisor the action with the command's name.
type processFaultCommand struct{ nodeSelectors }

func (c *processFaultCommand) Run(ctx context.Context, parsed *kong.Context, injector *devcluster.Injector) error {
	return c.sendRequest(ctx, injector, devcluster.Request{Action: devcluster.Action(parsed.Selected().Name)})
}

type restartCommand struct {
	nodeSelectors
	Disk     devcluster.Disk `default:"same" enum:"same,empty,old,corrupt" help:"Content of the data directory: same, empty, old (the copy from save-disk) or corrupt."`
	Reboot   bool            `help:"Clear the run directory, as a reboot does."`
	Graceful bool            `help:"Stop with SIGTERM instead of SIGKILL."`
}

func (c *restartCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	options := devcluster.RestartOptions{Disk: c.Disk, Reboot: c.Reboot, Graceful: c.Graceful}
	return c.sendRequest(ctx, injector, devcluster.Request{Action: devcluster.ActionRestart, Restart: options})
}

type reloadCommand struct{}

func (*reloadCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	return devcluster.SendRequest(ctx, injector.GetConfig().Directory, devcluster.Request{Action: devcluster.ActionReload})
}

type partitionCommand struct {
	nodeSelectors
	From   []string `placeholder:"NODES" help:"The other side. The default is all other nodes."`
	OneWay string   `enum:",in,out" default:"" placeholder:"in|out" help:"Discard only what the selected nodes receive (in) or send (out)."`
}

func (c *partitionCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	others, err := injector.SelectNodes(ctx, c.From...)
	if err != nil {
		return err
	}
	return c.injectFault(ctx, injector, func(ctx context.Context, names ...string) error {
		if len(others) == 0 {
			others = injector.ListOtherNodes(names...)
		}
		switch c.OneWay {
		case "in":
			return injector.PartitionOneWay(ctx, others, names)
		case "out":
			return injector.PartitionOneWay(ctx, names, others)
		default:
			return injector.Partition(ctx, names, others)
		}
	})
}

type holdDecisionsCommand struct {
	Delivery bool `help:"Let decisions commit, and hold their delivery to the participants instead."`
}

func (c *holdDecisionsCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	if c.Delivery {
		return injector.HoldDelivery(ctx)
	}
	return injector.HoldDecisions(ctx)
}

type releaseDecisionsCommand struct{}

func (*releaseDecisionsCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	return injector.ReleaseDecisions(ctx)
}

type stallDiskCommand struct{ nodeSelectors }

func (c *stallDiskCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	return c.injectFault(ctx, injector, injector.StallDisk)
}

type fillDiskCommand struct{ nodeSelectors }

func (c *fillDiskCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	return c.injectFault(ctx, injector, injector.FillDisk)
}

type slowCommand struct {
	nodeSelectors
	Delay     time.Duration `help:"Delay every message to a peer by this time."`
	Loss      float64       `placeholder:"PERCENT" help:"Emulate the loss of this share of the packets to peers."`
	Bandwidth float64       `placeholder:"MBIT" help:"Limit messages to and from peers to this many Mbit/s each way."`
	IOPS      float64       `name:"iops" placeholder:"N" help:"Limit the log to this many disk operations per second. A synced write takes two."`
	CPU       int           `name:"cpu" placeholder:"PERCENT" help:"Let the process run for only this share of every 100 ms."`
}

func (c *slowCommand) getSlowness() control.Slowness {
	return control.Slowness{DelayMilliseconds: c.Delay.Seconds() * 1000, LossPercent: c.Loss, MegabitsPerSecond: c.Bandwidth, DiskIOPS: c.IOPS}
}

func (c *slowCommand) Validate() error {
	if c.CPU == 0 && c.getSlowness() == (control.Slowness{}) {
		return errors.New("expected at least one of --delay, --loss, --bandwidth, --iops and --cpu, with a value above 0")
	}
	return c.getSlowness().Validate()
}

func (c *slowCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	return c.injectFault(ctx, injector, func(ctx context.Context, names ...string) error {
		if c.CPU != 0 {
			if err := throttleCPU(ctx, injector, c.CPU, names); err != nil {
				return err
			}
		}
		return injector.SlowDown(ctx, c.getSlowness(), names...)
	})
}

func throttleCPU(ctx context.Context, injector *devcluster.Injector, percent int, names []string) error {
	request := devcluster.Request{Action: devcluster.ActionThrottleCPU, Nodes: names, CPUPercent: percent}
	return devcluster.SendRequest(ctx, injector.GetConfig().Directory, request)
}

type healCommand struct {
	Network bool `help:"End only the partitions."`
}

func (c *healCommand) Run(ctx context.Context, injector *devcluster.Injector) error {
	if c.Network {
		return injector.HealNetwork(ctx)
	}
	// Only a supervisor throttles, so there is nothing to end without one.
	err := throttleCPU(ctx, injector, 100, nil)
	if err != nil && !errors.Is(err, devcluster.ErrNoSupervisor) {
		return err
	}
	return injector.Heal(ctx)
}
