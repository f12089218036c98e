package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/tools/operator"
)

type statusCommand struct {
	configFlag
	JSON      bool          `help:"Print every node, group and replica as JSON."`
	All       bool          `help:"List every node and group of a large cluster instead of a summary."`
	Wait      time.Duration `placeholder:"TIMEOUT" help:"Wait until every node is up without a problem and every replica votes, or for the condition of --can-stop, and fail after this time."`
	CanStop   []string      `placeholder:"NAME" help:"Succeed only if every group keeps a quorum without these nodes, and all other running members vote and have caught up. Dead machines are tolerated. Use it before each step of a rolling restart."`
	RequireUp []string      `placeholder:"NAME" help:"Also require that these nodes answer. With --can-stop, name the nodes that a rolling restart has restarted, so that it halts at one that fails to start."`
}

func (*statusCommand) Help() string {
	return "The exit status is non-zero if a group has no leader, even a retired one that still has events, if an order group gets no commits from an inventory or payment group, or if a node reports a problem that it has not repaired."
}

func (c *statusCommand) Run(ctx context.Context) error {
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	for flag, names := range map[string][]string{"--can-stop": c.CanStop, "--require-up": c.RequireUp} {
		for _, name := range names {
			if _, err := client.Config.FindNode(name); err != nil {
				return fmt.Errorf("%s: %w", flag, err)
			}
		}
	}
	var report *operator.Report
	if c.Wait > 0 {
		waitCtx, cancel := context.WithTimeoutCause(ctx, c.Wait, fmt.Errorf("not healthy after %s", c.Wait))
		defer cancel()
		err = operator.WaitUntil(waitCtx, func() error {
			if followed, err := client.FollowTopology(ctx); err == nil {
				client = followed
			}
			report = client.CollectStatus(ctx)
			return c.checkReport(waitCtx, client, report)
		})
	} else {
		report = client.CollectStatus(ctx)
		err = c.checkReport(ctx, client, report)
	}
	if !c.JSON {
		fmt.Print(report.FormatTable(c.All))
	} else if printErr := printJSON(report); printErr != nil {
		return printErr
	}
	return err
}

func (c *statusCommand) checkReport(ctx context.Context, client *operator.Client, report *operator.Report) (err error) {
	if err := report.CheckReachable(c.RequireUp); err != nil {
		return err
	}
	switch {
	case len(c.CanStop) > 0:
		return client.CheckCanStop(ctx, report, c.CanStop)
	case c.Wait > 0:
		err = report.CheckHealthy()
	default:
		err = errors.Join(report.CheckLeaders(), report.CheckProblems())
	}
	if err == nil {
		err = client.CheckPaths(ctx, report)
	}
	if err == nil && c.Wait > 0 {
		err = client.CheckSpares(ctx, report)
	}
	return errors.Join(err, report.CheckRetiredGroups())
}
