// Package haproxy writes an HAProxy configuration that sends each request to the leader of its group.
package haproxy

import (
	"cmp"
	_ "embed"
	"fmt"
	"net"
	"strconv"
	"strings"
	"text/template"
	"unicode"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

//go:embed haproxy.cfg.tmpl
var templateText string

// Options configures the side of the proxy that clients connect to.
type Options struct {
	BindAddress string
	// CertificateFile holds a certificate chain and its key. Without it, the proxy serves plain HTTP.
	CertificateFile string
	// AllowPlainHTTP permits that on an address other than loopback.
	AllowPlainHTTP     bool
	MaxConnectionCount int
	// IsSingleHop saves a third of the proxy's CPU time. It is off because the requests in flight to a node that dies then
	// fail; turn it on if every client retries (journal/haproxy.md).
	IsSingleHop bool
}

func (o Options) validate() error {
	host, port, err := net.SplitHostPort(o.BindAddress)
	portNumber, portErr := strconv.ParseUint(port, 10, 16)
	isLoopback := host == "localhost" || net.ParseIP(host).IsLoopback()
	switch {
	case err != nil || portErr != nil || portNumber == 0:
		return fmt.Errorf("--bind is %q, expected HOST:PORT or :PORT", o.BindAddress)
	case o.CertificateFile == "" && !isLoopback && !o.AllowPlainHTTP:
		return fmt.Errorf("--bind %q is not a loopback address, so tokens would cross the network unencrypted; pass --certificate or --plain-http", o.BindAddress)
	case o.MaxConnectionCount < 1:
		return fmt.Errorf("--max-connections is %d, expected at least 1", o.MaxConnectionCount)
	}
	return nil
}

// node has the arguments of a server line that set its connections and those of its health checks.
type node struct{ Name, Server, Check string }

// group has a slot range that includes getSlotOffset.
type group struct {
	Name                string
	FirstSlot, LastSlot int
	Members             []node
}

func getSlotOffset(kind layout.Kind) int { return int(kind) * layout.SlotCount }

// quoteArgument keeps HAProxy from splitting text or expanding variables in it.
func quoteArgument(text string) (string, error) {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return "", fmt.Errorf("%q contains a control character", text)
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'", nil
}

func describeNode(clusterConfig *config.Config, member config.Node) (node, error) {
	// With init-addr, a name that does not resolve does not keep HAProxy from starting.
	server := member.APIAddress + " init-addr libc,none"
	trust := clusterConfig.GetAPITrust(member)
	if trust == nil {
		return node{member.Name, server + " proto h2", "check check-proto h1"}, nil
	}
	authorityFile, err := quoteArgument(cmp.Or(trust.AuthorityFile, "@system-ca"))
	server += fmt.Sprintf(" ssl verify required ca-file %s verifyhost %s alpn h2", authorityFile, trust.HostName)
	return node{member.Name, server, "check check-alpn http/1.1"}, err
}

// Generate returns the configuration for a cluster. It refers to files in clusterConfig.Directory, and holds no secret.
func Generate(clusterConfig *config.Config, options Options) (string, error) {
	if err := options.validate(); err != nil {
		return "", err
	}
	var nodes []node
	for _, member := range clusterConfig.Nodes {
		described, err := describeNode(clusterConfig, member)
		if err != nil {
			return "", err
		}
		nodes = append(nodes, described)
	}
	var groups []group
	for _, g := range clusterConfig.Layout.Groups {
		offset := getSlotOffset(g.Kind)
		described := group{Name: g.Name, FirstSlot: offset + int(g.FirstSlot), LastSlot: offset + int(g.EndSlot) - 1}
		for _, member := range g.Members {
			described.Members = append(described.Members, nodes[member])
		}
		groups = append(groups, described)
	}
	parsed := template.Must(template.New("haproxy.cfg").Option("missingkey=error").Funcs(template.FuncMap{"quote": quoteArgument}).Parse(templateText))
	var output strings.Builder
	err := parsed.Execute(&output, map[string]any{
		"ClusterID": clusterConfig.ClusterID, "Nodes": nodes, "Groups": groups, "ErrorStatusCodes": []int{502, 503, 504},
		"BindAddress": options.BindAddress, "CertificateFile": options.CertificateFile,
		"MaxConnectionCount": options.MaxConnectionCount, "TotalConnectionCount": 2 * options.MaxConnectionCount,
		"IsSingleHop": options.IsSingleHop, "RouterAddress": "abns@checkoutdb-router-" + options.BindAddress,
		"SlotCount": layout.SlotCount, "InventoryOffset": getSlotOffset(layout.Inventory), "PaymentOffset": getSlotOffset(layout.Payment),
	})
	return output.String(), err
}
