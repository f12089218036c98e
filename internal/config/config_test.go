package config

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v; expected it to contain %q", err, expectedText)
	}
}

func createTestConfig(t *testing.T) *Config {
	t.Helper()
	config, err := Create(t.TempDir(), buildTestTopology(5, 5, 1))
	requireNoError(t, err)
	return config
}

func listFileModes(t *testing.T, directory string) map[string]fs.FileMode {
	t.Helper()
	modes := map[string]fs.FileMode{}
	requireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			modes[path] = info.Mode()
		}
		return err
	}))
	return modes
}

func TestLoadReturnsCreatedConfig(t *testing.T) {
	created := createTestConfig(t)
	loaded, err := Load(created.Directory)
	requireNoError(t, err)
	if !reflect.DeepEqual(loaded, created) {
		t.Errorf("loaded %+v; expected %+v", loaded, created)
	}
	for path, mode := range listFileModes(t, created.Directory) {
		if extension := filepath.Ext(path); (extension == ".key" || extension == ".token") && mode != secretFileMode {
			t.Errorf("%s has mode %s", path, mode)
		}
	}
	_, err = Create(created.Directory, buildTestTopology(5, 5, 1))
	expectError(t, err, "refusing to overwrite")
}

func TestCreateOverwritesNoFile(t *testing.T) {
	created, err := Create(t.TempDir(), buildTestTopology(5, 5, 1))
	if err != nil {
		t.Fatal(err)
	}
	requireNoError(t, created.SaveRetiredKeys(RetiredKeys{}))
	for name := range listFileModes(t, created.Directory) {
		directory := t.TempDir()
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("earlier content"), 0o600)); err != nil {
			t.Fatal(err)
		}
		_, err := Create(directory, buildTestTopology(5, 5, 1))
		expectError(t, err, "refusing to overwrite")
		if files := listFileModes(t, directory); len(files) != 1 {
			t.Errorf("beside %s, Create wrote %v", name, files)
		}
	}
}

func TestCreateRefusesInvalidTopology(t *testing.T) {
	for expectedText, change := range map[string]func(*Topology){
		`duplicate name "order-1"`:               func(c *Topology) { c.Nodes[1].Name = "order-1" },
		`name "../x"`:                            func(c *Topology) { c.Nodes[1].Name = "../x" },
		`role "cache"`:                           func(c *Topology) { c.Nodes[0].Role = "cache" },
		`zone ""`:                                func(c *Topology) { c.Nodes[0].Zone = "" },
		`zone "a" has 3 of the 5 order nodes`:    func(c *Topology) { c.Nodes[2].Zone = "a" },
		`0 nodes have role "payment"`:            func(c *Topology) { c.Nodes = c.Nodes[:5] },
		`4 nodes have role "payment"`:            func(c *Topology) { c.Nodes = c.Nodes[:9] },
		`api_address "order-1.example"`:          func(c *Topology) { c.Nodes[0].APIAddress = "order-1.example" },
		`peer_address "0.0.0.0:7100"`:            func(c *Topology) { c.Nodes[0].PeerAddress = "0.0.0.0:7100" },
		"also the api_address of node order-1":   func(c *Topology) { c.Nodes[1].PeerAddress = c.Nodes[0].APIAddress },
		"inventory_groups is -1; with 1 replica": func(c *Topology) { c.InventoryGroups = -1 },
	} {
		topology, directory := buildTestTopology(5, 5, 1), t.TempDir()
		change(&topology)
		_, err := Create(directory, topology)
		expectError(t, err, expectedText)
		if files := listFileModes(t, directory); len(files) > 0 {
			t.Errorf("%s: Create wrote %v", expectedText, files)
		}
	}
}

func TestLoadTopology(t *testing.T) {
	path := filepath.Join(t.TempDir(), "topology.toml")
	requireNoError(t, os.WriteFile(path, []byte("\ufeffapi_tls = false\r\norder_groups = 3\r\n"), publicFileMode))
	topology, err := LoadTopology(path)
	requireNoError(t, err)
	if topology.OrderGroups != 3 || *topology.APITLS {
		t.Errorf("topology is %+v", topology)
	}
	requireNoError(t, os.WriteFile(path, []byte("[[nodes]]\nregion = 'a'"), publicFileMode))
	_, err = LoadTopology(path)
	expectError(t, err, `unknown key "nodes.region"`)
}

func TestLoadRefusesInvalidClusterFile(t *testing.T) {
	config := createTestConfig(t)
	path := filepath.Join(config.Directory, FileName)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	for expectedText, replacement := range map[string][2]string{
		"format_version is 2":   {"format_version = 1", "format_version = 2\nfuture = 1"},
		`unknown key "future"`:  {"format_version = 1", "format_version = 1\nfuture = 1"},
		"first_slot is 1":       {"first_slot = 0", "first_slot = 1"},
		"end at slot 16000":     {"end_slot = 16384", "end_slot = 16000"},
		`kind "ledger"`:         {`kind = "order"`, `kind = "ledger"`},
		`member "payment-1"`:    {`["order-1"`, `["payment-1"`},
		"members has 6 names":   {`["order-1"`, `["order-1", "order-1"`},
		`are in zone "a"`:       {`zone = "c"`, `zone = "a"`},
		"must be a 64-bit hexa": {`hash_seed = "`, `hash_seed = "x`},
	} {
		requireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), replacement[0], replacement[1], 1)), publicFileMode))
		_, err := Load(config.Directory)
		expectError(t, err, expectedText)
	}
}

func TestAPIUsesTLSExceptOnLoopback(t *testing.T) {
	config := &Config{}
	for address, expectedScheme := range map[string]string{"127.0.0.2:1": "http", "[::1]:1": "http", "localhost:1": "http", "a.example:1": "https"} {
		if url := config.GetAPIURL(Node{APIAddress: address}); url != expectedScheme+"://"+address {
			t.Errorf("URL is %s; expected scheme %s", url, expectedScheme)
		}
	}
	config.isAPITLSDisabled = true
	if tlsConfig, err := config.LoadAPIServerTLS(Node{APIAddress: "a.example:1"}); tlsConfig != nil || err != nil {
		t.Errorf("with api_tls = false, LoadAPIServerTLS returns %v, %v", tlsConfig, err)
	}
}

func TestReplacementRaisesGenerationAndInvalidatesOldCertificate(t *testing.T) {
	config, oldDirectory := createTestConfig(t), t.TempDir()
	for range 2 {
		requireNoError(t, config.ExportNode("order-2", oldDirectory))
		previous := config.Nodes[1].Generation
		_, err := config.ReplaceNode("order-2", "", "")
		requireNoError(t, err)
		config, err = Load(config.Directory)
		requireNoError(t, err)
		if config.Nodes[1].Generation <= previous || config.Nodes[0].Generation != 0 {
			t.Fatalf("the nodes are %+v; expected only the generation of order-2 to rise, from %d", config.Nodes[:2], previous)
		}
		requireNoError(t, config.writeClusterFile(oldDirectory))
		old, err := Load(oldDirectory)
		requireNoError(t, err)
		_, _, err = old.LoadPeerCredentials(old.Nodes[1])
		expectError(t, err, "a replaced machine must not run the node again")
	}
}

func TestRenewedCertificateKeepsGeneration(t *testing.T) {
	config, err := createTestConfig(t).ReplaceNode("order-2", "", "")
	requireNoError(t, err)
	issuer, err := loadAuthority(config.Directory)
	requireNoError(t, err)
	requireNoError(t, issuer.issueNodeCertificate(config.Directory, config.Nodes[1]))
	_, _, err = config.LoadPeerCredentials(config.Nodes[1])
	requireNoError(t, err)
}

func TestExportOfReplacedNodeHasOnlyItsOwnKey(t *testing.T) {
	config, directory := createTestConfig(t), t.TempDir()
	_, err := config.ReplaceNode("order-2", config.Nodes[0].PeerAddress, "")
	expectError(t, err, "is also the peer_address of node order-1")
	config, err = config.ReplaceNode("order-2", "new.example:7100", "api.example:7200")
	requireNoError(t, err)
	requireNoError(t, config.ExportNode("order-2", directory))
	expectedModes := map[string]fs.FileMode{"cluster.toml": 0o644, "ca.pem": 0o644, "admin.token": 0o600, "storefront.token": 0o600, "metrics.token": 0o600, "events.token": 0o600,
		"nodes/order-2/node.pem": 0o644, "nodes/order-2/node.key": 0o600}
	if modes := listFileModes(t, directory); !reflect.DeepEqual(modes, expectedModes) {
		t.Errorf("exported %v; expected %v", modes, expectedModes)
	}
	exported, err := Load(directory)
	requireNoError(t, err)
	certificate, pool, err := exported.LoadPeerCredentials(exported.Nodes[1])
	requireNoError(t, err)
	for _, name := range []string{"order-2", "new.example", "api.example"} {
		_, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: pool, DNSName: name})
		requireNoError(t, err)
	}
	expectError(t, config.ExportNode("order-3", directory), "contains the key of node order-2")
	expectError(t, config.ExportNode("order-2", config.Directory), "contains ca.key")
	expectError(t, createTestConfig(t).ExportNode("order-2", directory), "belongs to cluster")
}

func TestTokenRotationReachesExports(t *testing.T) {
	config, exported := createTestConfig(t), &Config{Directory: t.TempDir()}
	exportTokens := func() []string {
		requireNoError(t, config.ExportNode("order-1", exported.Directory))
		tokens, err := exported.LoadTokens()
		requireNoError(t, err)
		return tokens.Storefront
	}
	before := exportTokens()
	expectError(t, config.FinishTokenRotation(StorefrontToken), "no rotation")
	requireNoError(t, config.StartTokenRotation(StorefrontToken))
	expectError(t, config.StartTokenRotation(StorefrontToken), "in progress")
	during := exportTokens()
	requireNoError(t, config.FinishTokenRotation(StorefrontToken))
	after := exportTokens()
	if !slices.Equal(during, slices.Concat(after, before)) || slices.Equal(before, after) {
		t.Errorf("tokens before, during and after the rotation: %v, %v, %v", before, during, after)
	}
	requireNoError(t, os.WriteFile(config.getTokenPath(AdminToken), nil, secretFileMode))
	_, err := config.LoadTokens()
	expectError(t, err, "admin.token must contain one token")
}

func TestMetricsTokenIsOptionalAndCreatedByRotation(t *testing.T) {
	config := createTestConfig(t)
	requireNoError(t, os.Remove(config.getTokenPath(MetricsToken)))
	requireNoError(t, config.ExportNode("order-1", t.TempDir()))
	for expectedCount := range 2 {
		tokens, err := config.LoadTokens()
		if err != nil || len(tokens.Metrics) != expectedCount {
			t.Fatalf("got %d metrics tokens and the error %v, expected %d", len(tokens.Metrics), err, expectedCount)
		}
		requireNoError(t, config.StartTokenRotation(MetricsToken))
	}
}
