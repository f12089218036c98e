package main

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/config"
)

type initCommand struct {
	Topology string `required:"" placeholder:"FILE" help:"TOML file with one [[nodes]] table per node."`
	Out      string `required:"" placeholder:"DIR" help:"Configuration directory to create."`
}

func (*initCommand) Help() string {
	return `Each database (role order or payment) needs a multiple of 5 nodes, with at most 2 of every 5 in one zone. A gateway stores no rows. Each node is one table:

    [[nodes]]
    name = "order-1"
    role = "order"
    zone = "a"
    peer_address = "order-1.example:7100"
    api_address = "order-1.example:7200"

Optional keys above the tables: api_tls, order_groups, inventory_groups, payment_groups.`
}

func (c *initCommand) Run() error {
	topology, err := config.LoadTopology(c.Topology)
	if err != nil {
		return err
	}
	clusterConfig, err := config.Create(c.Out, topology)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote the configuration of %d nodes and %d groups to %s.\n", len(clusterConfig.Nodes), len(clusterConfig.Layout.Groups), c.Out)
	fmt.Println("Give each machine the output of `checkoutdb export-node`, and run `checkoutdb node` there.")
	fmt.Printf("Then run `checkoutdb bootstrap --config %s` once.\n", quoteForShell(c.Out))
	fmt.Printf("Storefronts need storefront.token, and trust %s.\n", clusterConfig.GetTrustBundlePath())
	return nil
}
