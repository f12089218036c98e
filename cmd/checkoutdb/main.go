// Command checkoutdb runs and operates a checkoutdb cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"

	"heathmoor.example/checkoutdb/internal/base/sighup"
)

// version is set by the release script.
var version string

// commandLine lists the commands. A command's Run method may take a context.Context, which ends on SIGINT or SIGTERM.
type commandLine struct {
	Version kong.VersionFlag `help:"Print the version and exit."`

	Init      initCommand      `cmd:"" group:"Run a cluster" help:"Check a topology file and write a new cluster's configuration, certificates and tokens."`
	Dev       devCommand       `cmd:"" group:"Run a cluster" help:"Run a whole cluster on this machine, one process per node."`
	Node      nodeCommand      `cmd:"" group:"Run a cluster" help:"Run one node."`
	Bootstrap bootstrapCommand `cmd:"" group:"Run a cluster" help:"Create the groups of a new cluster on its running, empty nodes."`

	Status          statusCommand          `cmd:"" group:"Operate" help:"Show nodes, groups, leaders, lag and in-doubt transactions."`
	HAProxy         haproxyCommand         `cmd:"" name:"haproxy" group:"Operate" help:"Print an HAProxy configuration that routes to the leaders and retries safely."`
	Settings        settingsCommand        `cmd:"" group:"Operate" help:"Show or change the cluster's settings."`
	AddNodes        addNodesCommand        `cmd:"" group:"Operate" help:"Register spares or gateways in a running cluster, and write their certificates."`
	RemoveNodes     removeNodesCommand     `cmd:"" group:"Operate" help:"Retire spares or gateways for good."`
	FinalizeUpgrade finalizeUpgradeCommand `cmd:"" group:"Operate" help:"Activate the new cluster version after a rolling upgrade."`
	ExportNode      exportNodeCommand      `cmd:"" group:"Operate" help:"Write the configuration that one node needs, with no other node's key."`
	ReplaceNode     replaceNodeCommand     `cmd:"" group:"Operate" help:"Move a node to a machine with a new address."`
	TrustBundle     trustBundleCommand     `cmd:"" group:"Operate" help:"Remove retired machines from api-bundle.pem, which storefronts trust."`
	Reload          reloadNodeCommand      `cmd:"" group:"Operate" help:"Reload the configuration of a node on this machine, and report the result."`
	RotateToken     rotateTokenCommand     `cmd:"" group:"Operate" help:"Replace a bearer token without an outage."`
	RecoverQuorum   recoverQuorumCommand   `cmd:"" group:"Operate" help:"Give up the disks of lost members, for which their groups wait. This can lose data."`

	Resize       resizeCommand       `cmd:"" group:"Back up and resize" help:"Grow onto spares, or shrink, while the cluster serves."`
	Backup       backupCommand       `cmd:"" group:"Back up and resize" help:"Copy one consistent point of both databases into a directory, while the cluster serves."`
	Restore      restoreCommand      `cmd:"" group:"Back up and resize" help:"Load a backup into a new cluster of any size."`
	ListBackups  listBackupsCommand  `cmd:"" group:"Back up and resize" help:"List the points in a backup's directory."`
	PruneBackups pruneBackupsCommand `cmd:"" group:"Back up and resize" help:"Remove points from a backup's directory, with the files that only they use."`
	Dump         dumpCommand         `cmd:"" group:"Back up and resize" help:"Export the groups of a stopped node for salvage, without changing its disk."`
	Salvage      salvageCommand      `cmd:"" group:"Back up and resize" help:"Merge dumps and backups into one consistent backup, and list each correction."`
	StopWrites   stopWritesCommand   `cmd:"" group:"Back up and resize" help:"Refuse new writes, also after restarts, and wait until no transaction is in doubt."`
	ResumeWrites resumeWritesCommand `cmd:"" group:"Back up and resize" help:"Accept writes again after stop-writes."`

	Fault    faultCommand    `cmd:"" group:"Test" help:"Inject a fault into a dev cluster."`
	Scenario scenarioCommand `cmd:"" group:"Test" help:"Run failure scenarios under load on local clusters, and compare the figures with the requirements."`
	Check    checkCommand    `cmd:"" group:"Test" help:"Record a mixed workload, also during faults, and check it against the guarantees."`

	Import     importCommand     `cmd:"" group:"Work with data" help:"Load SKUs or accounts from a CSV file."`
	Explain    explainCommand    `cmd:"" group:"Work with data" help:"Show the outcome of a customer's idempotency key and its rows in both databases."`
	Audit      auditCommand      `cmd:"" group:"Work with data" help:"Reconcile orders, charges, stock and balances."`
	AuditMerge auditMergeCommand `cmd:"" group:"Work with data" help:"Combine the results of audit --shard from several machines."`

	Bench       benchCommand       `cmd:"" group:"Measure" help:"Send load, check every answer, and report throughput and latency."`
	BenchMerge  benchMergeCommand  `cmd:"" group:"Measure" help:"Combine the results of bench --shard from several machines, and audit."`
	Trace       traceCommand       `cmd:"" group:"Measure" help:"Record the steps of sampled checkouts in every node."`
	TraceReport traceReportCommand `cmd:"" group:"Measure" help:"Show where the time of a trace's checkouts goes."`
}

func getVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

func newParser(ctx context.Context) (*kong.Kong, error) {
	return kong.New(&commandLine{},
		kong.Name("checkoutdb"),
		kong.Description("A replicated store that commits each checkout to an order database and a payment database exactly once.\n\n"+
			"Try it with: checkoutdb dev --demo"),
		kong.Vars{"version": "checkoutdb " + getVersion()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.PostBuild(refuseURLsAsPaths),
	)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	parser, err := newParser(ctx)
	if err != nil {
		panic(err) // Only an invalid tag of commandLine causes it.
	}
	command, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	if command.Command() != "node" {
		sighup.RestoreDefault()
	}
	command.FatalIfErrorf(command.Run())
}
