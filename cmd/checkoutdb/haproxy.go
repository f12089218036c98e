package main

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/tools/haproxy"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

type haproxyCommand struct {
	configFlag
	Bind           string        `default:"127.0.0.1:7000" placeholder:"HOST:PORT" help:"The address that storefronts connect to. Default: ${default}."`
	Certificate    string        `type:"path" placeholder:"FILE" help:"PEM file with the certificate chain and key that the proxy serves."`
	PlainHTTP      bool          `name:"plain-http" help:"Serve plain HTTP although --bind is not a loopback address."`
	MaxConnections int           `default:"4000" help:"The most client connections. HAProxy needs two file descriptors for each, and as many again, at least 8,000, for requests."`
	SingleHop      bool          `help:"Use a third less CPU time, but leave it to clients to retry the requests in flight to a node that dies."`
	Timeout        time.Duration `default:"30s" help:"Fail if the metadata group has not answered after this time."`
}

func (*haproxyCommand) Help() string {
	return "Example: checkoutdb haproxy --config DIR > haproxy.cfg && haproxy -f haproxy.cfg"
}

func (c *haproxyCommand) Run(ctx context.Context) error {
	view, err := c.readConfig(ctx)
	if err != nil {
		return err
	}
	text, err := haproxy.Generate(view, haproxy.Options{
		BindAddress: c.Bind, CertificateFile: c.Certificate, AllowPlainHTTP: c.PlainHTTP, MaxConnectionCount: c.MaxConnections, IsSingleHop: c.SingleHop,
		Resolver: net.DefaultResolver,
	})
	if err != nil {
		return err
	}
	_, err = fmt.Print(text)
	return err
}

// readConfig fails without the current topology, because the file would trust the keys of retired machines.
func (c *haproxyCommand) readConfig(ctx context.Context) (*config.Config, error) {
	directory, err := filepath.Abs(c.Config)
	if err != nil {
		return nil, err
	}
	client, err := operator.NewClient(directory)
	if err != nil {
		return nil, err
	}
	if client.IsBeforeBootstrap() {
		printAssumption("The cluster has not been bootstrapped. Assuming the machines of " + config.FileName + ".")
		return client.Config, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("the file needs the current topology, which is unknown after %s", c.Timeout))
	defer cancel()
	return client.ReadCurrentConfig(ctx)
}
