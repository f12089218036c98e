// Package statuspage has the status page's static assets and the collector of the data that it shows.
package statuspage

import (
	"embed"
	"path"
)

// ContentSecurityPolicy keeps the admin token, which the user types into the page, from any other script or host.
const ContentSecurityPolicy = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed assets
var assets embed.FS

var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8",
}

// ReadAsset returns a static file. The empty name is the page itself.
func ReadAsset(name string) (content []byte, contentType string, err error) {
	if name == "" {
		name = "index.html"
	}
	content, err = assets.ReadFile("assets/" + name)
	return content, contentTypes[path.Ext(name)], err
}
