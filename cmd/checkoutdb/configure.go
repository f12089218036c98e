package main

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const distributionStep = "Copy each node's export-node output to its machine, and reload the node (systemctl reload checkoutdb, or SIGHUP)."

type exportNodeCommand struct {
	configFlag
	Name string `required:"" help:"The node's name in cluster.toml."`
	Out  string `required:"" placeholder:"DIR" help:"Directory to create or update. It becomes the node's --config."`
}

func (c *exportNodeCommand) Run() error {
	clusterConfig, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	return clusterConfig.ExportNode(c.Name, c.Out)
}

type replaceNodeCommand struct {
	configFlag
	Name        string `required:"" help:"The node's name in cluster.toml. Its role, zone and groups stay the same."`
	PeerAddress string `required:"" placeholder:"HOST:PORT" help:"The new machine's address for other nodes."`
	APIAddress  string `required:"" placeholder:"HOST:PORT" help:"The new machine's address for clients."`
}

func (*replaceNodeCommand) Help() string {
	return "The old machine may still run or return: the cluster refuses it, and its node exits. The command edits the configuration directory, which must contain ca.key."
}

func (c *replaceNodeCommand) Run() error {
	clusterConfig, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	if client, err := operator.NewClient(c.Config); err == nil {
		if node, _ := client.Config.FindNode(c.Name); client.IsRetired(node) {
			return fmt.Errorf("node %s is retired for good; use add-nodes to register the new machine as a spare", c.Name)
		}
	}
	if _, err := clusterConfig.ReplaceNode(c.Name, c.PeerAddress, c.APIAddress); err != nil {
		return err
	}
	fmt.Printf("Node %[1]s has new addresses, a new generation and a new certificate. Next:\n  1. %[2]s\n  2. Copy api-bundle.pem to the storefronts, which then refuse the old key. If the file is missing, run trust-bundle.\n  3. Start %[1]s on the new machine with an empty data directory.\n", c.Name, distributionStep)
	return nil
}

type rotateTokenCommand struct {
	configFlag
	Role   config.TokenRole `arg:"" enum:"admin,storefront,metrics,events" help:"The token to replace: admin, storefront, metrics or events. A missing metrics or events token is created."`
	Finish bool             `help:"Revoke the old token, after all clients have switched."`
}

func (c *rotateTokenCommand) Run() error {
	clusterConfig, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	_, _ = operator.NewClient(c.Config) // It stores the retirements, so that they reach each directory with the new token.
	if c.Finish {
		if err := clusterConfig.FinishTokenRotation(c.Role); err != nil {
			return err
		}
		fmt.Printf("Removed the old %s token. Nodes accept it until this step:\n  %s\n", c.Role, distributionStep)
		return nil
	}
	if _, err := clusterConfig.LoadTokens(); err != nil {
		return err
	}
	if isCreated, err := clusterConfig.CreateMissingToken(c.Role); err != nil {
		return err
	} else if isCreated {
		fmt.Printf("Created %s.token. Next:\n  %s\n", c.Role, distributionStep)
		return nil
	}
	if err := clusterConfig.StartTokenRotation(c.Role); err != nil {
		return err
	}
	fmt.Printf("%[1]s.token holds a new token, and the old one stays valid. Next:\n  1. %[2]s\n  2. Give clients the new token.\n  3. Run `checkoutdb rotate-token %[1]s --finish`.\n", c.Role, distributionStep)
	return nil
}
