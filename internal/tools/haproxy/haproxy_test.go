package haproxy

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOptionsGiveValidConfigurationOrClearError(t *testing.T) {
	program, directory := clustertest.FindTool(t, "haproxy"), t.TempDir()
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: 7100, OrderNodeCount: 15, PaymentNodeCount: 15, GatewayNodeCount: 1})
	requireNoError(t, err)
	clusterConfig, err := config.Create(directory, topology)
	requireNoError(t, err)
	var keyPair []byte
	for _, name := range []string{"node.pem", "node.key"} {
		content, err := os.ReadFile(filepath.Join(directory, "nodes", "gateway-1", name))
		requireNoError(t, err)
		keyPair = append(keyPair, content...)
	}
	certificateFile := filepath.Join(directory, `shop's "$HOME" #1.pem`)
	requireNoError(t, os.WriteFile(certificateFile, keyPair, 0o600))

	for options, expectedError := range map[Options]string{
		{BindAddress: "[::1]:7000", IsSingleHop: true}:           "",
		{BindAddress: ":7000", CertificateFile: certificateFile}: "",
		{BindAddress: ":7000", AllowPlainHTTP: true}:             "",
		{BindAddress: ":7000"}:                                   "unencrypted",
		{BindAddress: "7000"}:                                    "expected HOST:PORT",
		{BindAddress: ":7000", CertificateFile: "a\nb"}:          "control character",
	} {
		options.MaxConnectionCount = 100
		text, err := Generate(clusterConfig, options)
		if expectedError != "" {
			if err == nil || !strings.Contains(err.Error(), expectedError) {
				t.Errorf("%+v gave the error %v, expected %q", options, err, expectedError)
			}
			continue
		}
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(directory, "haproxy.cfg"), []byte(text), 0o600))
		// HAProxy 3.3 refuses two sections of one name, even of different kinds.
		isDefined := map[string]bool{}
		for _, match := range regexp.MustCompile(`(?m)^(?:defaults|frontend|backend) (\S+)`).FindAllStringSubmatch(text, -1) {
			if isDefined[match[1]] {
				t.Errorf("%+v: two sections have the name %s", options, match[1])
			}
			isDefined[match[1]] = true
		}
		// With -c it opens no socket, and with -dW a warning is an error.
		if _, err := clustertest.RunProgram(t.Context(), directory, program, "-c", "-dW", "-f", "haproxy.cfg"); err != nil {
			t.Errorf("%+v: %v", options, err)
		}
	}
}
