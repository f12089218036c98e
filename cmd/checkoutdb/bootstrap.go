package main

import (
	"context"
	"fmt"
	"os"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/tools/bootstrap"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

type confirmDisksFlag struct {
	ConfirmDisks string `placeholder:"CODE" help:"In a copy of the output of init: confirms that the cluster has never served. The command's refusal has the code."`
}

type bootstrapCommand struct {
	configFlag
	confirmDisksFlag
	JSON bool `help:"Print the result as JSON."`
}

func (*bootstrapCommand) Help() string {
	return "It waits for the nodes, records the IDs of their empty disks in bootstrap.toml in the output of init, and returns when " +
		"the cluster serves. A repeat on the same disks changes nothing, or finishes an interrupted run. On other empty disks it " +
		"fails, because the original ones may have data. To start from a backup, run restore instead."
}

func (c *bootstrapCommand) Run(ctx context.Context) error {
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	printAssumption(client.DescribeAssumption())
	isCreated := false
	if err := bootstrap.Run(ctx, client, bootstrap.Options{ConfirmedDisks: c.ConfirmDisks, OnWait: printWaitCause, OnCreation: func() { isCreated = true }}); err != nil {
		return err
	}
	for _, node := range client.CollectStatus(ctx).Nodes {
		for _, problem := range node.Problems {
			if problem.Kind == commit.RestoreIncomplete {
				return fmt.Errorf("group %s does not serve: %s", problem.Group, problem.Detail)
			}
		}
	}
	switch {
	case c.JSON:
		return printJSON(map[string]bool{"created": isCreated})
	case isCreated:
		fmt.Printf("Created %d groups. Back up %s.\n", len(client.Config.Layout.Groups), client.Config.Directory)
	default:
		fmt.Println("The cluster is already bootstrapped; its nodes are unchanged.")
	}
	return nil
}

func printWaitCause(cause error) { fmt.Fprintf(os.Stderr, "Waiting:\n%v\n", cause) }

func printAssumption(assumption string) {
	if assumption != "" {
		fmt.Fprintln(os.Stderr, assumption)
	}
}
