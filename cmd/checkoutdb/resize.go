package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/tools/operator"
)

type resizeCommand struct {
	changeFlags
	OrderNodes   int  `placeholder:"N" help:"The new total of order nodes, a multiple of 5."`
	PaymentNodes int  `placeholder:"N" help:"The new total of payment nodes, a multiple of 5."`
	DryRun       bool `help:"Check the resize and print its steps, but change nothing."`
	Cancel       bool `help:"End the running resize instead. Its finished steps stay."`
}

func (c *resizeCommand) Validate() error {
	switch {
	case c.Cancel && (c.OrderNodes != 0 || c.PaymentNodes != 0 || c.DryRun):
		return errors.New("--cancel excludes --order-nodes, --payment-nodes and --dry-run")
	case !c.Cancel && (c.OrderNodes == 0 || c.PaymentNodes == 0):
		return fmt.Errorf("--order-nodes is %d and --payment-nodes is %d; expected a positive multiple of 5 for each, or --cancel", c.OrderNodes, c.PaymentNodes)
	}
	return nil
}

func (*resizeCommand) Help() string {
	return "New nodes must be running spares; see add-nodes. The cluster finishes the resize even if the command is interrupted, and the same command then waits for it again. " +
		"Freed nodes become spares after retired_group_retention."
}

func (c *resizeCommand) Run(ctx context.Context) error {
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	readContext, cancel := c.limitDuration(ctx)
	defer cancel()
	if client, err = client.FollowResize(readContext); err != nil {
		return err
	}
	if c.Cancel {
		return c.cancelResize(ctx, client)
	}
	plan, err := client.PlanResize(ctx, c.OrderNodes, c.PaymentNodes)
	if err != nil {
		return err
	}
	if !c.JSON {
		printResizePlan(plan)
	}
	if !c.DryRun {
		if err := c.executePlan(ctx, client, plan); err != nil {
			return err
		}
	}
	switch {
	case c.JSON:
		return printJSON(plan)
	case c.DryRun:
		fmt.Println("This was a dry run, which has changed nothing.")
	default:
		fmt.Printf("The cluster serves from %d order and %d payment nodes.\n", plan.OrderNodeCount, plan.PaymentNodeCount)
		if len(plan.Steps) > 0 {
			fmt.Println("If you use checkoutdb haproxy, write its configuration again. Keep freed nodes running until status lists them as spares.")
		}
	}
	return nil
}

func (c *resizeCommand) cancelResize(ctx context.Context, client *operator.Client) error {
	ctx, cancel := c.limitDuration(ctx)
	defer cancel()
	isCancelled, err := client.CancelResize(ctx)
	switch {
	case err != nil:
	case c.JSON:
		err = printJSON(map[string]bool{"cancelled": isCancelled})
	case isCancelled:
		fmt.Println("The resize is cancelled. Its finished steps stay.")
	default:
		fmt.Println("No resize is running.")
	}
	return err
}

func (c *resizeCommand) executePlan(ctx context.Context, client *operator.Client, plan *operator.ResizePlan) error {
	startContext, cancel := c.limitDuration(ctx)
	defer cancel()
	if err := client.StartResize(startContext, plan); err != nil || len(plan.Steps) == 0 {
		return err
	}
	var latest atomic.Pointer[operator.ResizeProgress]
	latest.Store(new(operator.ResizeProgress))
	stopProgressBar := startProgressBar(func() (float64, string) {
		progress := *latest.Load()
		return plan.ComputeFraction(progress), describeResizeProgress(plan, progress)
	})
	err := client.WaitForResize(ctx, plan, func(progress operator.ResizeProgress) { latest.Store(&progress) })
	if stopProgressBar(); err != nil && !errors.Is(err, operator.ErrResizeCancelled) {
		return fmt.Errorf("%w; the resize continues, and the same command waits for it again", err)
	}
	return err
}

func printResizePlan(plan *operator.ResizePlan) {
	for i, step := range plan.Steps {
		fmt.Printf("Step %d: %s into %s, %d MiB\n", i+1, strings.Join(step.Sources, ", "), strings.Join(step.Targets, ", "), step.SourceBytes>>20)
	}
	if len(plan.AddedNodes) > 0 {
		fmt.Println("Added nodes:", strings.Join(plan.AddedNodes, ", "))
	}
	if len(plan.FreedNodes) > 0 {
		fmt.Println("Freed nodes:", strings.Join(plan.FreedNodes, ", "))
	}
}

func describeResizeProgress(plan *operator.ResizePlan, progress operator.ResizeProgress) string {
	if progress.FinishedCount == len(plan.Steps) {
		return "all steps are finished"
	}
	activity := "starting " + strings.Join(plan.Steps[progress.FinishedCount].Targets, ", ")
	if progress.IsCopying {
		activity = fmt.Sprintf("copied %d rows", progress.ItemCount)
	}
	return fmt.Sprintf("step %d of %d: %s", progress.FinishedCount+1, len(plan.Steps), activity)
}
