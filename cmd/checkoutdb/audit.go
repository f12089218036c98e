package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/audit"
	"heathmoor.example/checkoutdb/internal/bench"
	"heathmoor.example/checkoutdb/internal/cluster"
)

// apiClientFlags are the flags of the commands that use the client package.
type apiClientFlags struct {
	Config  string   `required:"" type:"existingdir" placeholder:"DIR" help:"Configuration directory."`
	Targets []string `placeholder:"NAME" help:"Send requests only to these nodes, roles or zones. Default: all nodes."`
	JSON    bool     `name:"json" help:"Print the result as JSON."`
}

func (f *apiClientFlags) loadClientConfig() (client.Config, error) {
	config, err := cluster.Load(f.Config)
	if err != nil {
		return client.Config{}, err
	}
	tokens, err := config.LoadTokens()
	if err != nil {
		return client.Config{}, err
	}
	isSelected := func(node cluster.Node, target string) bool {
		return target == node.Name || target == node.Role || target == node.Zone
	}
	for _, target := range f.Targets {
		if !slices.ContainsFunc(config.Nodes, func(node cluster.Node) bool { return isSelected(node, target) }) {
			return client.Config{}, fmt.Errorf("--targets: %q is not a node, role or zone of this cluster", target)
		}
	}
	clientConfig := client.Config{Token: tokens.Admin[0]}
	for _, node := range config.Nodes {
		if len(f.Targets) == 0 || slices.ContainsFunc(f.Targets, func(target string) bool { return isSelected(node, target) }) {
			clientConfig.Endpoints = append(clientConfig.Endpoints, config.GetAPIURL(node))
		}
	}
	clientConfig.TLS, err = config.LoadAPIClientTLS()
	return clientConfig, err
}

func (f *apiClientFlags) newClient() (*client.Client, error) {
	config, err := f.loadClientConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

func (f *apiClientFlags) printResult(result interface{ FormatText() string }) error {
	if f.JSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	_, err := fmt.Print(result.FormatText())
	return err
}

type auditCommand struct {
	Flags apiClientFlags `embed:""`
	Shard bench.Shard    `placeholder:"I/N" help:"Scan part I of N, counted from 0, of an idle cluster, and print JSON for audit-merge."`
}

func (*auditCommand) Help() string {
	return "Checks that every order has exactly its charge and the reverse, that nothing is negative, and that stock and " +
		"balances equal what was supplied minus the unrefunded orders. It only reads, and can run under load."
}

func (c *auditCommand) Run(ctx context.Context) error {
	store, err := c.Flags.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	if c.Shard.Count > 0 {
		report, err := audit.RunShard(ctx, store, c.Shard.Index, c.Shard.Count)
		if err != nil {
			return fmt.Errorf("the audit did not finish: %w", err)
		}
		return printJSON(report)
	}
	report, err := audit.Run(ctx, store, audit.Options{})
	if err != nil {
		return fmt.Errorf("the audit did not finish: %w", err)
	}
	if err := c.Flags.printResult(report); err != nil || report.IsClean() {
		return err
	}
	return errors.New("the audit found mismatches")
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
	return errors.New("the audit found mismatches")
}

func readJSONFiles[T any](paths []string) ([]*T, error) {
	values := make([]*T, len(paths))
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		values[i] = new(T)
		if err := json.Unmarshal(data, values[i]); err != nil {
			return nil, fmt.Errorf("decode %s: %w", path, err)
		}
	}
	return values, nil
}
