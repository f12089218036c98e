package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const recoverQuorumRisk = "An acknowledged write that only the named disks have is lost for good"

type recoverQuorumCommand struct {
	configFlag
	Lost           []string      `required:"" placeholder:"NAME" help:"The nodes whose disks are given up. Each must be stopped, or run on an empty, old or corrupt disk."`
	AcceptDataLoss bool          `help:"Confirm that writes which only those disks have are lost."`
	Timeout        time.Duration `default:"2m" help:"Fail if the groups do not serve after this time. The disks stay given up, and a repeat continues."`
	JSON           bool          `help:"Print the result as JSON."`
}

func (*recoverQuorumCommand) Help() string {
	return "A group without a verified majority waits for all five members, and accepts at most two damaged disks. This command " +
		"ends that wait for the named members. Every other member must report, the longest log wins, and three members must run, " +
		"if need be on empty disks. The groups resume only if no other group knows of a write that they lack; otherwise they report " +
		"rolled_back. A named disk that returns with other writes stays out until it is erased.\n\n" +
		"Prefer to start the missing machines, or up to two replacements with empty disks. " + recoverQuorumRisk + "."
}

func (c *recoverQuorumCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("recover-quorum needs --accept-data-loss. " + recoverQuorumRisk)
	}
	if c.Timeout <= 0 {
		return fmt.Errorf("--timeout must be positive, got %s", c.Timeout)
	}
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	printAssumption(client.DescribeAssumption())
	for i, name := range c.Lost {
		c.Lost[i] = strings.TrimSpace(name)
	}
	recovery, err := client.NewQuorumRecovery(c.Lost)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("the groups do not serve after %s", c.Timeout))
	defer cancel()
	if err := recovery.Run(ctx, printWaitCause); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string][]string{"lost": c.Lost, "groups": recovery.ListGroupNames()})
	}
	fmt.Printf("Gave up the disks of %s. The groups %s serve, and no other group knows of a write that they lack.\n"+
		"Run `checkoutdb audit`, and start each named node that is stopped on an empty data directory.\n",
		strings.Join(c.Lost, ", "), strings.Join(recovery.ListGroupNames(), ", "))
	return nil
}
