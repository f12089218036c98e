package main

import (
	"context"
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/node"
)

type reloadNodeCommand struct {
	PID     int           `name:"pid" required:"" help:"The process ID of a node on this machine."`
	Timeout time.Duration `default:"30s" help:"Fail if the node has not answered after this time."`
}

func (*reloadNodeCommand) Help() string {
	return "It has the effect of SIGHUP, but waits for the result, and fails with the node's error. Run it as root or as the node's user."
}

func (c *reloadNodeCommand) Run(ctx context.Context) error {
	if c.PID <= 0 {
		return fmt.Errorf("--pid is %d; it must be positive", c.PID)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("no result after %s", c.Timeout))
	defer cancel()
	return node.Reload(ctx, c.PID)
}
