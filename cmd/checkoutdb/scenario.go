package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"heathmoor.example/checkoutdb/internal/tools/scenario"
)

type scenarioCommand struct {
	Names   []string         `arg:"" name:"name" help:"all, SCENARIO, or SCENARIO/PREFIX for the cases whose names start with PREFIX."`
	Options scenario.Options `embed:""`
	JSON    bool             `name:"json" help:"Print the results as a JSON array. The narration goes to standard error."`
	Quiet   bool             `short:"q" help:"Print no narration, and one line per case."`
}

func (*scenarioCommand) Help() string {
	return "Each scenario starts its own local cluster, sends the standard workload, injects its faults, measures and audits. " +
		"The exit status is non-zero after a failure of safety or progress, or a missed requirement.\n\n" + scenario.FormatCatalog()
}

func (c *scenarioCommand) Validate() error { return validateZoneRoundTrip(c.Options.ZoneRTT) }

func (c *scenarioCommand) Run(ctx context.Context) error {
	switch {
	case c.Quiet:
		c.Options.Narration = io.Discard
	case c.JSON:
		c.Options.Narration = os.Stderr
	default:
		c.Options.Narration = os.Stdout
	}
	results := []*scenario.CaseResult{}
	c.Options.OnCase = func(result *scenario.CaseResult) {
		switch {
		case c.JSON:
			results = append(results, result)
		case c.Quiet:
			fmt.Print(result.FormatLine())
		default:
			fmt.Print(result.FormatText())
		}
	}
	err := scenario.Run(ctx, c.Options, c.Names...)
	if c.JSON {
		return errors.Join(err, printJSON(results))
	}
	return err
}
