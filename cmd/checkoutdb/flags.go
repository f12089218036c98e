package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// configFlag is embedded in every command that reads a configuration directory.
type configFlag struct {
	Config string `required:"" placeholder:"DIR" help:"Configuration directory: the output of init or export-node, or config/ in the directory of dev."`
}

func validateZoneRoundTrip(roundTrip time.Duration) error {
	if roundTrip < 0 {
		return fmt.Errorf("--zone-rtt is %s; it must not be negative", roundTrip)
	}
	return nil
}

// apiClientFlags are the flags of the commands that use the client package.
type apiClientFlags struct {
	Config  string   `required:"" type:"existingdir" placeholder:"DIR" help:"Configuration directory."`
	Targets []string `placeholder:"NAME" help:"Send requests only to these nodes, roles or zones. Default: all nodes."`
	JSON    bool     `name:"json" help:"Print the result as JSON."`
}

func matchesTarget(node config.Node, target string) bool {
	return target == node.Name || target == node.Role || target == node.Zone
}

func (f *apiClientFlags) isTarget(node config.Node) bool {
	return slices.ContainsFunc(f.Targets, func(target string) bool { return matchesTarget(node, target) })
}

func (f *apiClientFlags) loadClientConfig() (client.Config, error) {
	access, err := operator.LoadAdminAccess(f.Config)
	if err != nil {
		return client.Config{}, err
	}
	clusterConfig, nodes := access.Config, access.Config.ListActiveNodes()
	for _, target := range f.Targets {
		if !slices.ContainsFunc(nodes, func(node config.Node) bool { return matchesTarget(node, target) }) {
			return client.Config{}, fmt.Errorf("--targets: %q is not a node, role or zone of this cluster", target)
		}
	}
	clientConfig := client.Config{Token: access.Token, TLS: access.TLS, ClusterID: clusterConfig.ClusterID, DisableRouting: len(f.Targets) > 0}
	for _, node := range nodes {
		if len(f.Targets) == 0 && !clusterConfig.IsSpare(node) || f.isTarget(node) {
			clientConfig.Endpoints = append(clientConfig.Endpoints, clusterConfig.GetAPIURL(node))
		}
	}
	return clientConfig, nil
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
