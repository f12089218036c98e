package api

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
)

// role is the access that a token gives, or that an endpoint needs.
type role uint8

const (
	anonymous role = iota
	storefront
	admin
	metricsReader
	eventsReader
	topologyReader
)

func (r role) includes(required role) bool { return r == required || r == admin }

func convertTokens(tokens []string) [][]byte {
	var converted [][]byte
	for _, token := range tokens {
		if token != "" {
			converted = append(converted, []byte(token))
		}
	}
	return converted
}

// selectValidTokens makes loaded accept the tokens of its files that the cluster has not revoked.
func (s *Server) selectValidTokens(loaded *settings) {
	tokens, outdatedRoles := loaded.tokens.OmitRevoked(slices.Concat(s.revokedTokens, loaded.tokens.RevokedHashes, loaded.config.GetTopology().RevokedTokens))
	loaded.validTokens = tokens
	loaded.adminTokens, loaded.storefrontTokens, loaded.metricsTokens = convertTokens(tokens.Admin), convertTokens(tokens.Storefront), convertTokens(tokens.Metrics)
	loaded.eventsTokens, loaded.topologyTokens = convertTokens(tokens.Events), convertTokens(config.DeriveTopologyTokens(tokens.Admin))
	if len(outdatedRoles) == 0 {
		s.problems.Clear(control.OutdatedTokenProblem, "")
		return
	}
	detail := "the node refuses the revoked " + strings.Join(outdatedRoles, ", ") + " token of its configuration directory; distribute the configuration"
	s.problems.Set(control.Problem{Kind: control.OutdatedTokenProblem, Detail: detail})
}

// authenticate returns the role of an Authorization header.
func (s *settings) authenticate(header []byte) role {
	const scheme = "Bearer "
	if len(header) < len(scheme) || string(header[:len(scheme)]) != scheme && !bytes.EqualFold(header[:len(scheme)], []byte(scheme)) {
		return anonymous
	}
	token := bytes.TrimLeft(header[len(scheme):], " ")
	switch {
	case containsToken(s.storefrontTokens, token):
		return storefront
	case containsToken(s.adminTokens, token):
		return admin
	case containsToken(s.metricsTokens, token):
		return metricsReader
	case containsToken(s.eventsTokens, token):
		return eventsReader
	case containsToken(s.topologyTokens, token):
		return topologyReader
	}
	return anonymous
}

// hasStorefrontHash reports whether hash is the config.HashClusterToken of a valid storefront token.
func (s *settings) hasStorefrontHash(hash string) bool {
	var hashes [][]byte
	for _, token := range s.validTokens.Storefront {
		hashes = append(hashes, []byte(config.HashClusterToken(s.config.ClusterID, token)))
	}
	return containsToken(hashes, []byte(hash))
}

// containsToken takes a time that depends on the tokens' lengths, and not on their content.
func containsToken(tokens [][]byte, candidate []byte) bool {
	matchCount := 0
	for _, token := range tokens {
		matchCount += compareTokens(token, candidate)
	}
	return matchCount > 0
}

// compareTokens is subtle.ConstantTimeCompare with one step per eight bytes.
func compareTokens(a, b []byte) int {
	if len(a) != len(b) {
		return 0
	}
	var difference uint64
	for ; len(a) >= 8 && len(b) >= 8; a, b = a[8:], b[8:] {
		difference |= binary.LittleEndian.Uint64(a) ^ binary.LittleEndian.Uint64(b)
	}
	return subtle.ConstantTimeEq(int32(difference)|int32(difference>>32), 0) & subtle.ConstantTimeCompare(a, b)
}
