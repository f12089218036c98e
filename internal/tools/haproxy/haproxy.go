// Package haproxy writes an HAProxy configuration that sends each request to the leader of its group.
package haproxy

import (
	"cmp"
	_ "embed"
	"fmt"
	"hash/crc32"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"text/template"
	"unicode"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

//go:embed haproxy.cfg.tmpl
var templateText string

// minRequestLimit keeps a limit that suits a few HTTP/2 connections from limiting their requests.
const minRequestLimit = 4000

// maxIdleUnsharedCount bounds a server's idle HTTP/1.1 connections. HAProxy does not close them when another server needs a descriptor.
const maxIdleUnsharedCount = 32

// noTakeoverArgument keeps a thread from taking another's idle connection. An HTTP/2 connection can be idle during its TLS
// handshake, which HAProxy does not resume after a takeover. Every later request would join it, and wait for the connect timeout.
const noTakeoverArgument = " pool-low-conn 1000000"

// Options configures the side of the proxy that clients connect to.
type Options struct {
	BindAddress string
	// CertificateFile holds a certificate chain and its key. Without it, the proxy serves plain HTTP.
	CertificateFile string
	// AllowPlainHTTP permits that on an address other than loopback.
	AllowPlainHTTP     bool
	MaxConnectionCount int
	// IsSingleHop saves a third of the proxy's CPU time. It is off because the requests in flight to a node that dies then
	// fail; turn it on if every client retries (journal/decisions/api/haproxy.md).
	IsSingleHop bool
	// Resolver finds the addresses that the proxy uses if it starts during a DNS outage. If it is nil, no name resolves.
	Resolver Resolver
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

// node has the arguments of a server line that set its connections.
type node struct {
	Name, SharedServer, UnsharedServer string
	IsSpare                            bool
}

// group has a slot range that includes getSlotOffset.
type group struct {
	Name                string
	FirstSlot, LastSlot int
	Backends            []backend
}

// backend serves a group while its leader is among LocalMembers, which share a zone.
type backend struct {
	Name string
	// RemoteMembers alternates between the other zones.
	LocalMembers, RemoteMembers []node
}

func listBackends(clusterConfig *config.Config, g layout.Group, nodes []node) (backends []backend) {
	membersByZone := map[string][]node{}
	for _, member := range g.Members {
		zone := clusterConfig.Nodes[member].Zone
		membersByZone[zone] = append(membersByZone[zone], nodes[member])
	}
	zones := slices.Sorted(maps.Keys(membersByZone))
	for _, zone := range zones {
		b := backend{Name: g.Name + ":" + zone, LocalMembers: membersByZone[zone]}
		for rank := range g.Members {
			for _, otherZone := range zones {
				if members := membersByZone[otherZone]; otherZone != zone && rank < len(members) {
					b.RemoteMembers = append(b.RemoteMembers, members[rank])
				}
			}
		}
		backends = append(backends, b)
	}
	return backends
}

// replicaSet has the name of the first group that has these members.
type replicaSet struct {
	Name          string
	Members       []node
	MinorityCount int
}

func listReplicaSets(groups []*layout.Group, nodes []node) (sets []replicaSet) {
	isListed := map[string]bool{}
	for _, g := range groups {
		members := slices.Sorted(slices.Values(g.Members[:]))
		if key := fmt.Sprint(members); !isListed[key] {
			isListed[key] = true
			set := replicaSet{Name: g.Name, MinorityCount: len(members) / 2}
			for _, member := range members {
				set.Members = append(set.Members, nodes[member])
			}
			sets = append(sets, set)
		}
	}
	return sets
}

func getSlotOffset(kind layout.Kind) int { return int(kind) * layout.SlotCount }

// getRouterAddress returns the second hop's address: the port of bindAddress, on a loopback address that depends on it.
// Two processes must share it during a reload, which rules out an abstract socket.
func getRouterAddress(bindAddress string) string {
	_, port, _ := net.SplitHostPort(bindAddress)
	hash := crc32.ChecksumIEEE([]byte(bindAddress))
	return fmt.Sprintf("127.%d.%d.%d:%s", 128+hash>>16%127, byte(hash>>8), byte(hash), port)
}

// quoteArgument keeps HAProxy from splitting text or expanding variables in it.
func quoteArgument(text string) (string, error) {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return "", fmt.Errorf("%q contains a control character", text)
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'", nil
}

func describeNode(clusterConfig *config.Config, member config.Node, addressMethods string) (node, error) {
	server := member.APIAddress + " init-addr " + addressMethods
	// With only alpn, each request that arrives during a handshake would open a connection of its own.
	shared, unshared := " proto h2", fmt.Sprint(" pool-max-conn ", maxIdleUnsharedCount)
	trust, err := clusterConfig.LoadAPITrust(member)
	if trust == nil || err != nil {
		return node{member.Name, server + shared, server + unshared, clusterConfig.IsSpare(member)}, err
	}
	authorityFile, err := quoteArgument(cmp.Or(trust.AuthorityFile, "@system-ca"))
	hostName, nameErr := quoteArgument(trust.HostName)
	server += fmt.Sprintf(" ssl verify required ca-file %s verifyhost %s", authorityFile, hostName)
	return node{member.Name, server + shared + " alpn h2" + noTakeoverArgument, server + unshared, clusterConfig.IsSpare(member)}, cmp.Or(err, nameErr)
}

// Generate returns the configuration for a cluster. It refers to files in clusterConfig.Directory, and holds no secret.
func Generate(clusterConfig *config.Config, options Options) (string, error) {
	if err := options.validate(); err != nil {
		return "", err
	}
	var nodes []node
	nodesByID := make([]node, len(clusterConfig.Nodes))
	members := clusterConfig.ListActiveNodes()
	addressMethods := listAddressMethods(options.Resolver, members)
	for i, member := range members {
		described, err := describeNode(clusterConfig, member, addressMethods[i])
		if err != nil {
			return "", err
		}
		nodes, nodesByID[member.ID] = append(nodes, described), described
	}
	var groups []group
	for _, g := range clusterConfig.Layout.ListActiveGroups() {
		offset := getSlotOffset(g.Kind)
		firstSlot, lastSlot := offset+int(g.FirstSlot), offset+int(g.EndSlot)-1
		groups = append(groups, group{Name: g.Name, FirstSlot: firstSlot, LastSlot: lastSlot, Backends: listBackends(clusterConfig, *g, nodesByID)})
	}
	parsed := template.Must(template.New("haproxy.cfg").Option("missingkey=error").Funcs(template.FuncMap{"quote": quoteArgument}).Parse(templateText))
	maxRequestCount := max(options.MaxConnectionCount, minRequestLimit)
	var output strings.Builder
	err := parsed.Execute(&output, map[string]any{
		"ClusterID": clusterConfig.ClusterID, "Nodes": nodes, "Groups": groups, "ErrorStatusCodes": []int{502, 503, 504},
		"ReplicaSets": listReplicaSets(clusterConfig.Layout.ListActiveGroups(), nodesByID),
		"BindAddress": options.BindAddress, "CertificateFile": options.CertificateFile,
		"MaxConnectionCount": options.MaxConnectionCount, "TotalConnectionCount": options.MaxConnectionCount + maxRequestCount,
		"MaxRequestCount": maxRequestCount, "MaxIdleCount": maxRequestCount / 4, "CrowdedCount": options.MaxConnectionCount * 3 / 4,
		"MaxKeepAliveCount": options.MaxConnectionCount - options.MaxConnectionCount/20, "MaxWaitingCount": options.MaxConnectionCount / 8,
		"IsSingleHop": options.IsSingleHop, "RouterAddress": getRouterAddress(options.BindAddress),
		"SlotCount": layout.SlotCount, "InventoryOffset": getSlotOffset(layout.Inventory), "PaymentOffset": getSlotOffset(layout.Payment),
	})
	return output.String(), err
}
