package main

import (
	"context"
	"errors"
	"fmt"

	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const trustDiskRisk = "If the disk is older than the replica's last acknowledgement, or is empty, the group can lose " +
	"acknowledged checkouts for good, and orders can stop matching charges"

type trustDiskCommand struct {
	configFlag
	Name           string `required:"" help:"The node whose disk is known to be current."`
	Group          string `required:"" help:"The group that waits, as status names it."`
	AcceptDataLoss bool   `help:"Confirm that acknowledged checkouts may be lost if the disk is not current."`
}

func (*trustDiskCommand) Help() string {
	return "A replica that cannot prove that its disk is current does not vote. It rejoins by itself when the other members " +
		"have a quorum, or when all four reply. This command makes it vote without that proof. Prefer to start the missing " +
		"machine, or a replacement with an empty disk. On a node that reports the problem rolled_back, it lets the group continue " +
		"without the lost commits.\n\n" + trustDiskRisk + "."
}

func (c *trustDiskCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("trust-disk needs --accept-data-loss. " + trustDiskRisk)
	}
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	if err := client.TrustDisk(ctx, c.Name, c.Group); err != nil {
		return err
	}
	fmt.Printf("Node %s trusts its disk for group %s. Run `checkoutdb audit` when the group has a leader.\n", c.Name, c.Group)
	return nil
}
