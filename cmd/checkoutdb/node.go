package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/base/logqueue"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/node"
)

const logFlushTimeout = 2 * time.Second

type nodeCommand struct {
	configFlag
	Name                 string        `required:"" help:"This node's name in cluster.toml."`
	Data                 string        `required:"" placeholder:"DIR" help:"Data directory. It is created if it is missing."`
	RunDir               string        `env:"RUNTIME_DIRECTORY" placeholder:"DIR" help:"Memory-backed directory that a reboot clears. Default: the node's directory in /dev/shm."`
	PeerListenAddress    string        `placeholder:"[HOST]:PORT" help:"Bind this address instead of peer_address, as behind NAT or a port mapping."`
	APIListenAddress     string        `name:"api-listen-address" placeholder:"[HOST]:PORT" help:"Bind this address instead of api_address."`
	LogLevel             slog.Level    `default:"info" help:"Minimum level of log records: debug, info, warn or error."`
	LogFormat            string        `default:"text" enum:"text,json" help:"Format of log records: text or json."`
	ZoneRTT              time.Duration `name:"zone-rtt" default:"0ms" help:"For tests: delay messages to other zones by half this time."`
	EnableFaultInjection bool          `help:"For tests: accept faults from holders of the admin token."`
}

func (*nodeCommand) Help() string {
	return "The same command serves the first start, a restart, and a restart with an empty or old data directory. " +
		"The nodes of a new cluster answer 503 until bootstrap or restore. " +
		"SIGHUP reloads tokens, certificates and addresses. SIGTERM transfers leadership and stops the node."
}

func (c *nodeCommand) Validate() error { return validateZoneRoundTrip(c.ZoneRTT) }

func (c *nodeCommand) Run(ctx context.Context) error {
	// Package sighup has ignored it so far, without the runtime knowing. node.Run installs the handler.
	signal.Ignore(syscall.SIGHUP)
	// Otherwise the runtime ends the process at its first log record after the reader of standard error has exited.
	signal.Ignore(syscall.SIGPIPE)
	handlerOptions := &slog.HandlerOptions{Level: c.LogLevel}
	// The node logs from the Loop that runs Raft, which must not wait for the journal or for a file.
	output := logqueue.NewWriter(os.Stderr, func(count int64) {
		slog.Error("log records were dropped while standard error was blocked", "count", count)
	})
	flushLog := func() { output.Flush(logFlushTimeout) }
	defer flushLog()
	var handler slog.Handler = slog.NewTextHandler(output, handlerOptions)
	if c.LogFormat == "json" {
		handler = slog.NewJSONHandler(output, handlerOptions)
	}
	logger := slog.New(handler)
	slog.SetDefault(logger)
	err := node.Run(ctx, node.Options{
		ConfigDirectory:      c.Config,
		Name:                 c.Name,
		DataDirectory:        c.Data,
		RunDirectory:         c.RunDir,
		Listen:               node.ListenAddresses{Peer: c.PeerListenAddress, API: c.APIListenAddress},
		ZoneRoundTrip:        c.ZoneRTT,
		EnableFaultInjection: c.EnableFaultInjection,
		Version:              getVersion(),
		Logger:               logger,
		FlushLog:             flushLog,
	})
	if errors.Is(err, node.ErrRetired) {
		return retiredError{err}
	}
	return err
}

// retiredError implements kong.ExitCoder.
type retiredError struct{ error }

func (retiredError) ExitCode() int { return control.RetiredExitCode }
