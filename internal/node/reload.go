package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/api"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	reloadRetryInterval = time.Second

	apiReloadProblem  control.ProblemKind = "api_reload_failed"
	peerReloadProblem control.ProblemKind = "peer_reload_failed"
)

// reloadRequests carries the channels that wait for the result of a reload.
type reloadRequests chan chan<- error

// request waits for a reloader to run, and returns its result.
func (r reloadRequests) request(ctx context.Context) error {
	result := make(chan error, 1)
	select {
	case r <- result:
		return <-result
	case <-ctx.Done():
		return errors.New("the node is stopping")
	}
}

// reloader reloads one part of the configuration after each SIGHUP or request, including one that arrives before run.
type reloader struct {
	problemKind control.ProblemKind
	hangups     chan os.Signal
	requests    reloadRequests
}

func newReloader(problemKind control.ProblemKind, requests reloadRequests) *reloader {
	r := &reloader{problemKind, make(chan os.Signal, 1), requests}
	signal.Notify(r.hangups, syscall.SIGHUP)
	return r
}

func (r *reloader) close() { signal.Stop(r.hangups) }

// run returns when ctx ends. While reload fails, it is retried and is a problem of n.
func (r *reloader) run(ctx context.Context, n *node, reload func() error) {
	var retry <-chan time.Time
	logger := n.Logger.With("part", strings.TrimSuffix(string(r.problemKind), "_reload_failed"))
	for {
		isRetry, result := false, make(chan<- error, 1)
		select {
		case <-ctx.Done():
			return
		case <-r.hangups:
		case result = <-r.requests:
		case <-retry:
			isRetry = true
		}
		err := reload()
		result <- err
		if err == nil {
			retry = nil
			n.problems.Clear(r.problemKind, "")
			logger.Info("configuration reloaded")
			continue
		}
		retry = time.After(reloadRetryInterval)
		n.problems.Set(control.Problem{Kind: r.problemKind, Detail: fmt.Sprintf("%v; the node keeps the previous value, and retries until the cause is corrected", err)})
		if !isRetry {
			logger.Error("the configuration was not reloaded completely", "error", err)
		}
	}
}

// loadClusterFile refuses a change of the placement.
func (n *node) loadClusterFile() (*config.Config, error) {
	clusterConfig, err := config.Load(n.ConfigDirectory)
	if err != nil {
		return nil, err
	}
	if differences := clusterConfig.ComputeFingerprint().ListDifferences(n.config.ComputeFingerprint()); len(differences) > 0 {
		return nil, fmt.Errorf("%s differs in %s from the running node's", config.FileName, strings.Join(differences, ", "))
	}
	previous, _ := n.getConfig().ApplyTopology(nil)
	keptNodes := clusterConfig.Nodes[:min(len(clusterConfig.Nodes), len(previous.Nodes))]
	if !slices.EqualFunc(keptNodes, previous.Nodes, func(a, b config.Node) bool { return a.Name == b.Name }) {
		return nil, fmt.Errorf("%s differs in its gateway nodes or spares from the running node's; nodes can only be added, by add-nodes", config.FileName)
	}
	return clusterConfig.OmitUncertifiedGenerations(), nil
}

// newAPIReload returns a function that reloads the tokens and the certificate of server even if the cluster file is invalid.
func (n *node) newAPIReload(server *api.Server) func() error {
	return func() error {
		loaded, err := n.loadClusterFile()
		return errors.Join(err, n.updateView(loaded, nil, server.Reload))
	}
}

// reloadPeers adopts new machines, generations and peer addresses, and spreads revocations.
func (n *node) reloadPeers() error {
	n.publishRevokedTokens()
	loaded, err := n.loadClusterFile()
	if err == nil {
		err = n.updateView(loaded, nil, n.updatePeers)
	}
	if err != nil {
		return err
	}
	n.router.post(message.GetGroupPort(n.layout.Metadata.ID), metadata.FileReloaded{Configured: loaded.GetTopology()})
	return n.raiseGenerations()
}
