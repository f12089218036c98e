package main

import (
	"context"
	"fmt"
	"os"

	"heathmoor.example/checkoutdb/internal/tools/dump"
	"heathmoor.example/checkoutdb/internal/tools/salvage"
)

type dumpCommand struct {
	Data     string `required:"" type:"existingdir" placeholder:"DIR" help:"Data directory of a stopped node. It is only read."`
	Out      string `required:"" placeholder:"DUMP" help:"New directory for the dump."`
	Config   string `placeholder:"DIR" help:"Configuration directory of the node's cluster. Only a disk that this release has never started on needs it."`
	Name     string `placeholder:"NAME" help:"Name of the node, if the disk's identity.json is unreadable."`
	Topology string `type:"existingfile" placeholder:"FILE" help:"The file topology of another node's data directory, if the cluster was resized and this disk's is unreadable."`
	JSON     bool   `name:"json" help:"Print the result as JSON."`
}

func (*dumpCommand) Help() string {
	return "The dump has each group's store and all entries of its log. A damaged disk gives what is intact, and the output says what is not."
}

func (c *dumpCommand) Run(ctx context.Context) error {
	report, err := dump.Run(ctx, dump.Options{DataDirectory: c.Data, OutputDirectory: c.Out, ConfigDirectory: c.Config, NodeName: c.Name, TopologyPath: c.Topology})
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(report)
	}
	_, err = fmt.Print(report.FormatText())
	return err
}

type salvageCommand struct {
	From    []string `required:"" sep:"none" placeholder:"DUMP_OR_BACKUP" help:"A dump or a backup; BACKUP@POINT names one point. Repeat the flag, or list more after it."`
	More    []string `arg:"" optional:"" name:"dump-or-backup" placeholder:"DUMP_OR_BACKUP" help:"More values of --from."`
	Out     string   `required:"" placeholder:"BACKUP" help:"New directory for the backup and its list of corrections."`
	Missing []string `placeholder:"NAME" help:"Members whose disks are gone. Writes that only they had are lost."`
	Prefer  []string `sep:"none" placeholder:"DUMP_OR_BACKUP" help:"A source whose history wins where a group has two. Repeat the flag for several."`
	JSON    bool     `name:"json" help:"Print the report as JSON."`

	AcceptUnverifiedTransfers bool `help:"Continue although the sources do not prove each deposit, withdrawal and adjustment of an earlier release."`
}

func (*salvageCommand) Help() string {
	return "Give the dump of every disk that remains, and the latest backup. Charges, balances and stock are derived from the orders, " +
		"and each correction is listed. Restore the result into a new cluster."
}

func (c *salvageCommand) Run(ctx context.Context) error {
	report, err := salvage.Run(ctx, salvage.Options{
		Sources: append(c.From, c.More...), OutputDirectory: c.Out, MissingNodes: c.Missing, PreferredSources: c.Prefer,
		AcceptsUnverifiedTransfers: c.AcceptUnverifiedTransfers,
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return report.WriteJSON(os.Stdout)
	}
	return report.WriteText(os.Stdout)
}
