package config

import (
	"slices"
	"testing"
)

func TestRotationRevokesTokenOnlyOutsideExportAndIfUnused(t *testing.T) {
	original := createTestConfig(t)
	tokens, err := original.LoadTokens()
	requireNoError(t, err)
	exported := &Config{Directory: t.TempDir()}
	requireRevoked := func(c *Config, expected ...string) {
		t.Helper()
		if actual, err := c.LoadRevokedTokens(); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("got the hashes %q and the error %v, expected %q", actual, err, expected)
		}
	}
	// An interrupted start leaves the same token in both files.
	requireNoError(t, writeToken(original.getTokenPath(AdminToken)+previousTokenSuffix, tokens.Admin[0]))
	requireNoError(t, original.FinishTokenRotation(AdminToken))
	requireRevoked(original)

	requireNoError(t, original.ExportNode("order-1", exported.Directory))
	for _, c := range []*Config{original, exported} {
		requireNoError(t, c.StartTokenRotation(AdminToken))
		requireNoError(t, c.FinishTokenRotation(AdminToken))
	}
	requireRevoked(exported)
	requireNoError(t, original.ExportNode("order-1", exported.Directory))
	requireRevoked(exported, HashToken(tokens.Admin[0]))
}
