package main

import (
	"context"
	"fmt"
	"strings"

	"heathmoor.example/checkoutdb/internal/tools/backup"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

type maintenanceFlags struct {
	configFlag
	JSON bool `name:"json" help:"Print the result as JSON."`
}

type backupCommand struct {
	maintenanceFlags
	Out string `required:"" placeholder:"BACKUP" help:"Directory of the backup. Each run adds a point, and copies only what its earlier points lack."`
}

func (*backupCommand) Help() string {
	return "The point has every write that was acknowledged before it began. No run changes or removes an earlier point; " +
		"prune-backups does. A backup contains customers' data but no keys or tokens."
}

func (c *backupCommand) Run(ctx context.Context) error {
	return c.runCopy(func(cluster *backup.Cluster, progress *backup.Progress) (*backup.Summary, error) {
		return cluster.Backup(ctx, c.Out, progress)
	})
}

type backupDirectoryFlag struct {
	From string `required:"" type:"existingdir" placeholder:"BACKUP" help:"Directory of the backup."`
}

type listBackupsCommand struct {
	backupDirectoryFlag
	JSON bool `name:"json" help:"Print the result as JSON."`
}

func (c *listBackupsCommand) Run() error {
	listing, err := backup.ListPoints(c.From)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(listing)
	}
	_, err = fmt.Print(listing.FormatText())
	return err
}

type pruneBackupsCommand struct {
	backupDirectoryFlag
	IDs  []string `arg:"" name:"point" help:"The points to remove, as list-backups names them."`
	JSON bool     `name:"json" help:"Print the result as JSON."`
}

func (c *pruneBackupsCommand) Run() error {
	freedBytes, err := backupfile.Prune(c.From, c.IDs)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"removed_points": c.IDs, "freed_bytes": freedBytes})
	}
	_, err = fmt.Printf("Removed %s, which freed %.1f MB.\n", strings.Join(c.IDs, ", "), float64(freedBytes)/1e6)
	return err
}

type restoreCommand struct {
	maintenanceFlags
	backupDirectoryFlag
	confirmDisksFlag
	Point       string `placeholder:"ID" help:"The point to restore, as list-backups names it. Default: the one that has the writes of all others."`
	Independent bool   `xor:"source" help:"Restore although the backup's cluster still runs with the same storefront token. No client may reach both."`
	Retire      string `xor:"source" placeholder:"OLD_DIR" help:"Configuration directory of the backup's cluster, if that still runs. It must have had no write since the backup, and ends for good before the new one serves."`
}

func (*restoreCommand) Help() string {
	return "Start the new cluster's nodes, and run this command in place of bootstrap; a bootstrapped cluster must be empty. " +
		"It serves nothing until the restore ends. After an interruption, run the same command again.\n\n" +
		"To move a running cluster, run stop-writes and backup there, and then restore with --retire. " +
		"Without that or --independent, the command refuses while the backup's cluster runs with the same storefront token."
}

func (c *restoreCommand) Run(ctx context.Context) error {
	options := backup.RestoreOptions{Path: c.From, PointID: c.Point, IsIndependent: c.Independent, ConfirmedDisks: c.ConfirmDisks, OnWait: printWaitCause}
	if c.Retire != "" {
		var err error
		if options.Predecessor, err = backup.OpenCluster(c.Retire); err != nil {
			return fmt.Errorf("--retire: %w", err)
		}
	}
	return c.runCopy(func(cluster *backup.Cluster, progress *backup.Progress) (*backup.Summary, error) {
		return cluster.Restore(ctx, options, progress)
	})
}

type stopWritesCommand struct{ maintenanceFlags }

func (c *stopWritesCommand) Run(ctx context.Context) error {
	return c.runSwitch(ctx, (*backup.Cluster).StopWrites, "stopped")
}

type resumeWritesCommand struct{ maintenanceFlags }

func (c *resumeWritesCommand) Run(ctx context.Context) error {
	return c.runSwitch(ctx, (*backup.Cluster).ResumeWrites, "resumed")
}

func (f *maintenanceFlags) runSwitch(ctx context.Context, run func(*backup.Cluster, context.Context) error, result string) error {
	cluster, err := backup.OpenCluster(f.Config)
	if err != nil {
		return err
	}
	if err := run(cluster, ctx); err != nil {
		return err
	}
	if f.JSON {
		return printJSON(map[string]string{"writes": result})
	}
	_, err = fmt.Printf("Writes are %s in all groups.\n", result)
	return err
}

func (f *maintenanceFlags) runCopy(run func(*backup.Cluster, *backup.Progress) (*backup.Summary, error)) error {
	cluster, err := backup.OpenCluster(f.Config)
	if err != nil {
		return err
	}
	printAssumption(cluster.DescribeAssumption())
	var progress backup.Progress
	stopProgressBar := startProgressBar(func() (float64, string) {
		itemCount, fraction := progress.Get()
		return fraction, fmt.Sprint(itemCount, " rows")
	})
	summary, err := run(cluster, &progress)
	stopProgressBar()
	if err != nil {
		return err
	}
	if f.JSON {
		return printJSON(summary)
	}
	_, err = fmt.Print(summary.FormatText())
	return err
}
