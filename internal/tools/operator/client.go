// Package operator calls the administrative endpoints of individual nodes and merges their status documents.
package operator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

const (
	requestTimeout = 10 * time.Second
	maxErrorBytes  = 4096
)

// Client sends requests with the admin token to the nodes of one cluster.
type Client struct {
	Config *config.Config
	// adminTokens has two tokens during a rotation. A request tries the second after a refusal of the first.
	adminTokens []string
	// revokedTokens is config.Tokens.RevokedHashes.
	revokedTokens []string
	httpClient    *http.Client
	retirements   *retirementStore
	// discoveryError says why the last FollowTopology got no topology.
	discoveryError error
}

// ResponseError is a response with a status code other than 2xx.
type ResponseError struct {
	StatusCode int
	Detail     string `json:"detail"`
}

func (e *ResponseError) Error() string {
	return fmt.Sprintf("status %d %s: %q", e.StatusCode, http.StatusText(e.StatusCode), e.Detail)
}

func isUnauthorized(err error) bool {
	response, isResponse := errors.AsType[*ResponseError](err)
	return isResponse && response.StatusCode == http.StatusUnauthorized
}

// AdminAccess is what a command needs to call a cluster's admin endpoints.
type AdminAccess struct {
	Config *config.Config
	// Token is the one that the nodes accept, which during a rotation may be the previous one.
	Token string
	// TLS refuses the keys of retired machines.
	TLS *tls.Config
	// client is nil unless LoadAdminAccess has set it.
	client *Client
}

// LoadAdminAccess reads a configuration directory, and asks the cluster for its machines; see FollowTopology.
func LoadAdminAccess(configDirectory string) (*AdminAccess, error) {
	clusterConfig, err := config.Load(configDirectory)
	if err != nil {
		return nil, err
	}
	tokens, err := clusterConfig.LoadTokens()
	if err != nil {
		return nil, err
	}
	slices.Reverse(tokens.Admin) // Every node has the previous token, but the new one only after its distribution.
	retirements := &retirementStore{config: clusterConfig}
	if retirements.keys, err = clusterConfig.LoadRetiredKeys(); err != nil {
		return nil, err
	}
	access := &AdminAccess{client: &Client{Config: clusterConfig, adminTokens: tokens.Admin, revokedTokens: tokens.RevokedHashes, retirements: retirements}}
	if access.TLS, err = clusterConfig.LoadAPIClientTLSForRetiredKeys(retirements.getKeys); err != nil {
		return nil, err
	}
	// Without keep-alive, no request fails on an idle connection to a node that has restarted since.
	if access.client, err = access.NewClient(&http.Transport{DisableKeepAlives: true}, requestTimeout).FollowTopology(context.Background()); err != nil {
		return nil, err
	}
	access.Config, access.Token = access.client.Config, access.client.adminTokens[0]
	return access, nil
}

// NewClient reads a configuration directory.
func NewClient(configDirectory string) (*Client, error) {
	access, err := LoadAdminAccess(configDirectory)
	if err != nil {
		return nil, err
	}
	return access.client, nil
}

// NewClient sets the TLS configuration of transport. timeout limits each request.
func (a *AdminAccess) NewClient(transport *http.Transport, timeout time.Duration) *Client {
	transport.TLSClientConfig = a.TLS
	client := *cmp.Or(a.client, &Client{Config: a.Config, adminTokens: []string{a.Token}, retirements: new(retirementStore)})
	client.httpClient = &http.Client{Transport: transport, Timeout: timeout}
	return &client
}

// IsRetired also uses what earlier commands have learned, which c.Config lacks while the cluster is down.
func (c *Client) IsRetired(node config.Node) bool {
	return node.IsRetired || c.retirements.getKeys().HasRetiredMachine(node.Name)
}

// Call sends body as JSON to one node and decodes the response into result. Either may be nil.
func (c *Client) Call(ctx context.Context, node config.Node, method, path string, body, result any) error {
	if err := c.exchangeJSON(ctx, node, method, path, body, result); err != nil {
		return fmt.Errorf("%s %s at node %s: %w", method, path, node.Name, err)
	}
	return nil
}

func (c *Client) exchangeJSON(ctx context.Context, node config.Node, method, path string, body, result any) error {
	var content bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&content).Encode(body); err != nil {
			return err
		}
	}
	responseBody, err := c.SendRequest(ctx, node, method, path, "application/json", content.Bytes())
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(responseBody, result)
}

// SendRequest returns the body of one node's response, or a *ResponseError if its status code is not 2xx.
func (c *Client) SendRequest(ctx context.Context, node config.Node, method, path, contentType string, body []byte) (response []byte, err error) {
	for _, token := range c.adminTokens {
		if response, err = c.sendWithToken(ctx, node, method, path, contentType, body, token); !isUnauthorized(err) {
			break
		}
	}
	return response, err
}

func (c *Client) sendWithToken(ctx context.Context, node config.Node, method, path, contentType string, body []byte, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.Config.GetAPIURL(node)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Checkoutdb-Cluster", c.Config.ClusterID)
	if len(body) > 0 {
		request.Header.Set("Content-Type", contentType)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // The *url.Error only repeats the method and path.
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		responseErr := &ResponseError{StatusCode: response.StatusCode}
		// A proxy's error body may not be JSON; the status code is enough then.
		_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(responseErr)
		return nil, responseErr
	}
	return io.ReadAll(response.Body)
}

// CheckReady returns nil if the node can serve checkouts.
func (c *Client) CheckReady(ctx context.Context, node config.Node) error {
	return c.Call(ctx, node, http.MethodGet, "/readyz", nil, nil)
}
