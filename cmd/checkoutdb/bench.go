package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"heathmoor.example/checkoutdb/internal/tools/bench"
)

type benchCommand struct {
	Flags      apiClientFlags `embed:""`
	TestOrders testOrdersFlag `embed:""`
	Options    bench.Options  `embed:""`
}

func (*benchCommand) Help() string {
	return "Creates its own SKUs and accounts, sends checkouts on a fixed schedule, checks every answer and audits. " +
		"The rows stay in the cluster. Latency counts from the scheduled send time. " +
		"The exit status is non-zero after an error or a mismatch, but not for high latency alone.\n\n" +
		"With --duration 0 it only loads the rows, for later runs with --skip-load."
}

func (c *benchCommand) Run(ctx context.Context) error {
	if err := c.TestOrders.checkPermission(ctx, c.Flags.Config); err != nil {
		return err
	}
	target, err := c.Flags.loadClientConfig()
	if err != nil {
		return err
	}
	c.Options.RandomNodes = c.Options.RandomNodes || target.DisableRouting
	c.Options.TuneRuntime = true
	c.Options.Progress = os.Stderr
	result, err := bench.Run(ctx, target, c.Options)
	if result == nil {
		return err
	}
	return errors.Join(err, c.Flags.printResult(result), result.Check())
}

type benchMergeCommand struct {
	Flags     apiClientFlags `embed:""`
	SkipAudit bool           `help:"Do not audit the cluster."`
	Files     []string       `arg:"" type:"existingfile" help:"The output of bench --json --shard I/N, for every I."`
}

func (c *benchMergeCommand) Run(ctx context.Context) error {
	parts, err := readBenchResults(c.Files)
	if err != nil {
		return err
	}
	result, err := bench.Merge(parts)
	if err != nil {
		return err
	}
	var auditErr error
	if !c.SkipAudit {
		target, err := c.Flags.loadClientConfig()
		if err != nil {
			return err
		}
		auditErr = result.RunAudit(ctx, target)
	}
	return errors.Join(auditErr, c.Flags.printResult(result), result.Check())
}

func readBenchResults(paths []string) ([]*bench.Result, error) {
	results, err := readJSONFiles[bench.Result](paths)
	for i, result := range results {
		if len(result.Expected.RunIDs) == 0 {
			return nil, fmt.Errorf("%s is not the output of bench --json: expected.run_ids is missing", paths[i])
		}
	}
	return results, err
}
