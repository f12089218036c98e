package main

import (
	"fmt"
	"net"
	"path/filepath"

	"heathmoor.example/checkoutdb/internal/tools/haproxy"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

type haproxyCommand struct {
	configFlag
	Bind           string `default:"127.0.0.1:7000" placeholder:"HOST:PORT" help:"The address that storefronts connect to. Default: ${default}."`
	Certificate    string `type:"path" placeholder:"FILE" help:"PEM file with the certificate chain and key that the proxy serves."`
	PlainHTTP      bool   `name:"plain-http" help:"Serve plain HTTP although --bind is not a loopback address."`
	MaxConnections int    `default:"4000" help:"The most client connections. HAProxy needs two file descriptors for each, and as many again, at least 8,000, for requests."`
	SingleHop      bool   `help:"Use a third less CPU time, but leave it to clients to retry the requests in flight to a node that dies."`
}

func (*haproxyCommand) Help() string {
	return "Example: checkoutdb haproxy --config DIR > haproxy.cfg && haproxy -f haproxy.cfg"
}

func (c *haproxyCommand) Run() error {
	directory, err := filepath.Abs(c.Config)
	if err != nil {
		return err
	}
	access, err := operator.LoadAdminAccess(directory)
	if err != nil {
		return err
	}
	text, err := haproxy.Generate(access.Config, haproxy.Options{
		BindAddress: c.Bind, CertificateFile: c.Certificate, AllowPlainHTTP: c.PlainHTTP, MaxConnectionCount: c.MaxConnections, IsSingleHop: c.SingleHop,
		Resolver: net.DefaultResolver,
	})
	if err != nil {
		return err
	}
	_, err = fmt.Print(text)
	return err
}
