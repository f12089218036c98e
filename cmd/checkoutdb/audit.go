package main

import (
	"context"
	"errors"
	"fmt"

	"heathmoor.example/checkoutdb/internal/tools/audit"
	"heathmoor.example/checkoutdb/internal/tools/backup"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

var errMismatches = errors.New("the audit found mismatches")

type auditCommand struct {
	Flags apiClientFlags `embed:""`
	Shard bench.Shard    `placeholder:"I/N" help:"Scan part I of N, counted from 0, of an idle cluster, and print JSON for audit-merge."`
}

func (*auditCommand) Help() string {
	return "Checks that every order has exactly its charge and the reverse, that nothing is negative, and that stock and " +
		"balances equal what was supplied minus the unrefunded orders. It only reads, and can run under load."
}

func (c *auditCommand) Run(ctx context.Context) error {
	runAudit := func() error {
		err := c.runAudit(ctx)
		if c.Flags.excludeRefusingNodes(ctx, err) {
			err = c.runAudit(ctx)
		}
		return err
	}
	if c.Shard.Count > 0 { // The shards of one audit must have the same groups.
		return runAudit()
	}
	return audit.RestartAtCutovers(runAudit)
}

func (c *auditCommand) runAudit(ctx context.Context) error {
	store, err := c.Flags.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	if c.Shard.Count > 0 {
		cluster, err := backup.OpenCluster(c.Flags.Config)
		if err != nil {
			return err
		}
		cluster.SelectTargets(c.Flags.isTarget)
		report, err := audit.RunShard(ctx, store, cluster.CountCommits, c.Shard.Index, c.Shard.Count)
		if err != nil {
			return fmt.Errorf("the audit did not finish: %w", err)
		}
		if err := printJSON(report); err != nil || report.IsClean() {
			return err
		}
		return errMismatches
	}
	report, err := audit.Run(ctx, store, audit.Options{})
	if err != nil {
		return fmt.Errorf("the audit did not finish: %w", err)
	}
	if err := c.Flags.printResult(report); err != nil || report.IsClean() {
		return err
	}
	return errMismatches
}

type auditMergeCommand struct {
	Acknowledged []string `type:"existingfile" placeholder:"FILE" help:"The output of bench --json for every run and shard since init. The orders must be exactly those acknowledged."`
	Files        []string `arg:"" type:"existingfile" help:"The output of audit --shard I/N, for every I."`
}

func (c *auditMergeCommand) Run() error {
	shards, err := readJSONFiles[audit.ShardReport](c.Files)
	if err != nil {
		return err
	}
	runs, err := readJSONFiles[bench.Result](c.Acknowledged)
	if err != nil {
		return err
	}
	report, err := audit.MergeShards(shards)
	if err != nil {
		return err
	}
	if len(runs) > 0 {
		expected := bench.Expectation{SoldOut: map[int]int64{}}
		for _, run := range runs {
			expected.Merge(&run.Expected)
		}
		expected.CompareAllOrders(report)
	}
	if _, err := fmt.Print(report.FormatText()); err != nil || report.IsClean() {
		return err
	}
	return errMismatches
}
