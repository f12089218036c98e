package api

import (
	"bytes"
	"testing"
)

func TestEveryBitOfATokenCounts(t *testing.T) {
	for size := 1; size <= 45; size++ {
		token := bytes.Repeat([]byte{'t'}, size)
		tokens := [][]byte{token}
		expectEqual(t, "the token matches", true, containsToken(tokens, bytes.Clone(token)))
		expectEqual(t, "its prefix or extension matches", false, containsToken(tokens, token[1:]) || containsToken(tokens, append([]byte{'t'}, token...)))
		for bit := range 8 * size {
			candidate := bytes.Clone(token)
			candidate[bit/8] ^= 1 << (bit % 8)
			expectEqual(t, string(candidate)+" matches", false, containsToken(tokens, candidate))
		}
	}
}
