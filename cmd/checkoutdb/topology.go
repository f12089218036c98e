package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// changeFlags are those of the commands that change the topology.
type changeFlags struct {
	configFlag
	Timeout time.Duration `default:"30s" help:"Fail if the metadata group has not answered after this time."`
	JSON    bool          `name:"json" help:"Print the result as JSON."`
}

func (f *changeFlags) limitDuration(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, f.Timeout, fmt.Errorf("no confirmation after %s, and the command is safe to repeat", f.Timeout))
}

func (f *changeFlags) changeTopology(ctx context.Context, client *operator.Client, change control.TopologyChange) (*layout.Topology, error) {
	ctx, cancel := f.limitDuration(ctx)
	defer cancel()
	return client.ChangeTopology(ctx, change)
}

type settingsCommand struct {
	changeFlags
	Assignments []string `arg:"" optional:"" name:"name=value" sep:"none" help:"New values, such as dead_node_timeout=10m."`
}

func (*settingsCommand) Help() string {
	return "dead_node_timeout is the silence after which a spare replaces a member. retired_group_retention is for how long a retired group keeps its files."
}

func (c *settingsCommand) Run(ctx context.Context) error {
	values := map[string]string{}
	for _, assignment := range c.Assignments {
		name, value, hasValue := strings.Cut(assignment, "=")
		if _, isRepeated := values[name]; !hasValue || isRepeated {
			return fmt.Errorf("argument %q must be NAME=VALUE, with each NAME at most once", assignment)
		}
		if err := new(layout.Settings).Set(name, value); err != nil {
			return err
		}
		values[name] = value
	}
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	topology, err := c.changeTopology(ctx, client, control.TopologyChange{Settings: values})
	if err != nil {
		return err
	}
	if values = topology.Settings.Format(); c.JSON {
		return printJSON(values)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		fmt.Printf("%s=%s\n", name, values[name])
	}
	return nil
}

type finalizeUpgradeCommand struct{ changeFlags }

func (*finalizeUpgradeCommand) Help() string {
	return "Every member must run a binary that supports the new cluster version. Afterwards, the previous binary cannot start or connect."
}

func (c *finalizeUpgradeCommand) Run(ctx context.Context) error {
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	if err := client.CheckBinaries(ctx); err != nil {
		return err
	}
	topology, err := confirmOutdatedBinary(ctx, func() (*layout.Topology, error) {
		return c.changeTopology(ctx, client, control.TopologyChange{FinalizeUpgrade: true})
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"cluster_version": topology.ClusterVersion})
	}
	fmt.Printf("Cluster version %d is active, the highest that the members support.\n", topology.ClusterVersion)
	return nil
}

// reportRenewalDelay exceeds the time in which a restarted node's report replaces that of its earlier process.
const reportRenewalDelay = 5 * time.Second

// confirmOutdatedBinary repeats finalize once if it has named an outdated node, which may just have been upgraded.
func confirmOutdatedBinary(ctx context.Context, finalize func() (*layout.Topology, error)) (*layout.Topology, error) {
	topology, err := finalize()
	if err == nil || !strings.Contains(err.Error(), metadata.OutdatedBinaryText) {
		return topology, err
	}
	select {
	case <-ctx.Done():
		return nil, err
	case <-time.After(reportRenewalDelay):
		return finalize()
	}
}

type addNodesCommand struct {
	changeFlags
	Topology string `required:"" placeholder:"FILE" help:"A topology file with a [[nodes]] table for each new machine."`
}

func (*addNodesCommand) Help() string {
	return "A new order or payment node is a spare. The running nodes need neither a restart nor new files. The command edits the configuration directory, which must contain ca.key."
}

func (c *addNodesCommand) Run(ctx context.Context) error {
	topology, err := config.LoadTopology(c.Topology)
	if err != nil {
		return err
	}
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	addition, err := client.Config.PlanAddition(topology)
	if err != nil {
		return err
	}
	if _, err := c.changeTopology(ctx, client, control.TopologyChange{Machines: addition.ListMachines()}); err != nil {
		return err
	}
	if err := addition.Save(); err != nil {
		return err
	}
	var names []string
	for _, node := range topology.Nodes {
		names = append(names, node.Name)
	}
	if c.JSON {
		return printJSON(map[string]any{"nodes": names})
	}
	fmt.Printf("Registered %s. Next:\n  1. Copy each one's export-node output to its machine.\n  2. Copy api-bundle.pem to the storefronts.\n  3. Start each node with an empty data directory.\n", strings.Join(names, ", "))
	return nil
}

type removeNodesCommand struct {
	changeFlags
	Names []string `arg:"" name:"name" help:"The spares and gateways to remove."`
}

func (*removeNodesCommand) Help() string {
	return "A removed node may be dead or running. The cluster refuses its key from then on, and its process exits."
}

func (c *removeNodesCommand) Run(ctx context.Context) error {
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	if _, err := c.changeTopology(ctx, client, control.TopologyChange{RemovedMachines: c.Names}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"nodes": c.Names})
	}
	fmt.Printf("Removed %s. Next:\n  1. Run trust-bundle, and copy api-bundle.pem to the storefronts.\n  2. Write the HAProxy file again, if you use one.\n", strings.Join(c.Names, ", "))
	return nil
}
