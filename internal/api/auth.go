package api

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/config"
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

func (s *settings) acceptTokens(tokens config.Tokens) {
	s.adminTokens, s.storefrontTokens, s.metricsTokens = convertTokens(tokens.Admin), convertTokens(tokens.Storefront), convertTokens(tokens.Metrics)
	s.eventsTokens, s.topologyTokens = convertTokens(tokens.Events), convertTokens(config.DeriveTopologyTokens(tokens.Admin))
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
