// Package operator calls the administrative endpoints of individual nodes and merges their status documents.
package operator

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

const (
	requestTimeout = 10 * time.Second
	maxErrorBytes  = 4096
)

// Client sends requests with the admin token to the nodes of one cluster.
type Client struct {
	Config     *config.Config
	adminToken string
	httpClient *http.Client
}

// ResponseError is a response with a status code other than 2xx.
type ResponseError struct {
	StatusCode int
	Detail     string `json:"detail"`
}

func (e *ResponseError) Error() string {
	return fmt.Sprintf("status %d %s: %q", e.StatusCode, http.StatusText(e.StatusCode), e.Detail)
}

// AdminAccess is what a command needs to call a cluster's admin endpoints.
type AdminAccess struct {
	Config *config.Config
	Token  string
	TLS    *tls.Config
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
	tlsConfig, err := clusterConfig.LoadAPIClientTLS()
	if err != nil {
		return nil, err
	}
	access := &AdminAccess{Config: clusterConfig, Token: tokens.Admin[0], TLS: tlsConfig}
	followed, err := access.NewClient(&http.Transport{DisableKeepAlives: true}, requestTimeout).FollowTopology(context.Background())
	if err != nil || followed.Config == clusterConfig {
		return access, err
	}
	access.Config = followed.Config
	access.TLS, err = access.Config.LoadAPIClientTLS() // It refuses the keys of retired machines.
	return access, err
}

// NewClient reads a configuration directory.
func NewClient(configDirectory string) (*Client, error) {
	access, err := LoadAdminAccess(configDirectory)
	if err != nil {
		return nil, err
	}
	// Without keep-alive, no request fails on an idle connection to a node that has restarted since.
	return access.NewClient(&http.Transport{DisableKeepAlives: true}, requestTimeout), nil
}

// NewClient sets the TLS configuration of transport. timeout limits each request.
func (a *AdminAccess) NewClient(transport *http.Transport, timeout time.Duration) *Client {
	transport.TLSClientConfig = a.TLS
	return &Client{Config: a.Config, adminToken: a.Token, httpClient: &http.Client{Transport: transport, Timeout: timeout}}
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
func (c *Client) SendRequest(ctx context.Context, node config.Node, method, path, contentType string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.Config.GetAPIURL(node)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.adminToken)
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
