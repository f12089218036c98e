package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

type resizeCommand struct {
	changeFlags
	OrderNodes   int  `required:"" placeholder:"N" help:"The new total of order nodes, a multiple of 5."`
	PaymentNodes int  `required:"" placeholder:"N" help:"The new total of payment nodes, a multiple of 5."`
	DryRun       bool `help:"Check the resize and print its steps, but change nothing."`
}

func (*resizeCommand) Help() string {
	return "New nodes must be running spares; see add-nodes. The cluster finishes the resize even if the command is interrupted, and the same command then waits for it again. " +
		"Freed nodes become spares after retired_group_retention."
}

func (c *resizeCommand) Run(ctx context.Context) error {
	if !control.IsResizeEnabled {
		return control.ErrResizeDisabled
	}
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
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
	}
	return nil
}

func (c *resizeCommand) executePlan(ctx context.Context, client *operator.Client, plan *operator.ResizePlan) error {
	startContext, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("no confirmation after %s, and the command is safe to repeat", c.Timeout))
	defer cancel()
	if err := client.StartResize(startContext, plan); err != nil {
		return err
	}
	var previous string
	err := client.WaitForResize(ctx, plan, func(progress operator.ResizeProgress) {
		if line := formatResizeProgress(plan, progress); line != previous {
			previous = line
			fmt.Fprintln(os.Stderr, line)
		}
	})
	if err != nil {
		return fmt.Errorf("%w; the resize continues, and the same command waits for it again", err)
	}
	return nil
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

// formatResizeProgress rounds the share, so that a long step prints a few lines.
func formatResizeProgress(plan *operator.ResizePlan, progress operator.ResizeProgress) string {
	const barWidth = 20
	filledCount, activity := barWidth, "all steps are finished"
	if finishedCount := progress.FinishedCount; finishedCount < len(plan.Steps) {
		filledCount = int(barWidth * (float64(finishedCount) + progress.Share) / float64(len(plan.Steps)))
		activity = fmt.Sprintf("step %d of %d: starting %s", finishedCount+1, len(plan.Steps), strings.Join(plan.Steps[finishedCount].Targets, ", "))
		if progress.IsCopying {
			activity = fmt.Sprintf("step %d of %d: copied %d million items", finishedCount+1, len(plan.Steps), progress.ItemCount/1e6)
		}
	}
	return fmt.Sprintf("[%-*s] %s", barWidth, strings.Repeat("#", filledCount), activity)
}
