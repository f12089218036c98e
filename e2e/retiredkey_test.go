package e2e

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// The control presents another cluster's key.
func TestStorefrontAcceptsRetiredKeyAsExpected(t *testing.T) {
	runWithControl(t, func(t *testing.T, isControl bool) {
		requireNoError := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		topology, err := devcluster.BuildTopology(clustertest.Options{BasePort: clustertest.ReservePorts(t, 20)})
		requireNoError(err)
		cluster, err := config.Create(t.TempDir(), topology)
		requireNoError(err)
		keyOwner := cluster
		if isControl {
			keyOwner, err = config.Create(t.TempDir(), topology)
			requireNoError(err)
		}
		pair, _, err := keyOwner.LoadPeerCredentials(keyOwner.Nodes[0])
		requireNoError(err)
		_, err = cluster.ReplaceNode(cluster.Nodes[0].Name, "", "")
		requireNoError(err)
		authority, err := os.ReadFile(filepath.Join(cluster.Directory, "ca.pem"))
		requireNoError(err)
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(authority)
		_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: "127.0.0.1"})
		if !isControl {
			knownissue.ExpectFailure(t, knownissue.Deterministic, err == nil, "a client that trusts ca.pem accepts the retired key")
		} else if !errors.As(err, new(x509.UnknownAuthorityError)) {
			t.Errorf("got the error %v, expected an unknown authority", err)
		}
	})
}
