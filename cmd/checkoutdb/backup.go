package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/tools/backup"
)

type maintenanceFlags struct {
	configFlag
	JSON bool `name:"json" help:"Print the result as JSON."`
}

type backupCommand struct {
	maintenanceFlags
	Out string `required:"" placeholder:"BACKUP" help:"Directory of the backup. If it has an earlier one, only what is new is copied."`
}

func (*backupCommand) Help() string {
	return "The backup has every write that was acknowledged before it began. An interrupted run leaves the directory's " +
		"previous backup whole. It contains customers' data but no keys or tokens."
}

func (c *backupCommand) Run(ctx context.Context) error {
	return c.runCopy(ctx, (*backup.Cluster).Backup, c.Out)
}

type restoreCommand struct {
	maintenanceFlags
	From string `required:"" type:"existingdir" placeholder:"BACKUP" help:"Directory of the backup."`
}

func (*restoreCommand) Help() string {
	return "The cluster must be running and empty. It serves nothing until the restore ends. " +
		"After an interruption, run the command again with the same backup."
}

func (c *restoreCommand) Run(ctx context.Context) error {
	return c.runCopy(ctx, (*backup.Cluster).Restore, c.From)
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

type copyFunc func(*backup.Cluster, context.Context, string, *backup.Progress) (*backup.Summary, error)

func (f *maintenanceFlags) runCopy(ctx context.Context, run copyFunc, directory string) error {
	cluster, err := backup.OpenCluster(f.Config)
	if err != nil {
		return err
	}
	var progress backup.Progress
	var printer sync.WaitGroup
	done := make(chan struct{})
	printer.Go(func() { printProgress(&progress, done) })
	summary, err := run(cluster, ctx, directory, &progress)
	close(done)
	printer.Wait()
	if err != nil {
		return err
	}
	if f.JSON {
		return printJSON(summary)
	}
	_, err = fmt.Print(summary.FormatText())
	return err
}

// printProgress redraws a bar on a terminal, and prints a line every few seconds elsewhere.
func printProgress(progress *backup.Progress, done <-chan struct{}) {
	const barWidth, clearLine = 30, "\r\x1b[K"
	interval, prefix, suffix := 5*time.Second, "", "\n"
	if info, err := os.Stderr.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		interval, prefix, suffix = 200*time.Millisecond, clearLine, ""
		defer fmt.Fprint(os.Stderr, clearLine)
	}
	for {
		select {
		case <-done:
			return
		case <-time.After(interval):
			itemCount, fraction := progress.Get()
			bar := strings.Repeat("#", int(fraction*barWidth))
			fmt.Fprintf(os.Stderr, "%s[%-*s] %3.0f%%, %d rows%s", prefix, barWidth, bar, 100*fraction, itemCount, suffix)
		}
	}
}
