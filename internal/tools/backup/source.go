package backup

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/concurrent"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// A restore beside the running source of its backup gives two clusters. If they share a storefront token, one client can
// commit a key in both. So a point has its nodes' addresses, and a restore sends each a health check, which needs neither TLS nor a token.

// probeTimeout is the delay of a check if the source's machines are gone.
const probeTimeout = 2 * time.Second

var probeTransport = &http.Transport{DisableKeepAlives: true}

// hashStorefrontTokens returns nothing for a directory without them.
func (c *Cluster) hashStorefrontTokens(clusterID string) (hashes []string) {
	tokens, _ := c.config.LoadTokens() // Another role's error leaves these usable.
	for _, token := range tokens.Storefront {
		hashes = append(hashes, config.HashClusterToken(clusterID, token))
	}
	return hashes
}

func (b *backupRun) recordSource() {
	if b.config.GetTopology().ClusterVersion < version.Second {
		return
	}
	b.manifest.StorefrontHashes = b.hashStorefrontTokens(b.manifest.ClusterID)
	for _, node := range b.config.Nodes {
		if !node.IsRetired {
			b.manifest.APIAddresses = append(b.manifest.APIAddresses, node.APIAddress)
		}
	}
}

// listSourceAddresses covers all points, because the restored one may be from before a change of machines or tokens.
func (r *restoreRun) listSourceAddresses() (addresses []string, sharesToken bool, err error) {
	points, err := r.directory.ListPoints()
	ownHashes := r.hashStorefrontTokens(r.manifest.ClusterID)
	for _, point := range points {
		if m := point.Manifest; point.Err == nil && m.ClusterID == r.manifest.ClusterID {
			addresses = append(addresses, m.APIAddresses...)
			sharesToken = sharesToken || slices.ContainsFunc(m.StorefrontHashes, func(hash string) bool { return slices.Contains(ownHashes, hash) })
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), sharesToken, err
}

// checkSourceStopped counts a node that answers 503 as running, because its cluster can recover.
func (r *restoreRun) checkSourceStopped(ctx context.Context) error {
	if len(r.sourceAddresses) == 0 {
		return nil
	}
	clusterID := r.manifest.ClusterID
	return concurrent.RunForEach(ctx, slices.Values(r.sourceAddresses), len(r.sourceAddresses), func(ctx context.Context, address string) error {
		// Only a node of that cluster refuses another one's ID.
		if probeHealth(ctx, address, clusterID, "") != http.StatusOK || probeHealth(ctx, address, r.config.ClusterID, "") != http.StatusMisdirectedRequest {
			return ctx.Err()
		}
		// No point has the hash of a token from a later rotation.
		isAccepted := func(hash string) bool {
			return probeHealth(ctx, address, clusterID, "storefront_hash="+hash) == http.StatusOK
		}
		if !r.sharesTokenWithPoint && !slices.ContainsFunc(r.hashStorefrontTokens(clusterID), isAccepted) {
			return ctx.Err()
		}
		return fmt.Errorf("the backup's cluster %s still runs at %s with this one's storefront token, so a client could use both. Stop all its nodes "+
			"for good, or move it with --retire. For a copy that none of its clients will reach, pass --independent", clusterID, address)
	})
}

// probeHealth returns the status code, or 0 without a response.
func probeHealth(ctx context.Context, address, clusterID, query string) (statusCode int) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request := &http.Request{Method: http.MethodHead, URL: &url.URL{Scheme: "http", Host: address, Path: "/healthz", RawQuery: query}, Header: http.Header{"Checkoutdb-Cluster": {clusterID}}}
	response, err := probeTransport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return 0
	}
	_ = response.Body.Close() // It is empty.
	return response.StatusCode
}
