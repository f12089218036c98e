package config

import (
	"os"
	"path/filepath"
)

// APITrust says how a client that takes one authority file verifies a node's API certificate.
type APITrust struct {
	// AuthorityFile is empty if the system's roots apply.
	AuthorityFile string
	// HostName is a name in the certificate.
	HostName string
}

// GetAPITrust returns nil if the node's API is plain HTTP.
func (c *Config) GetAPITrust(node Node) *APITrust {
	if !c.usesAPITLS(node) {
		return nil
	}
	if c.findAPICertificateDirectory(node) == "" {
		return &APITrust{AuthorityFile: filepath.Join(c.Directory, authorityFile), HostName: node.Name}
	}
	trust := &APITrust{HostName: getHost(node.APIAddress)}
	path := filepath.Join(c.Directory, apiAuthorityFile)
	if _, err := os.Stat(path); err == nil {
		trust.AuthorityFile = path
	}
	return trust
}
