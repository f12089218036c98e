package api

import (
	"bytes"
	"crypto/subtle"
)

// role is the access that a token gives, or that an endpoint needs.
type role uint8

const (
	anonymous role = iota
	storefront
	admin
	metricsReader
	eventsReader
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

// authenticate returns the role of an Authorization header.
func (s *settings) authenticate(header []byte) role {
	const scheme = "Bearer "
	if len(header) < len(scheme) || !bytes.EqualFold(header[:len(scheme)], []byte(scheme)) {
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
	}
	return anonymous
}

// containsToken takes a time that depends on the tokens' lengths, and not on their content.
func containsToken(tokens [][]byte, candidate []byte) bool {
	matchCount := 0
	for _, token := range tokens {
		matchCount += subtle.ConstantTimeCompare(token, candidate)
	}
	return matchCount > 0
}
